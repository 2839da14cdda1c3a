package audit

import (
	"fmt"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Finding classifies the reply to a challenge whose every sample the named inventory covers.
type Finding uint8

// The findings.
const (
	// FindingUnanswered is any reply that neither proves nor admits anything. The challenge stays open.
	FindingUnanswered Finding = iota
	// FindingProven is a valid proof of every sample.
	FindingProven
	// FindingEvidence is a signed proof that fails.
	FindingEvidence
	// FindingRetracted is a signed admission of an audit loss.
	FindingRetracted
	// FindingDenied is "not claimed" for a covered sample. Only the challenger knows that it did not
	// pick the sample after a retraction, so it is an audit loss for that challenger alone.
	FindingDenied
)

// Assessment is the result of [Assess].
type Assessment struct {
	Finding Finding
	// Err says why the finding is not FindingProven.
	Err error
	// Incarnation is the responder's. It is set for FindingProven.
	Incarnation signing.Incarnation
	// Evidence is set for FindingEvidence, and Loss for FindingRetracted.
	Evidence evidence.Evidence
	Loss     challenge.Loss
	// ProvenIDs and DeniedIDs are set for a signed response that proves only some samples, or none.
	// DeniedIDs holds the files that the challenged incarnation answered with "not claimed".
	ProvenIDs, DeniedIDs []content.ID
	// DenialEpoch is the responder's epoch. A retirement up to it explains a denial.
	DenialEpoch uint64
}

// IsProven reports whether the reply proves the challenged file id.
func (a *Assessment) IsProven(id content.ID) bool {
	return a.Finding == FindingProven || slices.Contains(a.ProvenIDs, id)
}

// Assess classifies reply, the bytes that came back for question. sizes holds each sample's size
// in the challenger's manifest, which is at epoch.
func Assess(archiveID signing.Hash, question challenge.Challenge, sizes []int64, epoch uint64, reply []byte) Assessment {
	if len(reply) > challenge.MaxResponseBytes {
		return Assessment{Err: fmt.Errorf("responseBytes=%d exceeds the limit %d", len(reply), challenge.MaxResponseBytes)}
	}
	signed, err := signing.Decode[challenge.SignedResponse](reply)
	if err != nil {
		return Assessment{Err: err}
	}
	if signed.Signer != question.Server {
		return Assessment{Err: fmt.Errorf("the response has signer=%s, expected %s", signed.Signer, question.Server)}
	}
	response, err := challenge.VerifyResponse(archiveID, signed)
	if err != nil {
		return Assessment{Err: err}
	}
	if index, err := response.FindInvalidProof(); err != nil {
		return Assessment{
			Finding: FindingEvidence, Evidence: evidence.NewInvalidProof(archiveID, signed),
			Err: fmt.Errorf("the signed proof of file %s fails: %w", response.Answers[index].ID, err),
		}
	}
	if err := response.CheckBinding(question); err != nil {
		return Assessment{Err: err}
	}
	result := Assessment{Finding: FindingProven, Incarnation: response.Incarnation}
	for index, answer := range response.Answers {
		switch {
		case answer.Status == challenge.StatusRetracted:
			return Assessment{
				Finding: FindingRetracted, Loss: challenge.Loss{Response: signed},
				Err: fmt.Errorf("the server admits that it lost file %s", answer.ID),
			}
		case answer.Status == challenge.StatusProven && answer.Size == sizes[index], result.Finding == FindingDenied:
		case answer.Status == challenge.StatusProven:
			result = Assessment{Err: fmt.Errorf("the proof of file %s has size=%d, expected %d", answer.ID, answer.Size, sizes[index])}
		case response.Incarnation != question.Incarnation || response.Epoch > epoch:
			// A restart, or a retirement that the challenger has not seen, may explain the answer.
			result = Assessment{Err: fmt.Errorf("file %s is not claimed by incarnation=%s at epoch=%d", answer.ID, response.Incarnation, response.Epoch)}
		default:
			result = Assessment{Finding: FindingDenied, Err: fmt.Errorf("the server denies file %s, which its inventory covers", answer.ID)}
		}
	}
	if result.Finding == FindingProven {
		return result
	}
	for index, answer := range response.Answers {
		if answer.Status == challenge.StatusProven && answer.Size == sizes[index] {
			result.ProvenIDs = append(result.ProvenIDs, answer.ID)
		} else if answer.Status == challenge.StatusNotClaimed && response.Incarnation == question.Incarnation {
			result.DeniedIDs, result.DenialEpoch = append(result.DeniedIDs, answer.ID), response.Epoch
		}
	}
	return result
}
