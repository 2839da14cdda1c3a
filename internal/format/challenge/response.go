package challenge

import (
	"fmt"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Status says how a server answers one sample.
type Status uint8

// The statuses of an [Answer].
const (
	// StatusProven carries Size and Proof.
	StatusProven Status = iota + 1
	// StatusNotClaimed says that the server did not claim that chunk when the challenge arrived.
	StatusNotClaimed
	// StatusRetracted admits that the server claimed the file when the challenge arrived, could
	// not prove it, and has retracted the claim. It is an audit loss.
	StatusRetracted
)

// Answer is the reply to one sample.
type Answer struct {
	ID     content.ID          `cbor:"1,keyasint"`
	Index  int64               `cbor:"2,keyasint"`
	Status Status              `cbor:"3,keyasint"`
	Size   int64               `cbor:"4,keyasint,omitempty"`
	Proof  *content.ChunkProof `cbor:"5,keyasint,omitempty"`
}

// CheckProof returns an error if the answer is [StatusProven] and its proof is absent or fails
// against the ID, size and index beside it.
func (a *Answer) CheckProof() error {
	if a.Status != StatusProven {
		return nil
	}
	if a.Proof == nil {
		return fmt.Errorf("%w: the proof is absent", content.ErrMismatch)
	}
	return content.VerifyChunk(a.ID, a.Size, a.Index, *a.Proof)
}

// Response answers every sample of a challenge, in order. It is signed as a whole.
type Response struct {
	ChallengeHash signing.Hash `cbor:"1,keyasint"`
	// Incarnation is the responder's, which differs from the challenge's after a restart.
	Incarnation signing.Incarnation `cbor:"2,keyasint"`
	// Epoch is the newest epoch that the responder consulted.
	Epoch     uint64   `cbor:"3,keyasint"`
	UnixMilli int64    `cbor:"4,keyasint"`
	Answers   []Answer `cbor:"5,keyasint"`
}

// MessageType implements [signing.Message].
func (Response) MessageType() string { return "response/1" }

// SignedResponse is a response as it is sent.
type SignedResponse = signing.Signed[Response]

// SignResponse signs response only if every proof in the very bytes to be signed verifies.
func SignResponse(key signing.PrivateKey, archiveID signing.Hash, response Response) (SignedResponse, error) {
	// The copy shares no buffer with the caller, so nothing changes between the check and the signature.
	private, err := signing.Decode[Response](signing.Encode(response))
	if err != nil {
		return SignedResponse{}, fmt.Errorf("sign response: %w", err)
	}
	if index, err := private.FindInvalidProof(); err != nil {
		return SignedResponse{}, fmt.Errorf("sign response: answer index=%d: %w", index, err)
	}
	return signing.Sign(key, archiveID, private), nil
}

// VerifyResponse checks the size and the signature of signed. It checks no proof.
func VerifyResponse(archiveID signing.Hash, signed SignedResponse) (Response, error) {
	if len(signed.Payload) > maxPayloadBytes {
		return Response{}, fmt.Errorf("%w: response payloadBytes=%d exceeds the limit %d", ErrInvalid, len(signed.Payload), maxPayloadBytes)
	}
	return signed.Verify(archiveID)
}

// FindInvalidProof returns the index of the first answer whose proof fails, with the failure.
// The error is nil if there is none.
func (r *Response) FindInvalidProof() (int, error) {
	for index := range r.Answers {
		if err := r.Answers[index].CheckProof(); err != nil {
			return index, err
		}
	}
	return 0, nil
}

// CheckBinding returns an error unless r answers exactly the samples of challenge.
func (r *Response) CheckBinding(challenge Challenge) error {
	if r.ChallengeHash != challenge.Hash() || len(r.Answers) != len(challenge.Samples) {
		return fmt.Errorf("%w: the response has challengeHash=%s and %d answers, expected %s and %d",
			ErrInvalid, r.ChallengeHash, len(r.Answers), challenge.Hash(), len(challenge.Samples))
	}
	for index, answer := range r.Answers {
		sample := challenge.Samples[index]
		if answer.ID != sample.ID || answer.Index != sample.Index || answer.Status < StatusProven || answer.Status > StatusRetracted {
			return fmt.Errorf("%w: answer index=%d has an unknown status or is for another sample", ErrInvalid, index)
		}
	}
	return nil
}

// HasRetraction reports whether r admits an audit loss.
func (r *Response) HasRetraction() bool {
	return slices.ContainsFunc(r.Answers, func(answer Answer) bool { return answer.Status == StatusRetracted })
}

// Loss is a server's own signed admission that it could not prove a claimed file. It suspends the
// server's claims and is not evidence. Nobody else can produce one, so it needs no manifest to check.
type Loss struct {
	Response SignedResponse `cbor:"1,keyasint"`
}

// Server returns the key of the server that admitted the loss.
func (l Loss) Server() signing.PublicKey { return l.Response.Signer }

// Verify checks the signature and the admission. The result's UnixMilli orders a server's losses.
func (l Loss) Verify(archiveID signing.Hash) (Response, error) {
	response, err := VerifyResponse(archiveID, l.Response)
	if err != nil {
		return Response{}, err
	}
	if !response.HasRetraction() {
		return Response{}, fmt.Errorf("%w: the response of server=%s retracts no claim", ErrInvalid, l.Server())
	}
	return response, nil
}
