package evidence

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/golden"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

const vectorDirectory = "../../../testdata/vectors/evidence"

var (
	accusedKey, otherKey      = signing.NewKeyFromSeed([32]byte{1}), signing.NewKeyFromSeed([32]byte{2})
	testArchive, otherArchive = signing.HashBytes("test", []byte("archive")), signing.HashBytes("test", []byte("other"))
	testHeader                = certificate.Header{Epoch: 9, ParentHash: signing.Hash{3}, ManifestRoot: signing.Hash{4}, UnixMilli: 1_800_000_000_000, FileCount: 2}
)

// vector is evidence with a part of its rejection, which is empty if it is valid.
type vector struct {
	evidence  Evidence
	rejection string
}

// newAnswer proves one chunk of the file whose byte i is i mod 251.
func newAnswer(size, index int64) challenge.Answer {
	data := make([]byte, size)
	for offset := range data {
		data[offset] = byte(offset % 251)
	}
	tree, id := content.ComputeTree(data)
	proof, err := content.ProveChunk(bytes.NewReader(data), bytes.NewReader(tree), id, size, index)
	if err != nil {
		panic(err)
	}
	return challenge.Answer{ID: id, Index: index, Status: challenge.StatusProven, Size: size, Proof: &proof}
}

func signAnswers(archiveID signing.Hash, answers ...challenge.Answer) challenge.SignedResponse {
	return signing.Sign(accusedKey, archiveID, challenge.Response{ChallengeHash: signing.Hash{5}, Incarnation: signing.Incarnation{6}, Epoch: 9, UnixMilli: 1, Answers: answers})
}

func editProof(edit func(*challenge.Answer)) Evidence {
	answer := newAnswer(40_000, 21)
	edit(&answer)
	return NewInvalidProof(testArchive, signAnswers(testArchive, newAnswer(100, 0), answer))
}

func signVote(key signing.PrivateKey, edit func(*certificate.Vote)) SignedVote {
	vote := certificate.Vote{Type: certificate.Prepare, Incarnation: signing.Incarnation{6}, Epoch: 9, Round: 1, HeaderHash: signing.Hash{7}}
	edit(&vote)
	return signing.Sign(key, testArchive, vote)
}

// pairVotes returns two votes for different headers. editBoth changes both, and editSecond the second.
func pairVotes(editBoth, editSecond func(*certificate.Vote)) Evidence {
	return NewDoubleVote(testArchive, signVote(accusedKey, editBoth), signVote(accusedKey, func(vote *certificate.Vote) {
		vote.HeaderHash = signing.Hash{8}
		editBoth(vote)
		editSecond(vote)
	}))
}

func signStatement(key signing.PrivateKey, edit func(*attestation.Statement)) attestation.Signed {
	statement := attestation.Statement{
		Incarnation: signing.Incarnation{6}, Sequence: 30, UnixMilli: 1_800_000_000_000, Epoch: 9, HeaderHash: testHeader.Hash(), ManifestRoot: testHeader.ManifestRoot,
		PublicURL: "https://mirror.example.org", PeerAddress: "mirror.example.org:7443", Inventory: attestation.Inventory{Epoch: 9, Shards: attestation.NewShardSet(1, 300)},
	}
	edit(&statement)
	return signing.Sign(key, testArchive, statement)
}

func keep[T any](*T) {}

func editEvidence(e Evidence, edit func(*Evidence)) Evidence {
	edit(&e)
	return e
}

