package challenge

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/golden"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

var (
	testKey     = signing.NewKeyFromSeed([32]byte{1})
	testArchive = signing.Hash{2}
)

func newTestExchange(t testing.TB) (Challenge, Response) {
	data := bytes.Repeat([]byte("0123456789"), 210)
	tree, id := content.ComputeTree(data)
	proof, err := content.ProveChunk(bytes.NewReader(data), bytes.NewReader(tree), id, int64(len(data)), 2)
	require.NoError(t, err)
	question := New(testKey.Public(), signing.Incarnation{3}, 4, []Sample{{ID: id, Index: 2}, {ID: content.ID{5}}})
	question.Nonce = [16]byte{6}
	return question, Response{ChallengeHash: question.Hash(), Incarnation: question.Incarnation, Epoch: 7, UnixMilli: 8, Answers: []Answer{
		{ID: id, Index: 2, Status: StatusProven, Size: int64(len(data)), Proof: &proof}, {ID: content.ID{5}, Status: StatusNotClaimed},
	}}
}

func TestEncodingIsStable(t *testing.T) {
	question, response := newTestExchange(t)
	signed, err := SignResponse(testKey, testArchive, response)
	err = errors.Join(err, response.CheckBinding(question))
	require.NoError(t, err)
	golden.Check(t, "testdata/challenge.cbor", signing.Encode(question))
	golden.Check(t, "testdata/response.cbor", signing.Encode(signed))
}

func TestSignResponseRefusesEveryInvalidProof(t *testing.T) {
	for name, edit := range map[string]func(*Answer){
		"chunk": func(a *Answer) { a.Proof.Chunk[0]++ }, "path": func(a *Answer) { a.Proof.Path[0][0]++ },
		"size": func(a *Answer) { a.Size++ }, "negative size": func(a *Answer) { a.Size = -1 }, "id": func(a *Answer) { a.ID[0]++ },
		"index": func(a *Answer) { a.Index-- }, "huge index": func(a *Answer) { a.Index = math.MaxInt64 }, "no proof": func(a *Answer) { a.Proof = nil },
	} {
		_, response := newTestExchange(t)
		edit(&response.Answers[0])
		if _, err := SignResponse(testKey, testArchive, response); err == nil {
			t.Errorf("SignResponse signed a proof with a wrong %s", name)
		}
	}
}

func TestResponseBindsItsChallenge(t *testing.T) {
	for name, edit := range map[string]func(*Challenge, *Response){
		"nonce": func(c *Challenge, _ *Response) { c.Nonce[0]++ }, "count": func(_ *Challenge, r *Response) { r.Answers = r.Answers[:1] },
		"order": func(_ *Challenge, r *Response) { slices.Reverse(r.Answers) }, "index": func(_ *Challenge, r *Response) { r.Answers[0].Index++ },
		"status": func(_ *Challenge, r *Response) { r.Answers[1].Status = 4 },
	} {
		question, response := newTestExchange(t)
		edit(&question, &response)
		if err := response.CheckBinding(question); !errors.Is(err, ErrInvalid) {
			t.Errorf("CheckBinding returned %v for another %s, expected ErrInvalid", err, name)
		}
	}
}

func TestOnlyASignedRetractionIsALoss(t *testing.T) {
	_, response := newTestExchange(t)
	if _, err := (Loss{signing.Sign(testKey, testArchive, response)}).Verify(testArchive); !errors.Is(err, ErrInvalid) {
		t.Errorf("Verify returned %v for a response without a retraction, expected ErrInvalid", err)
	}
	response.Answers[1].Status = StatusRetracted
	loss := Loss{signing.Sign(testKey, testArchive, response)}
	if _, err := loss.Verify(testArchive); err != nil {
		t.Error(err)
	}
	if _, err := loss.Verify(signing.Hash{9}); !errors.Is(err, signing.ErrInvalidSignature) {
		t.Errorf("Verify returned %v in another archive, expected ErrInvalidSignature", err)
	}
}

func TestLargestMessagesFitTheirLimits(t *testing.T) {
	question := New(testKey.Public(), signing.Incarnation{}, math.MaxUint64, slices.Repeat([]Sample{{Index: math.MaxInt64}}, MaxSampleCount))
	if _, err := Parse(signing.Encode(question)); err != nil {
		t.Error(err)
	}
	proof := &content.ChunkProof{Chunk: make([]byte, content.ChunkSize), Path: make([]signing.Hash, content.MaxPathLength)}
	answers := slices.Repeat([]Answer{{Index: math.MaxInt64, Status: StatusProven, Size: content.MaxObjectSize, Proof: proof}}, MaxSampleCount)
	if _, err := VerifyResponse(testArchive, signing.Sign(testKey, testArchive, Response{Answers: answers})); err != nil {
		t.Error(err)
	}
}

func FuzzParse(f *testing.F) {
	question, _ := newTestExchange(f)
	f.Add(signing.Encode(question))
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, err := Parse(data); err == nil && (len(parsed.Samples) > MaxSampleCount || !bytes.Equal(signing.Encode(parsed), data)) {
			t.Error("an accepted challenge exceeds its limit or has another encoding")
		}
	})
}

func FuzzSignResponseSignsOnlyValidProofs(f *testing.F) {
	_, response := newTestExchange(f)
	f.Add(signing.Encode(response))
	f.Fuzz(func(t *testing.T, data []byte) {
		response, err := signing.Decode[Response](data)
		if err != nil {
			return
		}
		if signed, err := SignResponse(testKey, testArchive, response); err == nil {
			decoded, err := signed.DecodeUnverified()
			if _, proofErr := decoded.FindInvalidProof(); err != nil || proofErr != nil {
				t.Errorf("the signed response is invalid: %v", errors.Join(err, proofErr))
			}
		}
	})
}
