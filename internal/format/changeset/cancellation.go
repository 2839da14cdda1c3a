package changeset

import (
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// NewCancellation returns the change after which every publication up to lastValidEpoch is expired.
func NewCancellation(archiveID signing.Hash, publisherKey signing.PrivateKey, lastValidEpoch uint64) Change {
	return Change{Files: &FileChange{Publication: signing.Sign(publisherKey, archiveID, Publication{LastValidEpoch: lastValidEpoch, IsCancellation: true})}}
}

// checkCancellation judges a publication with IsCancellation against the parent epoch.
func (s State) checkCancellation(lastValidEpoch uint64) error {
	switch maxEpoch := s.Header.Epoch + s.Policy.ValidEpochCount; {
	case !s.Members.HasFormat(3):
		return newRejection(CodeInvalid, "", "a cancellation needs format=3; run `mirrormesh admin upgrade` first")
	case lastValidEpoch > maxEpoch:
		// It would cancel the publications that are drafted after it.
		return newRejection(CodeInvalid, "", "the cancellation's lastValidEpoch=%d exceeds %d", lastValidEpoch, maxEpoch)
	case s.checkExpiry(lastValidEpoch) != nil:
		return s.rejectAsApplied("those publications have expired or are cancelled")
	default:
		return nil
	}
}

// checkExpiry returns nil if the next epoch may have a publication with lastValidEpoch.
func (s State) checkExpiry(lastValidEpoch uint64) error {
	if lastValidEpoch < s.nextEpoch() {
		return newRejection(CodeExpired, "", "lastValidEpoch=%d is before epoch=%d", lastValidEpoch, s.nextEpoch())
	}
	if cancelled := s.Members.CancelledLastValidEpoch; lastValidEpoch <= cancelled {
		return newRejection(CodeExpired, "", "a publisher has cancelled the publications up to lastValidEpoch=%d", cancelled)
	}
	return nil
}

// applyCancellation returns members with the effect of change, which is valid, if it is a cancellation.
func applyCancellation(members *membership.Membership, change Change) *membership.Membership {
	if change.Files == nil || len(change.Files.Receipts) > 0 {
		return members
	}
	if publication, err := change.Files.Publication.DecodeUnverified(); err == nil && publication.IsCancellation {
		return members.CancelPublications(publication.LastValidEpoch)
	}
	return members
}