func listVectors() map[string]vector {
	type (
		answer    = challenge.Answer
		vote      = certificate.Vote
		statement = attestation.Statement
	)
	setType := func(voteType certificate.VoteType) func(*vote) { return func(v *vote) { v.Type = voteType } }
	flipChunk, dropShard := func(a *answer) { a.Proof.Chunk[9] ^= 1 }, func(s *statement) { s.Inventory.Shards = attestation.NewShardSet(1) }
	honest, wrongRoot := signStatement(accusedKey, keep), signStatement(accusedKey, func(s *statement) { s.ManifestRoot[0]++ })
	wrongRootWithEveryField := signStatement(accusedKey, func(s *statement) {
		setOptionalFields(s)
		s.ManifestRoot[0]++
	})
	pairWith := func(edit func(*statement)) Evidence {
		return NewDoubleAttestation(testArchive, honest, signStatement(accusedKey, edit))
	}
	wrongAnswer := newAnswer(40_000, 21)
	flipChunk(&wrongAnswer)
	honestAnswers := signAnswers(testArchive, newAnswer(0, 0), newAnswer(1, 0), newAnswer(1024, 0), newAnswer(1025, 1), newAnswer(40_000, 0), newAnswer(40_000, 39))
	return map[string]vector{
		"valid-proof-wrong-chunk":        {editProof(flipChunk), ""},
		"valid-proof-wrong-path":         {editProof(func(a *answer) { a.Proof.Path[1][0] ^= 1 }), ""},
		"valid-proof-short-chunk":        {editProof(func(a *answer) { a.Proof.Chunk = a.Proof.Chunk[:1000] }), ""},
		"valid-proof-other-index":        {editProof(func(a *answer) { a.Index++ }), ""},
		"valid-proof-index-out-of-range": {editProof(func(a *answer) { a.Index = 40 }), ""},
		"valid-proof-absent":             {editProof(func(a *answer) { a.Proof = nil }), ""},
		"valid-proof-false-empty-file":   {editProof(func(a *answer) { a.Size, a.Index, a.Proof = 0, 0, new(content.ChunkProof) }), ""},
		"invalid-proof-honest":           {NewInvalidProof(testArchive, honestAnswers), "every proof"},
		"invalid-proof-not-claimed":      {editProof(func(a *answer) { *a = answer{ID: a.ID, Index: 1 << 40, Status: challenge.StatusNotClaimed} }), "every proof"},
		"invalid-proof-retracted":        {editProof(func(a *answer) { *a = answer{ID: a.ID, Status: challenge.StatusRetracted} }), "every proof"},
		"invalid-proof-altered":          {editEvidence(editProof(flipChunk), func(e *Evidence) { e.Response.Signature = editProof(keep).Response.Signature }), "invalid signature"},
		"invalid-proof-other-signer":     {editEvidence(editProof(flipChunk), func(e *Evidence) { e.Response.Signer = otherKey.Public() }), "invalid signature"},
		"invalid-proof-relabeled":        {NewInvalidProof(testArchive, signAnswers(otherArchive, wrongAnswer)), "invalid signature"},
		"invalid-proof-other-archive":    {NewInvalidProof(otherArchive, signAnswers(otherArchive, wrongAnswer)), "it is for archive"},
		"invalid-proof-small-order-key": {editEvidence(editProof(flipChunk), func(e *Evidence) {
			e.Response.Signer, e.Response.Signature = signing.PublicKey{1}, signing.Signature{1}
		}), "small order"},

		"valid-vote-proposals":           {pairVotes(setType(certificate.Proposal), keep), ""},
		"valid-vote-prepares":            {pairVotes(keep, keep), ""},
		"valid-vote-commits":             {pairVotes(setType(certificate.Commit), keep), ""},
		"invalid-vote-timeouts":          {pairVotes(setType(certificate.Timeout), keep), "expected a proposal"},
		"invalid-vote-identical":         {pairVotes(keep, func(v *vote) { v.HeaderHash = signing.Hash{7} }), "identical"},
		"invalid-vote-other-round":       {pairVotes(keep, func(v *vote) { v.Round++ }), "does not conflict"},
		"invalid-vote-other-epoch":       {pairVotes(keep, func(v *vote) { v.Epoch++ }), "does not conflict"},
		"invalid-vote-other-type":        {pairVotes(keep, setType(certificate.Commit)), "does not conflict"},
		"invalid-vote-other-incarnation": {pairVotes(keep, func(v *vote) { v.Incarnation[0]++ }), "different incarnations"},
		"invalid-vote-other-signer":      {editEvidence(pairVotes(keep, keep), func(e *Evidence) { e.Votes[0] = signVote(otherKey, keep) }), "different signers"},
		"invalid-vote-altered":           {editEvidence(pairVotes(keep, keep), func(e *Evidence) { e.Votes[1].Signature = e.Votes[0].Signature }), "invalid signature"},
		"invalid-vote-single":            {editEvidence(pairVotes(keep, keep), func(e *Evidence) { e.Votes = e.Votes[:1] }), "not a known combination"},

		"valid-attestation-inventories":         {pairWith(dropShard), ""},
		"valid-attestation-every-field":         {pairWith(setOptionalFields), ""},
		"valid-attestation-one-shard-flag":      {pairWith(func(s *statement) { s.ShardFlags.Linked = attestation.NewShardSet(1) }), ""},
		"invalid-attestation-identical":         {pairWith(keep), "identical"},
		"invalid-attestation-other-sequence":    {pairWith(func(s *statement) { dropShard(s); s.Sequence++ }), "expected equal values"},
		"invalid-attestation-other-incarnation": {pairWith(func(s *statement) { dropShard(s); s.Incarnation[0]++ }), "expected equal values"},
		"invalid-attestation-other-signer":      {NewDoubleAttestation(testArchive, honest, signStatement(otherKey, dropShard)), "different signers"},
		"invalid-attestation-altered":           {editEvidence(pairWith(dropShard), func(e *Evidence) { e.Attestations[1].Signature = honest.Signature }), "invalid signature"},

		"valid-root":                {NewWrongRoot(testArchive, wrongRoot, testHeader), ""},
		"valid-root-every-field":    {NewWrongRoot(testArchive, wrongRootWithEveryField, testHeader), ""},
		"invalid-root-honest":       {NewWrongRoot(testArchive, honest, testHeader), "same manifest root"},
		"invalid-root-other-header": {NewWrongRoot(testArchive, honest, certificate.Header{Epoch: 9, ManifestRoot: signing.Hash{1}}), "names headerHash"},
		"invalid-root-altered":      {editEvidence(NewWrongRoot(testArchive, wrongRoot, testHeader), func(e *Evidence) { e.Attestations[0].Signature = honest.Signature }), "invalid signature"},

		"invalid-version":      {editEvidence(pairVotes(keep, keep), func(e *Evidence) { e.Version++ }), "version=2"},
		"invalid-unknown-kind": {editEvidence(pairVotes(keep, keep), func(e *Evidence) { e.Kind = 5 }), "not a known combination"},
		// Without the check of fields, the honest response's signer would be the accused.
		"invalid-extra-field": {editEvidence(pairVotes(keep, keep), func(e *Evidence) {
			e.Response = new(signing.Sign(otherKey, testArchive, challenge.Response{}))
		}), "not a known combination"},
	}
}

