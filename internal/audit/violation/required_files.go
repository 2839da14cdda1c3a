package violation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// maxPendingFileCount bounds the files of one list that were not asked for yet. The oldest are dropped.
	maxPendingFileCount = 256
	// maxUnprovenFileCount bounds the live files that one auditor requires a failed server to fetch.
	maxUnprovenFileCount = 8
	// MaxListedFileCount is the number of unproven files that a verdict lists.
	MaxListedFileCount = 4
)

// computeFileLifetime returns how long a file is required without being found unproven, and how long a
// denied one counts after its retirement (20 minutes by default). Nobody can fetch or prove a
// retired file, so a server that lost one by accident is verified again before its shards are reassigned.
func computeFileLifetime(policy *membership.Policy) time.Duration {
	return min(policy.UnavailableDelay/3*2, policy.SurplusDelay)
}

// fileState says why a file is still required.
type fileState uint8

const (
	// statePending ends with the file's lifetime, with a claim of it, or with a restart.
	statePending fileState = iota
	// stateInherited marks a file that only another auditor has listed. That auditor may be lying, so
	// the file counts only together with those of a majority.
	stateInherited
	// stateUnproven lasts until the server proves the file, or the file is retired.
	stateUnproven
)

// requiredFile is a file that a server must prove without claiming it, because it signed a receipt
// for it or reported it as repaired.
type requiredFile struct {
	id    content.ID
	state fileState
	// The next three describe a pending file: when it may be asked for, an epoch in which it was
	// live, and the server's incarnation at that time.
	dueAt       time.Time
	epoch       uint64
	incarnation signing.Incarnation
	// isStaged means that epoch follows the object's, which further batches and the commit raise without a retirement.
	isStaged bool
	// denialEpoch is the server's epoch when it first signed "not claimed" for the file, which a timeout cannot cause.
	denialEpoch uint64
	isRetired   bool
	// isConfirmed marks an unproven file that was inherited. A liar may have listed some of those, so a
	// proof of one ends them all.
	isConfirmed bool
}

// RequiredFiles holds the required files that a server has neither claimed nor proven, oldest first.
type RequiredFiles struct {
	files []requiredFile
	// resetAt is the time of the last restart that cleared the pending files.
	resetAt time.Time
	// inherited is the last failure of a majority whose files were added. isRestored is set once those of
	// this server's own stored failure were.
	inherited  Failure
	isRestored bool
}

// FileCheck is the challenge of one list of required files.
type FileCheck struct {
	// Objects are to be challenged, and Assessment is the result. A server proves any live file on its
	// disk, so one that signed as a substitute holder, or has not completed the shard, passes.
	Objects    []content.Object
	Assessment audit.Assessment

	// claimedIDs are pending files that need no proof once an audit of their claim has passed.
	claimedIDs []content.ID
}

// RequireReceiptedFile adds a file for which epoch has a receipt of the server's incarnation.
func (e *Evaluator) RequireReceiptedFile(r *Record, id content.ID, epoch uint64, incarnation signing.Incarnation, now time.Time) {
	file := requiredFile{id: id, dueAt: now.Add(e.Policy.ReceiptGracePeriod), epoch: epoch, incarnation: incarnation, isStaged: true}
	e.followStage(&file) // The commit may already be in the ledger.
	r.Receipts.add(file)
}

// followStage moves file to the epoch of its object, until that is published.
func (e *Evaluator) followStage(file *requiredFile) {
	if !file.isStaged {
		return
	}
	record, found, err := e.LookupID(file.id)
	if err != nil || !found {
		return
	}
	if record.IsLive() && record.PurgedEpoch < file.epoch {
		file.epoch = max(file.epoch, record.AddedEpoch)
	}
	file.isStaged = record.IsStaged()
}

// RequireDeniedRepairs adds the files that a challenge of repair progress found denied, so that
// withdrawing the report does not end the failure.
func (r *Record) RequireDeniedRepairs(assessment *audit.Assessment) {
	for _, id := range assessment.DeniedIDs {
		r.Repairs.add(requiredFile{id: id, state: stateUnproven, denialEpoch: assessment.DenialEpoch})
	}
}

func (r *RequiredFiles) contains(id content.ID) bool {
	return slices.ContainsFunc(r.files, func(file requiredFile) bool { return file.id == id })
}

func (r *RequiredFiles) countFiles(state fileState) (count int) {
	for _, file := range r.files {
		if file.state == state {
			count++
		}
	}
	return count
}

func (r *RequiredFiles) add(added requiredFile) {
	if !r.contains(added.id) {
		r.files = append(r.files, added)
		r.applyLimits()
	}
}

// applyLimits keeps the newest pending files, and the oldest unproven ones. Live and retired files count apart.
func (r *RequiredFiles) applyLimits() {
	excessCount := r.countFiles(statePending) - maxPendingFileCount
	unprovenCounts := map[bool]int{}
	r.files = slices.DeleteFunc(r.files, func(file requiredFile) bool {
		switch file.state {
		case statePending:
			excessCount--
			return excessCount >= 0
		case stateUnproven:
			unprovenCounts[file.isRetired]++
			return unprovenCounts[file.isRetired] > maxUnprovenFileCount
		default:
			return false
		}
	})
}

func (r *RequiredFiles) removeInherited() {
	r.files = slices.DeleteFunc(r.files, func(file requiredFile) bool { return file.state == stateInherited })
}

