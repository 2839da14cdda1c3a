package voter

import (
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// maxHeaderTimeOffset bounds the difference between a new header's time and [Config.Now].
const maxHeaderTimeOffset = 2 * time.Minute

// application implements epoch.Application over the ledger and the pool, on the event loop.
type application struct{ *Service }

func (a application) BuildProposal(allowEmpty bool, targetBytes int) (certificate.Header, []byte, bool) {
	if len(a.parent.Voters) == 1 && a.config.IsEmptied != nil && a.config.IsEmptied() {
		return certificate.Header{}, nil, false
	}
	a.pool.removeIf(func(entry *poolEntry) bool {
		return a.config.CheckHistory() != nil || a.refusals.checkChange(a.parent.Members, entry.change) != nil || a.hasStaleQuorumCheck(entry) || a.isAbandoned(entry)
	})
	for len(a.pool.entries) > 0 || allowEmpty {
		entryCount, changes := len(a.pool.entries), listOldestChanges(a.listProposableEntries(), targetBytes)
		if len(changes) == 0 && !allowEmpty {
			break
		}
		proposal, err := a.config.Ledger.BuildProposal(changes, a.config.Now())
		if err != nil {
			a.config.Logger.Error("could not build a proposal", "error", err)
			break
		}
		a.pool.removeIf(func(entry *poolEntry) bool {
			rejection := proposal.Rejections[entry.hash]
			return rejection != nil && rejection.Code != changeset.CodeDeferred
		})
		if len(a.pool.entries) < entryCount && (len(proposal.Set) == 0 || len(changes) < entryCount) {
			continue // Some changes were invalid or certified already, and others may wait behind them.
		}
		// The ledger may have caught up since the machine last advanced.
		if proposal.Header.ParentHash != a.parent.HeaderHash || (len(proposal.Set) == 0 && !allowEmpty) {
			break
		}
		return proposal.Header, signing.Encode(proposal.Set), true
	}
	return certificate.Header{}, nil, false
}

func (a application) CheckProposal(header certificate.Header, changeSet []byte) error {
	set, err := signing.Decode[changeset.Set](changeSet)
	if err == nil {
		err = a.config.Ledger.CheckProposal(header, set)
	}
	if err != nil && a.config.Ledger.Current().Header.Epoch < header.Epoch {
		a.config.Logger.Warn("refusing a proposal", "epoch", header.Epoch, "error", err)
	}
	return err
}

func (a application) IsRefused(changeSet []byte) bool {
	set, err := signing.Decode[changeset.Set](changeSet)
	if err == nil && len(set) > 0 {
		err = a.config.CheckHistory()
	}
	for index := 0; index < len(set) && err == nil; index++ {
		err = a.refusals.checkChange(a.parent.Members, set[index])
	}
	if err != nil {
		a.config.Logger.Warn("refusing a proposal", "epoch", a.parent.Header.Epoch+1, "error", err)
	}
	return err != nil
}

func (a application) IsTimely(header certificate.Header) bool {
	return header.Time().Sub(a.config.Now()).Abs() <= maxHeaderTimeOffset
}

func (a application) IsSuspected(voter signing.PublicKey) bool {
	return a.isSuspected(a.parent.Members, voter)
}

// isSuspected reports whether a server is believed to be down or is excluded. It is safe for concurrent use.
func (s *Service) isSuspected(members *membership.Membership, key signing.PublicKey) bool {
	if key == s.key {
		return false
	}
	serverIndex, isMember := members.FindServer(key)
	return !isMember || !s.config.IsAvailable(serverIndex) || s.detector.isSuspected(key)
}
