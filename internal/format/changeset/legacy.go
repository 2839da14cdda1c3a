package changeset

// This file has the rules of publications in formats 1 to 3. No server accepts a new one, but stored
// epochs have them, and so may a proposal that voters locked before their binaries were replaced.

import (
	"reflect"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// validateLegacyPublication requires either operations or a bare cancellation, and no field of format 4.
func validateLegacyPublication(publication Publication, receipts []AttachedReceipt) error {
	legacy := Publication{LastValidEpoch: publication.LastValidEpoch, Operations: publication.Operations, IsCancellation: publication.IsCancellation}
	if precondition := publication.Precondition; precondition != nil {
		legacy.Precondition = &Precondition{Epoch: precondition.Epoch, Ranges: precondition.Ranges}
	}
	switch {
	case !reflect.DeepEqual(legacy, publication):
		return newRejection(CodeInvalid, "", "a publication without a base epoch has a field of format=4")
	case publication.IsCancellation != (len(publication.Operations) == 0):
		return newRejection(CodeInvalid, "", "operationCount=%d must be 0 exactly in a cancellation", len(publication.Operations))
	case publication.IsCancellation && (len(receipts) > 0 || publication.Precondition != nil):
		return newRejection(CodeInvalid, "", "a cancellation must have no receipt or precondition")
	}
	return nil
}

// checkLegacyOrder judges the priors and the expiry of publication, or its cancellation.
func (s State) checkLegacyOrder(publication Publication) error {
	if publication.IsCancellation {
		return s.checkCancellation(publication.LastValidEpoch)
	}
	if err := s.checkPriors(publication.Operations); err != nil {
		return err
	}
	return s.checkLegacyExpiry(publication.LastValidEpoch)
}

func (s State) checkCancellation(lastValidEpoch uint64) error {
	switch maxEpoch := s.Header.Epoch + s.Policy.ValidEpochCount; {
	case !s.Members.HasFormat(3):
		return newRejection(CodeInvalid, "", "a cancellation needs format=3")
	case lastValidEpoch > maxEpoch:
		return newRejection(CodeInvalid, "", "the cancellation's lastValidEpoch=%d exceeds %d", lastValidEpoch, maxEpoch)
	case s.checkLegacyExpiry(lastValidEpoch) != nil:
		return s.rejectAsApplied("those publications have expired or are cancelled")
	default:
		return nil
	}
}

func (s State) checkLegacyExpiry(lastValidEpoch uint64) error {
	if expiredEpoch := max(s.Header.Epoch, s.Members.CancelledLastValidEpoch); lastValidEpoch <= expiredEpoch {
		return newRejection(CodeExpired, "", "lastValidEpoch=%d must be after epoch=%d", lastValidEpoch, expiredEpoch)
	}
	return nil
}

// applyCancellation returns members with the effect of change, which is valid, if it is a cancellation.
func applyCancellation(members *membership.Membership, change Change) *membership.Membership {
	if change.Files == nil || change.Files.BaseEpoch != nil || len(change.Files.Receipts) > 0 {
		return members
	}
	if publication, err := change.Files.DecodeUnverified(); err == nil && publication.IsCancellation {
		return members.CancelPublications(publication.LastValidEpoch)
	}
	return members
}
