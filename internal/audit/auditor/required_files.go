package auditor

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// maxRequiredFileCount bounds one list of required files. Those that expire first are dropped.
	maxRequiredFileCount = 256
	// maxListedFileCount is the number of denied files that a verdict lists.
	maxListedFileCount = 4
)

// requiredFile is a file that a server must prove without claiming it, because it signed a receipt
// for it or reported it as repaired.
type requiredFile struct {
	id               content.ID
	dueAt, expiresAt time.Time
	// epoch is one in which the file was live, and incarnation the server's when the file was added to the list.
	epoch       uint64
	incarnation signing.Incarnation
	// denialEpoch is the server's epoch when it first signed "not claimed" for the file, which a timeout
	// cannot cause. isDenied is set once the local manifest shows that the file was live in that epoch.
	denialEpoch uint64
	isDenied    bool
	// isInherited marks a file that only another auditor has listed. That auditor may be lying, so the
	// file counts only together with those of a majority, and is never listed again.
	isInherited bool
}

// isWaived reports whether the audit e need not ask for f: it samples the claim instead, or the file is
// retired. Once a file has been denied, only a proof ends the failure.
func (f *requiredFile) isWaived(e *examination, isLive bool) bool {
	return !f.isDenied && !f.isInherited && (!isLive || e.inventory.Covers(f.id, f.epoch, e.service.config.Policy.ShardBits))
}

// requiredFiles holds the required files that a server has neither claimed nor proven.
type requiredFiles struct {
	// files is in ascending order of expiresAt.
	files []requiredFile
	// excusedAt is the time of the last restart that cleared files.
	excusedAt time.Time
	// inherited is the last failure of a majority whose files were added. isRestored is set once those of
	// this server's own stored failure were.
	inherited  storedFailure
	isRestored bool
}

// findFile returns the index of id, or -1.
func (r *requiredFiles) findFile(id content.ID) int {
	return slices.IndexFunc(r.files, func(file requiredFile) bool { return file.id == id })
}

func (r *requiredFiles) removeInherited() {
	r.files = slices.DeleteFunc(r.files, func(file requiredFile) bool { return file.isInherited })
}

// add replaces an inherited entry for the same file, and gives any other one the later expiry.
func (r *requiredFiles) add(added requiredFile) {
	switch index := r.findFile(added.id); {
	case index < 0:
		r.files = append(r.files, added)
	case r.files[index].isInherited:
		r.files[index] = added
	case added.expiresAt.After(r.files[index].expiresAt):
		r.files[index].expiresAt = added.expiresAt
	}
	slices.SortStableFunc(r.files, func(a, b requiredFile) int { return a.expiresAt.Compare(b.expiresAt) })
	r.files = slices.Delete(r.files, 0, max(len(r.files)-maxRequiredFileCount, 0))
}

// listDue returns the newest files that are due and whose epoch the server has attested.
// A restart may bring an empty or an old disk, so one in each receipt lifetime clears the earlier files.
func (r *requiredFiles) listDue(statement *attestation.Statement, now time.Time, policy *membership.Policy) []requiredFile {
	r.files = slices.DeleteFunc(r.files, func(file requiredFile) bool { return !now.Before(file.expiresAt) })
	precedesRestart := func(file requiredFile) bool { return file.incarnation != statement.Incarnation }
	if now.Sub(r.excusedAt) >= computeReceiptLifetime(policy) && slices.ContainsFunc(r.files, precedesRestart) {
		r.files, r.excusedAt = slices.DeleteFunc(r.files, precedesRestart), now
	}
	var due []requiredFile
	for _, file := range slices.Backward(r.files) {
		if len(due) < challenge.MaxSampleCount && !now.Before(file.dueAt) && file.epoch <= statement.Epoch {
			due = append(due, file)
		}
	}
	return due
}

