package audit

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func newExchange(key signing.PrivateKey) (challenge.Challenge, challenge.Response) {
	data := []byte("file")
	_, id := content.ComputeTree(data)
	question := challenge.New(key.Public(), signing.Incarnation{1}, 1, []challenge.Sample{{ID: id}, {ID: id}})
	question.Nonce = [16]byte{2}
	answer := challenge.Answer{ID: id, Status: challenge.StatusProven, Size: 4, Proof: &content.ChunkProof{Chunk: data}}
	return question, challenge.Response{ChallengeHash: question.Hash(), Incarnation: question.Incarnation, Epoch: 5, Answers: []challenge.Answer{answer, answer}}
}

func TestAssessClassifiesEachReply(t *testing.T) {
	key, archiveID := signing.NewKeyFromSeed([32]byte{1}), signing.Hash{2}
	deny := func(r *challenge.Response) { r.Answers[0].Status = challenge.StatusNotClaimed }
	for name, test := range map[string]struct {
		edit     func(*challenge.Response)
		expected Finding
	}{
		"valid":                 {func(*challenge.Response) {}, FindingProven},
		"valid after a restart": {func(r *challenge.Response) { r.Incarnation[0]++; r.Epoch++ }, FindingProven},
		"replayed":              {func(r *challenge.Response) { r.ChallengeHash[0]++ }, FindingUnanswered},
		"invalid proof":         {func(r *challenge.Response) { deny(r); r.ChallengeHash[0]++; r.Answers[1].Size++ }, FindingEvidence},
		"retracted":             {func(r *challenge.Response) { deny(r); r.Answers[1].Status = challenge.StatusRetracted }, FindingRetracted},
		"denied":                {deny, FindingDenied},
		"denied after restart":  {func(r *challenge.Response) { deny(r); r.Incarnation[0]++ }, FindingUnanswered},
		"denied in later epoch": {func(r *challenge.Response) { deny(r); r.Epoch++ }, FindingUnanswered},
	} {
		question, response := newExchange(key)
		test.edit(&response)
		actual := Assess(archiveID, question, []int64{4, 4}, 5, signing.Encode(signing.Sign(key, archiveID, response)))
		if actual.Finding != test.expected || (actual.Err == nil) != (test.expected == FindingProven) {
			t.Errorf("%s: finding=%d err=%v, expected %d", name, actual.Finding, actual.Err, test.expected)
		}
	}
	question, response := newExchange(key)
	for name, actual := range map[string]Assessment{
		"another size":    Assess(archiveID, question, []int64{5, 4}, 5, signing.Encode(signing.Sign(key, archiveID, response))),
		"another signer":  Assess(archiveID, question, []int64{4, 4}, 5, signing.Encode(signing.Sign(signing.GenerateKey(), archiveID, response))),
		"another archive": Assess(archiveID, question, []int64{4, 4}, 5, signing.Encode(signing.Sign(key, signing.Hash{}, response))),
	} {
		if actual.Finding != FindingUnanswered {
			t.Errorf("%s: finding=%d, expected FindingUnanswered", name, actual.Finding)
		}
	}
}

func TestAssessListsDenialsOnlyOfTheChallengedIncarnation(t *testing.T) {
	key, archiveID := signing.NewKeyFromSeed([32]byte{1}), signing.Hash{2}
	for incarnation, expectedDeniedCount := range map[signing.Incarnation]int{{1}: 1, {2}: 0} {
		question, response := newExchange(key)
		response.Incarnation, response.Epoch, response.Answers[0].Status = incarnation, 6, challenge.StatusNotClaimed
		actual := Assess(archiveID, question, []int64{4, 4}, 5, signing.Encode(signing.Sign(key, archiveID, response)))
		if len(actual.ProvenIDs) != 1 || len(actual.DeniedIDs) != expectedDeniedCount {
			t.Errorf("provenCount=%d deniedCount=%d, expected 1 and %d", len(actual.ProvenIDs), len(actual.DeniedIDs), expectedDeniedCount)
		}
	}
}

func FuzzAssessPassesOnlyTheFile(f *testing.F) {
	key, archiveID := signing.NewKeyFromSeed([32]byte{1}), signing.Hash{2}
	question, response := newExchange(key)
	f.Add(signing.Encode(response))
	f.Fuzz(func(t *testing.T, payload []byte) {
		response, err := signing.Decode[challenge.Response](payload)
		if err != nil {
			return
		}
		actual := Assess(archiveID, question, []int64{4, 4}, 5, signing.Encode(signing.Sign(key, archiveID, response)))
		if actual.Finding == FindingProven && string(response.Answers[0].Proof.Chunk)+string(response.Answers[1].Proof.Chunk) != "filefile" {
			t.Error("other bytes passed")
		}
		if _, err := actual.Evidence.Verify(archiveID); (err == nil) != (actual.Finding == FindingEvidence) {
			t.Errorf("finding=%d, but verifying its evidence returned %v", actual.Finding, err)
		}
	})
}
