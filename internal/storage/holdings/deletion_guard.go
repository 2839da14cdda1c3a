package holdings

import (
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// retentionEpochDivisor lets an archive that has a quorum for a quarter of the time delete without delay.
const retentionEpochDivisor = 4

// deletionRequest describes an object for which its caller has found no further use.
type deletionRequest struct {
	// isLive means that the archive has the object, and other servers hold it.
	isLive bool
	// retiredEpoch is that of the last retirement of a version with the object, or 0.
	retiredEpoch uint64
	// purgeEpoch is that of the purge that is in effect, or 0.
	purgeEpoch uint64
	// checksLaterPins means that the deletion spares an object that was uploaded after purgeEpoch, even if that pin has expired.
	checksLaterPins bool
}

// mayDelete guards every deletion of an object, and of a pin that names an orphan: nothing goes that a history which
// the ledger lacks may need. Such a history can have saved any content that is not live, also retired or purged content.
// Only a purge of the ledger's own generation is later than every lost save.
func (e *environment) mayDelete(request deletionRequest) bool {
	state := e.config.Ledger.Current()
	generation := membership.GetGeneration(state.Header.Epoch)
	switch {
	case request.purgeEpoch != 0 && membership.GetGeneration(request.purgeEpoch) >= generation:
		return true
	case e.config.IsHalted != nil && e.config.IsHalted(): // The other holders may lack what is live in the ledger.
		return false
	case request.isLive:
		return true
	case !e.isCaughtUp(), e.hasAbandonedLedger():
		return false
	}
	if generation == 0 || request.checksLaterPins {
		return true
	}
	// No merge saves what this generation has retired.
	isAwaited := membership.GetGeneration(request.retiredEpoch) < generation && e.config.IsMergePending != nil && e.config.IsMergePending()
	return !isAwaited && e.hasRetentionElapsedSinceRecovery(state)
}

// guardDeletion returns the last check before an unlink: both isUnused and [environment.mayDelete] accept the object.
func (e *environment) guardDeletion(isUnused func(content.ID) (bool, error), checksLaterPins bool) func(content.ID) (bool, error) {
	return func(id content.ID) (bool, error) {
		if isSelected, err := isUnused(id); err != nil || !isSelected {
			return false, err
		}
		record, isKnown, err := e.config.Ledger.LookupID(id)
		request := deletionRequest{isLive: isKnown && record.IsLive(), purgeEpoch: e.config.Ledger.Current().FindPurgeEpoch(record), checksLaterPins: checksLaterPins}
		if record.Path != "" { // The end of a stage retires no version, and a lost history may have committed that stage.
			request.retiredEpoch = record.RetiredEpoch
		}
		return err == nil && e.mayDelete(request), err
	}
}

func (e *environment) hasAbandonedLedger() bool {
	return e.config.HasAbandonedLedger != nil && e.config.HasAbandonedLedger()
}

// hasRetentionElapsedSinceRecovery is the least protection on a server that may have the bytes of a lost save without its epoch:
// it signed a receipt and missed the certificate, or only its data directory was restored.
func (e *environment) hasRetentionElapsedSinceRecovery(state *ledger.State) bool {
	first, err := e.config.Ledger.Certificate(membership.GetGeneration(state.Header.Epoch) * membership.EpochsPerGeneration)
	return err == nil && e.hasRetentionElapsed(state, first.Header.Time(), first.Header.Epoch)
}

// hasRetentionElapsed needs both the certified time and the local clock to have passed the period, so neither alone causes a deletion.
// A sole voter has one clock for both, so the steps of that clock do not count, and a part of the period's idle epochs must have been certified too.
func (e *environment) hasRetentionElapsed(state *ledger.State, start time.Time, startEpoch uint64) bool {
	policy, epoch := state.Members.ResolvePolicy(e.config.Policy), state.Header.Epoch
	epochCount := min(epoch-min(epoch, startEpoch), epoch%membership.EpochsPerGeneration)
	return min(state.Header.Time().Sub(start)-e.sumClockSteps(state, startEpoch), time.Since(start)) > policy.RetentionPeriod &&
		epochCount >= uint64(policy.RetentionPeriod/policy.EpochInterval/retentionEpochDivisor)
}

// MayServeToMerge reports whether a merge may read the stored bytes of id, which the ledger has as retired:
// a lost history may have saved them after that retirement, and no later purge has ended them.
func (e *environment) MayServeToMerge(id content.ID) bool {
	record, _, err := e.config.Ledger.LookupID(id)
	state := e.config.Ledger.Current()
	isOfThisGeneration := func(epoch uint64) bool {
		return epoch != 0 && membership.GetGeneration(epoch) == membership.GetGeneration(state.Header.Epoch)
	}
	return err == nil && !isOfThisGeneration(state.FindPurgeEpoch(record)) && (!isOfThisGeneration(record.RetiredEpoch) || e.hasAbandonedLedger())
}