// planFileCheck drops the files that are no longer required, and returns a check of those that are due.
// A restart may bring an empty or an old disk, so one in each file lifetime clears the pending files.
func (e *Evaluator) planFileCheck(r *RequiredFiles, statement *attestation.Statement, now time.Time) FileCheck {
	precedesRestart := func(file requiredFile) bool {
		return file.state == statePending && file.incarnation != statement.Incarnation
	}
	if now.Sub(r.resetAt) >= computeFileLifetime(e.Policy) && slices.ContainsFunc(r.files, precedesRestart) {
		r.files, r.resetAt = slices.DeleteFunc(r.files, precedesRestart), now
	}
	var kept []requiredFile
	var claimedIDs []content.ID
	var due [stateUnproven + 1][]content.Object
	for _, file := range r.files {
		e.followStage(&file)
		isClaimed := file.state == statePending && statement.Inventory.Covers(file.id, file.epoch, e.Policy.ShardBits)
		if isClaimed {
			claimedIDs = append(claimedIDs, file.id)
		}
		if isClaimed || now.Before(file.dueAt) || file.epoch > statement.Epoch {
			kept = append(kept, file)
			continue
		}
		record, found, err := e.LookupID(file.id)
		if err == nil && found {
			if !e.isRequired(&file, &record, now) {
				continue
			}
			file.isRetired = !record.IsLive()
			if record.IsLive() && record.AddedEpoch <= statement.Epoch {
				due[file.state] = append(due[file.state], record.Object)
			}
		}
		kept = append(kept, file)
	}
	r.files = kept
	slices.Reverse(due[statePending])
	objects := slices.Concat(due[stateUnproven], due[stateInherited], due[statePending])
	return FileCheck{Objects: objects[:min(len(objects), challenge.MaxSampleCount)], claimedIDs: claimedIDs}
}

func (e *Evaluator) isRequired(file *requiredFile, record *ledger.ObjectRecord, now time.Time) bool {
	lifetime := computeFileLifetime(e.Policy)
	if file.state == statePending {
		return record.IsLive() && record.AddedEpoch <= file.epoch && now.Sub(file.dueAt) < lifetime
	}
	if record.IsLive() {
		return true
	}
	// A server that is ahead of its auditor rightly denies a file that it knows to be retired.
	wasDeniedWhileLive := file.denialEpoch != 0 && file.denialEpoch < record.RetiredEpoch
	return wasDeniedWhileLive && e.MeshTime().Sub(time.Unix(record.RetiredUnix, 0)).Abs() < lifetime
}

// recordCheck applies the result of check, and returns an error if the remaining files fail the server.
func (r *RequiredFiles) recordCheck(check *FileCheck) error {
	result := &check.Assessment
	isAsked := func(id content.ID) bool {
		return slices.ContainsFunc(check.Objects, func(object content.Object) bool { return object.ID == id })
	}
	isProven := func(id content.ID) bool {
		return isAsked(id) && result.IsProven(id)
	}
	endsConfirmation := slices.ContainsFunc(r.files, func(file requiredFile) bool { return file.isConfirmed && isProven(file.id) })
	r.files = slices.DeleteFunc(r.files, func(file requiredFile) bool {
		return isProven(file.id) || slices.Contains(check.claimedIDs, file.id) || (file.isConfirmed && endsConfirmation)
	})
	for index := range r.files {
		file := &r.files[index]
		if file.state == statePending && isAsked(file.id) {
			file.state = stateUnproven
		}
		if file.denialEpoch == 0 && slices.Contains(result.DeniedIDs, file.id) {
			file.denialEpoch = result.DenialEpoch
		}
	}
	if r.countFiles(stateUnproven) == 0 {
		r.confirmInherited(isProven)
	}
	r.removeInherited()
	r.applyLimits()
	if count := r.countFiles(stateUnproven); count > 0 {
		return errors.Join(fmt.Errorf("it does not prove fileCount=%d files that it reported as stored", count), result.Err)
	}
	return nil
}

// confirmInherited takes over one file from each of a majority of the inherited lists, if that many
// have a required file and no proven one. This auditor then lists them for its successors.
func (r *RequiredFiles) confirmInherited(isProven func(content.ID) bool) {
	lists := slices.DeleteFunc(slices.Clone(r.inherited.FileLists), func(ids []content.ID) bool {
		return !slices.ContainsFunc(ids, r.contains) || slices.ContainsFunc(ids, isProven)
	})
	if len(lists) < r.inherited.MajorityCount {
		return
	}
	for listIndex := range r.inherited.MajorityCount {
		index := slices.IndexFunc(r.files, func(file requiredFile) bool {
			return file.state == stateInherited && slices.Contains(lists[listIndex], file.id)
		})
		if index >= 0 {
			r.files[index].state, r.files[index].isConfirmed = stateUnproven, true
		}
	}
}

// listUnproven returns the samples of a verdict, live files first.
func (r *RequiredFiles) listUnproven() []challenge.Sample {
	var samples []challenge.Sample
	for _, isRetired := range []bool{false, true} {
		for _, file := range r.files {
			if file.state == stateUnproven && file.isRetired == isRetired && len(samples) < MaxListedFileCount {
				samples = append(samples, challenge.Sample{ID: file.id})
			}
		}
	}
	return samples
}