// recordCheck removes the files that check has settled, or whose claim the passed audit e has sampled.
// It clears check.err unless the unproven files fail the server.
func (r *requiredFiles) recordCheck(check *fileCheck, e *examination) {
	r.files = slices.DeleteFunc(r.files, func(file requiredFile) bool {
		isAsked := slices.ContainsFunc(check.due, func(due requiredFile) bool { return due.id == file.id })
		return file.isWaived(e, true) || isAsked && !slices.Contains(check.unproven, file.id)
	})
	for index := range r.files {
		if file := &r.files[index]; file.denialEpoch == 0 && slices.Contains(check.denied, file.id) {
			file.denialEpoch = check.denialEpoch
		}
	}
	unprovenListCount := 0
	for _, files := range r.inherited.FileLists {
		if slices.ContainsFunc(files, func(id content.ID) bool { return r.findFile(id) >= 0 }) {
			unprovenListCount++
		}
	}
	if unprovenListCount < r.inherited.MajorityCount {
		r.removeInherited()
	}
	if !slices.ContainsFunc(check.unproven, func(id content.ID) bool { return r.findFile(id) >= 0 }) {
		check.err = nil
	}
}

// listDenied returns the denied files that expire last, and the latest of their expiries.
func (r *requiredFiles) listDenied() (samples []challenge.Sample, expiresAt time.Time) {
	for _, file := range slices.Backward(r.files) {
		if file.isDenied && !file.isInherited && len(samples) < maxListedFileCount {
			samples = append(samples, challenge.Sample{ID: file.id})
			if len(samples) == 1 {
				expiresAt = file.expiresAt
			}
		}
	}
	return samples, expiresAt
}

// fileCheck is the challenge of one list of required files. err says why unproven is not empty.
type fileCheck struct {
	due              []requiredFile
	unproven, denied []content.ID
	denialEpoch      uint64
	err              error
}

// askRequiredFiles challenges the due files that are not waived. A server proves any file
// on its disk, so one that signed as a substitute holder, or has not completed the shard, passes.
func (e *examination) askRequiredFiles(ctx context.Context, check *fileCheck) {
	var probes []probe
	for _, file := range check.due {
		record, found, err := e.service.config.Ledger.LookupID(file.id)
		if err == nil && found && record.AddedEpoch <= file.epoch && !file.isWaived(e, record.IsLive()) {
			probes = append(probes, e.drawChunk(record.Object))
		}
	}
	if len(probes) == 0 {
		return
	}
	assessment := e.sendChallenge(ctx, probes)
	if assessment.Finding == audit.FindingProven {
		return
	}
	for _, p := range probes {
		if !slices.Contains(assessment.ProvenIDs, p.sample.ID) {
			check.unproven = append(check.unproven, p.sample.ID)
		}
	}
	check.denied, check.denialEpoch = assessment.DeniedIDs, assessment.DenialEpoch
	check.err = fmt.Errorf("it does not prove fileCount=%d files that it reported as stored: %w", len(check.unproven), e.err)
}

// confirmDenials settles each denial whose epoch the ledger has reached. A server that is ahead of this
// one rightly denies a file that it knows to be retired.
func (s *Service) confirmDenials(c *conductRecord) {
	for _, list := range []*requiredFiles{&c.receipts, &c.repairs} {
		for index := range list.files {
			file := &list.files[index]
			if file.isDenied || file.denialEpoch == 0 || file.denialEpoch > s.config.Ledger.Current().Header.Epoch {
				continue
			}
			record, found, err := s.config.Ledger.LookupID(file.id)
			file.isDenied = err == nil && found && (record.IsLive() || record.RetiredEpoch > file.denialEpoch)
			if !file.isDenied {
				file.denialEpoch = 0
			}
		}
	}
}

// requireFile adds file, which is due at once, to list if the manifest has it.
func (s *Service) requireFile(list *requiredFiles, file requiredFile) {
	if record, found, err := s.config.Ledger.LookupID(file.id); err == nil && found {
		file.epoch = record.AddedEpoch
		list.add(file)
	}
}
