package auditor

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// receiptSampleCount is the number of files drawn from one server's receipts in one audit interval.
const receiptSampleCount = 4

// receiptSample holds files for which the change set of Epoch has a valid receipt of Server.
type receiptSample struct {
	Server signing.PublicKey `cbor:"1,keyasint"`
	Epoch  uint64            `cbor:"2,keyasint"`
	IDs    []content.ID      `cbor:"3,keyasint"`
}

// drawnReceipt is a sample, with the time of its draw and its signer's incarnation at that time.
type drawnReceipt struct {
	receiptSample
	drawnAt     time.Time
	incarnation signing.Incarnation
}

// observeReceipts draws files from the receipts in each new change set. A server that does not vote
// may skip change sets, so a voter also draws for the other servers of its operator.
func (s *Service) observeReceipts(own *audit.ServerStatus, forwarded []receiptSample, now time.Time) {
	for _, sample := range forwarded {
		s.requireReceiptedFiles(sample, now)
	}
	state := s.config.Ledger.Current()
	if s.schedule.nextRoundAt.IsZero() {
		// A set from before this server's start may precede a restart of the signer that it has not seen.
		s.schedule.receiptEpoch = state.Header.Epoch
	}
	firstEpoch := max(s.schedule.receiptEpoch, state.Header.Epoch-min(state.Header.Epoch, ledger.RecentSetCount)) + 1
	s.schedule.receiptEpoch = state.Header.Epoch
	for epoch := firstEpoch; epoch <= state.Header.Epoch; epoch++ {
		set, _ := s.config.Ledger.ChangeSet(epoch)
		for _, change := range set {
			if change.Files != nil {
				s.drawReceiptedFiles(own, change.Files, epoch, now)
			}
		}
	}
}

// findReceiptAuditor returns the auditor of server for which this server draws from receipts, or nil.
func (s *Service) findReceiptAuditor(own, server *audit.ServerStatus) *audit.ServerStatus {
	auditors := s.tracker.listAuditors(server.Index)
	snapshot := s.Snapshot()
	isVoter := snapshot.Members.Operators[own.OperatorIndex].Voter == s.key
	for _, index := range auditors {
		if auditor := snapshot.Servers[index]; index == own.Index || (isVoter && auditor.OperatorIndex == own.OperatorIndex) {
			return auditor
		}
	}
	return nil
}

func (s *Service) drawReceiptedFiles(own *audit.ServerStatus, change *changeset.FileChange, epoch uint64, now time.Time) {
	// All signers share one period. With a period for each, some signer of every large publication would be due, and each would be decoded.
	if len(change.Receipts) > 0 && now.Sub(s.schedule.receiptPeriodStart) >= s.config.Policy.AuditInterval {
		s.schedule.receiptPeriodStart = now
		clear(s.schedule.drawnSigners)
	}
	var operations []changeset.Operation
	for _, receipt := range change.Receipts {
		signer := s.Snapshot().Find(receipt.Server)
		if signer == nil || len(receipt.OperationIndexes) == 0 || s.schedule.drawnSigners[signer.Index] {
			continue
		}
		if operations == nil {
			publication, err := change.DecodeUnverified()
			if err != nil {
				return
			}
			operations = publication.Operations
		}
		s.schedule.drawnSigners[signer.Index] = true
		// The ledger has checked every index, but only the signatures that the quorum needed.
		if _, err := receipt.AssembleEnvelope(operations).Verify(s.config.ArchiveID); err != nil || receipt.LastValidEpoch < epoch {
			continue
		}
		sample := receiptSample{Server: receipt.Server, Epoch: epoch}
		for range min(receiptSampleCount, len(receipt.OperationIndexes)) {
			sample.IDs = append(sample.IDs, operations[receipt.OperationIndexes[rand.IntN(len(receipt.OperationIndexes))]].Object.ID)
		}
		if statement := s.tracker.getTarget(signer.Index).Statement; statement != nil {
			s.schedule.drawnReceipts[signer.Index] = append(s.listRecentReceipts(signer.Index, now), drawnReceipt{sample, now, statement.Incarnation})
		}
		switch auditor := s.findReceiptAuditor(own, signer); {
		case auditor == nil:
		case auditor.Index == own.Index:
			s.requireReceiptedFiles(sample, now)
		default:
			s.config.Network.Send(auditor.Key, methodReceiptSample, signing.Encode(sample))
		}
	}
}

// listRecentReceipts returns the samples of server that its auditors may not have judged yet.
func (s *Service) listRecentReceipts(server int, now time.Time) []drawnReceipt {
	return slices.DeleteFunc(slices.Clone(s.schedule.drawnReceipts[server]), func(drawn drawnReceipt) bool {
		return now.Sub(drawn.drawnAt) >= s.config.Policy.ReceiptGracePeriod+s.config.Policy.PassLifetime
	})
}

// inheritReceipts gives a new auditor of server the required files that it would have had as an earlier one.
// It omits those from before a restart, which this auditor may have excused already in an earlier assignment.
func (s *Service) inheritReceipts(server int, d *auditAssignment, now time.Time) {
	statement := s.tracker.getTarget(server).Statement
	for _, drawn := range s.listRecentReceipts(server, now) {
		if statement == nil || statement.Incarnation != drawn.incarnation {
			continue
		}
		for _, id := range drawn.IDs {
			s.violations.RequireReceiptedFile(&d.violations, id, drawn.Epoch, drawn.incarnation, drawn.drawnAt)
		}
	}
}

func (s *Service) requireReceiptedFiles(sample receiptSample, now time.Time) {
	server, isMember := s.Snapshot().Members.FindServer(sample.Server)
	d := s.schedule.assignments[server]
	if !isMember || d == nil || d.statement == nil {
		return
	}
	for _, id := range sample.IDs {
		s.violations.RequireReceiptedFile(&d.violations, id, sample.Epoch, d.statement.Incarnation, now)
	}
}

// handleReceiptSample trusts only the voter of this server's operator, which can thus affect no
// other operator's verdict.
func (s *Service) handleReceiptSample(_ context.Context, from signing.PublicKey, request []byte) ([]byte, error) {
	snapshot := s.Snapshot()
	if own := snapshot.Find(s.key); own == nil || snapshot.Members.Operators[own.OperatorIndex].Voter != from {
		return nil, fmt.Errorf("sender=%s is not the voter of this server's operator", from)
	}
	if _, err := s.findActiveMember(from); err != nil {
		return nil, err
	}
	sample, err := signing.Decode[receiptSample](request)
	if err != nil {
		return nil, err
	}
	if len(sample.IDs) > receiptSampleCount {
		return nil, fmt.Errorf("fileCount=%d exceeds the limit %d", len(sample.IDs), receiptSampleCount)
	}
	s.inbox.addForNextTick(func(queued *events) {
		if len(queued.receiptSamples) < maxQueuedReceiptSampleCount {
			queued.receiptSamples = append(queued.receiptSamples, sample)
		}
	})
	return nil, nil
}
