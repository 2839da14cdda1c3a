package auditor

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/signing"
)

// receiptSampleCount is the number of files drawn from one server's receipts in one audit interval.
const receiptSampleCount = 4

// computeReceiptLifetime returns how long a receipted file is asked for (20 minutes by default).
// A server that lost it by accident is verified again before its shards are reassigned.
func computeReceiptLifetime(policy *membership.Policy) time.Duration {
	return min(policy.UnavailableDelay*2/3, policy.SurplusDelay)
}

// receiptedFile is a file for which a certified change set holds the audited server's receipt.
type receiptedFile struct {
	id     content.ID
	seenAt time.Time
	// epoch is that of the change set, and incarnation the server's at seenAt.
	epoch       uint64
	incarnation signing.Incarnation
}

// receiptRecord holds the receipted files that a server has neither claimed nor proven, oldest first.
type receiptRecord struct {
	files []receiptedFile
	// drawnAt is the time of the last draw, and excusedAt that of the last restart that cleared files.
	drawnAt, excusedAt time.Time
}

// observeReceipts draws files from the assigned servers' receipts in each new change set. A set that
// this server skipped, or cannot read, is left to the other auditors.
func (s *Service) observeReceipts(now time.Time) {
	state := s.config.Ledger.Current()
	firstEpoch := max(s.schedule.receiptEpoch, state.Header.Epoch-min(state.Header.Epoch, ledger.RecentSetCount)) + 1
	s.schedule.receiptEpoch = state.Header.Epoch
	for epoch := firstEpoch; epoch <= state.Header.Epoch; epoch++ {
		set, _ := s.config.Ledger.ChangeSet(epoch)
		for _, change := range set {
			if change.Files != nil {
				s.drawReceiptedFiles(state.Members, change.Files, epoch, now)
			}
		}
	}
}

func (s *Service) drawReceiptedFiles(members *membership.Membership, change *changeset.FileChange, epoch uint64, now time.Time) {
	var operations []changeset.Operation
	for _, receipt := range change.Receipts {
		server, isMember := members.FindServer(receipt.Server)
		d := s.schedule.duties[server]
		if !isMember || d == nil || d.statement == nil || len(receipt.OperationIndexes) == 0 || now.Sub(d.conduct.receipts.drawnAt) < s.config.Policy.AuditInterval {
			continue
		}
		if operations == nil {
			publication, err := change.Publication.DecodeUnverified()
			if err != nil {
				return
			}
			operations = publication.Operations
		}
		record := &d.conduct.receipts
		record.drawnAt = now
		// The ledger has checked every index, but only the signatures that the quorum needed.
		if _, err := receipt.AssembleEnvelope(operations).Verify(s.config.ArchiveID); err != nil || receipt.LastValidEpoch < epoch {
			continue
		}
		record.removeExpired(now, &s.config.Policy)
		for range min(receiptSampleCount, len(receipt.OperationIndexes)) {
			operation := operations[receipt.OperationIndexes[rand.IntN(len(receipt.OperationIndexes))]]
			record.files = append(record.files, receiptedFile{operation.Object.ID, now, epoch, d.statement.Incarnation})
		}
	}
}

func (r *receiptRecord) removeExpired(now time.Time, policy *membership.Policy) {
	r.files = slices.DeleteFunc(r.files, func(file receiptedFile) bool { return now.Sub(file.seenAt) >= computeReceiptLifetime(policy) })
}

// listDue returns the newest files whose grace period has ended and whose epoch the server has attested.
// A restart may bring an empty or an old disk, so one in each lifetime clears the earlier files.
func (r *receiptRecord) listDue(statement *attestation.Statement, now time.Time, policy *membership.Policy) []receiptedFile {
	r.removeExpired(now, policy)
	precedesRestart := func(file receiptedFile) bool { return file.incarnation != statement.Incarnation }
	if now.Sub(r.excusedAt) >= computeReceiptLifetime(policy) && slices.ContainsFunc(r.files, precedesRestart) {
		r.files, r.excusedAt = slices.DeleteFunc(r.files, precedesRestart), now
	}
	var due []receiptedFile
	for _, file := range slices.Backward(r.files) {
		if len(due) < challenge.MaxSampleCount && now.Sub(file.seenAt) >= policy.ReceiptGracePeriod && file.epoch <= statement.Epoch {
			due = append(due, file)
		}
	}
	return due
}

// removeProven removes the files that the passed audit e has proven, or whose claim it has sampled.
func (r *receiptRecord) removeProven(e *examination) {
	r.files = slices.DeleteFunc(r.files, func(file receiptedFile) bool {
		return e.inventory.Covers(file.id, file.epoch, e.service.config.Policy.ShardBits) || e.receiptErr == nil && slices.Contains(e.dueReceipts, file)
	})
}

// askReceipts challenges the due files that the inventory does not cover. A server proves any file on
// its disk, so one that signed as a substitute holder, or has not completed the shard, passes.
func (e *examination) askReceipts(ctx context.Context) {
	var probes []probe
	for _, file := range e.dueReceipts {
		record, isLive := e.service.lookUpSample(challenge.Sample{ID: file.id})
		if isLive && record.AddedEpoch <= file.epoch && !e.inventory.Covers(file.id, file.epoch, e.service.config.Policy.ShardBits) {
			probes = append(probes, e.drawChunk(record.Object))
		}
	}
	if len(probes) > 0 && e.sendChallenge(ctx, probes) != audit.FindingProven {
		e.receiptErr = fmt.Errorf("it does not prove fileCount=%d files for which it signed receipts: %w", len(probes), e.err)
	}
}