func TestVectorsAreCurrentAndVerifyAsListed(t *testing.T) {
	type indexEntry struct {
		File    string `json:"file"`
		IsValid bool   `json:"valid"`
		Kind    string `json:"kind,omitempty"`
		Server  string `json:"server,omitempty"`
	}
	vectors, files := listVectors(), map[string][]byte{}
	for name, vector := range vectors {
		files[name] = EncodeFile(vector.evidence)
	}
	valid := files["valid-vote-prepares"]
	vectors["invalid-file-label"], vectors["invalid-file-truncated"] = vector{rejection: "labels differ"}, vector{rejection: "as JSON"}
	files["invalid-file-label"] = bytes.Replace(valid, []byte(accusedKey.Public().String()), []byte(otherKey.Public().String()), 1)
	files["invalid-file-truncated"] = valid[:len(valid)/2]
	vectors["invalid-member-case"], vectors["invalid-member-duplicate"] = vector{rejection: "labels differ"}, vector{rejection: "duplicate"}
	falseLabel := `"server": "` + otherKey.Public().String() + `", `
	files["invalid-member-case"] = bytes.Replace(valid, []byte(`"server":`), []byte(falseLabel+`"SERVER":`), 1)
	files["invalid-member-duplicate"] = bytes.Replace(valid, []byte(`"server":`), []byte(falseLabel+`"server":`), 1)

	var entries []indexEntry
	for _, name := range slices.Sorted(maps.Keys(files)) {
		golden.Check(t, filepath.Join(vectorDirectory, name+".json"), files[name])
		parsed, err := ParseFile(files[name])
		var finding Finding
		if err == nil {
			finding, err = parsed.Verify(testArchive)
		}
		entry, expected := indexEntry{File: name + ".json", IsValid: strings.HasPrefix(name, "valid-")}, vectors[name]
		if entry.IsValid {
			entry.Kind, entry.Server = expected.evidence.Kind.String(), accusedKey.Public().String()
			if err != nil || finding.Server != accusedKey.Public() || finding.Kind != expected.evidence.Kind || finding.Explanation == "" {
				t.Errorf("%s: Verify returned %+v, %v, expected a finding against the accused", name, finding, err)
			}
		} else if !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), expected.rejection) {
			t.Errorf("%s: Verify returned %v, expected ErrInvalid with %q", name, err, expected.rejection)
		}
		entries = append(entries, entry)
	}
	index, err := json.MarshalIndent(map[string]any{"archive_id": testArchive, "vectors": entries}, "", "  ")
	require.NoError(t, err)
	golden.Check(t, filepath.Join(vectorDirectory, "index.json"), append(index, '\n'))
}
