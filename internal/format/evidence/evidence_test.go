package evidence

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func TestFileParsesAsEditorsSaveIt(t *testing.T) {
	expected := pairVotes(keep, keep)
	server := []byte(expected.Server().String())
	data := bytes.Replace(EncodeFile(expected), server, bytes.ToUpper(server), 1)
	data = slices.Concat([]byte("\ufeff"), bytes.ReplaceAll(data, []byte("\n"), []byte("\r\n\r\n")))
	if actual, err := ParseFile(data); err != nil || !bytes.Equal(signing.Encode(actual), signing.Encode(expected)) {
		t.Errorf("ParseFile returned %v or other evidence, expected the original", err)
	}
	if _, err := ParseFile(make([]byte, MaxFileBytes+1)); !errors.Is(err, ErrInvalid) {
		t.Errorf("ParseFile returned %v for an oversized file, expected ErrInvalid", err)
	}
}

func TestVoteConflictNeedsTwoIncarnationsAndTwoHeaders(t *testing.T) {
	for name, test := range map[string]struct {
		editSecond func(*certificate.Vote)
		isValid    bool
	}{
		"conflict":        {func(v *certificate.Vote) { v.Incarnation[0]++ }, true},
		"one incarnation": {keep[certificate.Vote], false},
		"one header":      {func(v *certificate.Vote) { v.Incarnation[0]++; v.HeaderHash = signing.Hash{7} }, false},
		"two rounds":      {func(v *certificate.Vote) { v.Incarnation[0]++; v.Round++ }, false},
	} {
		votes := pairVotes(keep, test.editSecond).Votes
		if epoch, err := (VoteConflict{votes[0], votes[1]}).Verify(testArchive); (err == nil && epoch == 9) != test.isValid {
			t.Errorf("%s: Verify returned epoch=%d, %v, expected isValid=%v", name, epoch, err, test.isValid)
		}
	}
}

func TestNoAlteredByteTurnsHonestStatementsIntoEvidence(t *testing.T) {
	vectors := listVectors()
	for _, name := range []string{"invalid-proof-retracted", "invalid-vote-other-round", "invalid-attestation-other-sequence", "invalid-root-honest"} {
		data := signing.Encode(vectors[name].evidence)
		for offset := range data {
			altered := slices.Clone(data)
			altered[offset] ^= 1
			if parsed, err := signing.Decode[Evidence](altered); err == nil {
				if _, err := parsed.Verify(testArchive); err == nil {
					t.Errorf("%s verifies after a change at offset=%d", name, offset)
				}
			}
		}
	}
}

// FuzzHonestStatementsAreNeverEvidence starts from statements that do not conflict with each other.
func FuzzHonestStatementsAreNeverEvidence(f *testing.F) {
	vectors := listVectors()
	for _, name := range []string{"invalid-proof-honest", "invalid-vote-other-round", "invalid-attestation-other-sequence", "invalid-root-honest"} {
		f.Add(signing.Encode(vectors[name].evidence))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, err := signing.Decode[Evidence](data); err == nil {
			if finding, err := parsed.Verify(testArchive); err == nil {
				t.Errorf("forged evidence verifies: %+v", finding)
			}
		}
	})
}

func FuzzParseFile(f *testing.F) {
	f.Add(EncodeFile(pairVotes(keep, keep)))
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := ParseFile(data)
		if err != nil {
			return
		}
		if again, err := ParseFile(EncodeFile(parsed)); err != nil || !bytes.Equal(signing.Encode(again), signing.Encode(parsed)) {
			t.Errorf("an accepted file does not survive encoding: %v", err)
		}
	})
}
