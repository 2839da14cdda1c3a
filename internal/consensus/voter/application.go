package voter

import (
	"context"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// maxHeaderTimeOffset bounds the difference between a new header's time and [Config.Now].
const maxHeaderTimeOffset = 2 * time.Minute

// maxStagedEntryTime is what a proposer may need to commit one staged operation: four times the usual.
const maxStagedEntryTime = 120 * time.Microsecond

// computeMaxBuildTime returns the time for the end of the largest stage of parent. An epoch ends only one.
func computeMaxBuildTime(parent *ledger.State) time.Duration {
	if parent.Header.StagedCount == 0 {
		return 0
	}
	operationCount, err := changeset.MeasureLargestStage(parent.Table)
	if err != nil { // A build would report it.
		operationCount = parent.Header.StagedCount
	}
	return time.Duration(operationCount) * maxStagedEntryTime
}

// job is work that runs off the event loop. Its other fields are valid once isDone returns true.
type job struct {
	done     chan struct{}
	cancel   context.CancelFunc
	proposal ledger.Proposal
	// changeSet is the encoding of proposal.Set.
	changeSet []byte
	err       error
}

func (j *job) isDone() bool {
	select {
	case <-j.done:
		return true
	default:
		return false
	}
}

// application implements epoch.Application over the ledger and the pool. Its methods run on the event loop.
type application struct {
	*Service
	// build is the proposal that is being built from builtChanges in builtRound, or nil.
	build        *job
	builtChanges []changeset.Change
	builtRound   uint64
	// checks is by the header and the address of the change set, which the machine passes again until it has the verdict.
	checks map[checkKey]*job
	// latest is the last job that succeeded. It saves decoding its change set again.
	latest *job
}

type checkKey struct {
	header    certificate.Header
	changeSet *byte
}

// reset cancels the jobs of the last epoch.
func (a *application) reset() {
	if a.build != nil {
		a.build.cancel()
	}
	for _, check := range a.checks {
		check.cancel()
	}
	a.build, a.checks, a.latest = nil, map[checkKey]*job{}, nil
}

// cancelStaleBuild ends the build of an earlier round. Its result would have an old time, and may have changes that were abandoned since.
func (a *application) cancelStaleBuild() {
	if a.build != nil && a.builtRound != a.machine.Position().Round {
		a.build.cancel()
		a.build = nil
	}
}

func (a *application) startJob(run func(*job, ledger.Evaluator) error) *job {
	ctx, cancel := context.WithCancel(context.Background())
	started := &job{done: make(chan struct{}), cancel: cancel}
	a.workers.Go(func() {
		defer cancel()
		started.err = run(started, a.config.Ledger.NewEvaluator(ctx))
		close(started.done)
		wakeup.Signal(a.finishedJobs)
	})
	return started
}

// selectChanges removes the pool's entries that must not be proposed, and returns the next set's candidates.
func (a *application) selectChanges(targetBytes int) []changeset.Change {
	a.pool.removeIf(func(entry *poolEntry) bool {
		return a.refusals.checkChange(a.parent.Members, entry.change) != nil || a.hasStaleQuorumCheck(entry) || a.isAbandoned(entry)
	})
	entries := a.listProposableEntries()
	// Successive commits would make every other change wait for all of them.
	if a.followsStageEnd && slices.ContainsFunc(entries, func(entry *poolEntry) bool { return !entry.endsStage }) {
		entries = slices.DeleteFunc(slices.Clone(entries), func(entry *poolEntry) bool { return entry.endsStage })
	}
	return listOldestChanges(promoteStageEnd(entries), targetBytes)
}

func (a *application) BuildProposal(allowEmpty bool, targetBytes int) (certificate.Header, []byte, error) {
	a.cancelStaleBuild()
	finished, round := a.build, a.machine.Position().Round
	if finished != nil && !finished.isDone() {
		return certificate.Header{}, nil, epoch.ErrPending
	}
	a.build = nil
	if finished != nil && finished.err != nil {
		a.config.Logger.Error("could not build a proposal", "error", finished.err)
		return certificate.Header{}, nil, finished.err
	}
	entryCount := len(a.pool.entries)
	a.pool.removeIf(func(entry *poolEntry) bool {
		return finished != nil && finished.proposal.Rejections[entry.hash] != nil && finished.proposal.Rejections[entry.hash].Code != changeset.CodeDeferred
	})
	// Other changes may wait behind those that were invalid or certified already.
	isPartial := len(a.pool.entries) < entryCount && len(a.builtChanges) < entryCount
	changes := a.selectChanges(targetBytes)
	switch {
	case finished != nil && finished.proposal.Header.ParentHash != a.parent.HeaderHash: // The ledger has caught up meanwhile.
		return certificate.Header{}, nil, epoch.ErrNoProposal
	case finished != nil && !isPartial && (len(finished.proposal.Set) > 0 || allowEmpty):
		a.latest = finished
		return finished.proposal.Header, finished.changeSet, nil
	case !allowEmpty && (len(changes) == 0 || (finished != nil && slices.Equal(changes, a.builtChanges))):
		return certificate.Header{}, nil, epoch.ErrNoProposal
	}
	a.builtChanges, a.builtRound = changes, round
	a.build = a.startJob(func(built *job, evaluator ledger.Evaluator) (err error) {
		if built.proposal, err = evaluator.BuildProposal(changes, a.config.Now()); err == nil {
			built.changeSet = signing.Encode(built.proposal.Set)
		}
		return err
	})
	return certificate.Header{}, nil, epoch.ErrPending
}

func (a *application) CheckProposal(header certificate.Header, changeSet []byte) error {
	key := checkKey{header, &changeSet[0]}
	check := a.checks[key]
	if check == nil {
		a.checks[key] = a.startJob(func(checked *job, evaluator ledger.Evaluator) (err error) {
			checked.changeSet = changeSet
			if checked.proposal.Set, err = signing.Decode[changeset.Set](changeSet); err != nil {
				return err
			}
			return evaluator.CheckProposal(header, checked.proposal.Set)
		})
	}
	if check == nil || !check.isDone() {
		return epoch.ErrPending
	}
	delete(a.checks, key)
	if check.err == nil {
		a.latest = check
	} else if a.config.Ledger.Current().Header.Epoch < header.Epoch {
		a.config.Logger.Warn("refusing a proposal", "epoch", header.Epoch, "error", check.err)
	}
	return check.err
}

func (a *application) decodeSet(changeSet []byte) (changeset.Set, error) {
	if a.latest != nil && slices.Equal(a.latest.changeSet, changeSet) {
		return a.latest.proposal.Set, nil
	}
	return signing.Decode[changeset.Set](changeSet)
}

func (a *application) IsRefused(changeSet []byte) bool {
	set, err := a.decodeSet(changeSet)
	for index := 0; index < len(set) && err == nil; index++ {
		err = a.refusals.checkChange(a.parent.Members, set[index])
	}
	if err != nil {
		a.config.Logger.Warn("refusing a proposal", "epoch", a.parent.Header.Epoch+1, "error", err)
	}
	return err != nil
}

func (a *application) IsTimely(header certificate.Header) bool {
	return header.Time().Sub(a.config.Now()).Abs() <= maxHeaderTimeOffset
}

func (a *application) IsSuspected(voter signing.PublicKey) bool {
	return a.isSuspected(a.parent.Members, voter)
}

func (a *application) IsExcluded(server signing.PublicKey) bool {
	_, isMember := a.parent.Members.FindServer(server)
	return !isMember || a.config.GetAuditStatus(server).IsExcluded
}

func (a *application) IsHalted() bool { return a.config.checkVoting(a.parent.Header.Epoch+1) != nil }

// isSuspected reports whether a server is believed to be down or is excluded. It is safe for concurrent use.
func (s *Service) isSuspected(members *membership.Membership, key signing.PublicKey) bool {
	if key == s.key {
		return false
	}
	_, isMember := members.FindServer(key)
	return !isMember || s.config.GetAuditStatus(key).IsExcluded || s.detector.isSuspected(key)
}
