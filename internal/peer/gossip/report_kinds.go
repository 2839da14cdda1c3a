package gossip

import (
	"fmt"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	maxReportBytes = max(evidence.MaxEncodedBytes, challenge.MaxResponseBytes)
	// maxLossLead bounds how far a loss may be dated ahead, since it hides every earlier one.
	maxLossLead = 10 * time.Minute
)

// report is a verified report. Of the last fields, those of its kind are set.
type report struct {
	kind    ReportKind
	server  signing.PublicKey
	rank    uint64
	encoded []byte

	evidence evidence.Evidence
	finding  evidence.Finding
	conflict evidence.VoteConflict
	loss     challenge.Loss
}

func (k ReportKind) String() string {
	return [...]string{"evidence", "conflict", "loss", "unknown"}[min(k, reportKindCount)]
}

// verifyReport ranks a double vote above other evidence, since it also bars the operator
// from voting, and a later loss above an earlier one.
func verifyReport(archiveID signing.Hash, kind ReportKind, encoded []byte) (report, error) {
	r := report{kind: kind, encoded: encoded}
	var err error
	switch {
	case len(encoded) > maxReportBytes:
		err = fmt.Errorf("%w: size=%d exceeds %d bytes", evidence.ErrInvalid, len(encoded), maxReportBytes)
	case kind == ReportEvidence:
		r.evidence, err = signing.Decode[evidence.Evidence](encoded)
		if err == nil {
			r.finding, err = r.evidence.Verify(archiveID)
		}
		r.server = r.finding.Server
		if r.finding.Kind == evidence.KindDoubleVote {
			r.rank = 1
		}
	case kind == ReportConflict:
		r.conflict, err = signing.Decode[evidence.VoteConflict](encoded)
		if err == nil {
			_, err = r.conflict.Verify(archiveID)
		}
		r.server = r.conflict.Server()
	case kind == ReportLoss:
		var response challenge.Response
		r.loss, err = signing.Decode[challenge.Loss](encoded)
		if err == nil {
			response, err = r.loss.Verify(archiveID)
		}
		r.server, r.rank = r.loss.Server(), uint64(max(0, response.UnixMilli))
	default:
		err = fmt.Errorf("kind=%d is unknown", kind)
	}
	if err != nil {
		return report{}, fmt.Errorf("verify %s: %w", kind, err)
	}
	return r, nil
}

// SubmitEvidence verifies e, passes it to the callbacks, announces it and syncs it to disk.
// Further evidence against an excluded server succeeds and changes nothing. The error for
// evidence that is invalid, or against a key outside the membership, wraps [evidence.ErrInvalid].
func (s *Service) SubmitEvidence(e evidence.Evidence) error {
	return s.submitReport(ReportEvidence, signing.Encode(e))
}

// SubmitConflict is [Service.SubmitEvidence] for a vote conflict.
func (s *Service) SubmitConflict(conflict evidence.VoteConflict) error {
	return s.submitReport(ReportConflict, signing.Encode(conflict))
}

// SubmitLoss is [Service.SubmitEvidence] for an audit loss. Only a server's latest loss is kept.
func (s *Service) SubmitLoss(loss challenge.Loss) error {
	return s.submitReport(ReportLoss, signing.Encode(loss))
}

// OnEvidence calls callback for the stored evidence before it returns, and later for each new
// piece. It may repeat a server.
func (s *Service) OnEvidence(callback func(evidence.Evidence, evidence.Finding)) {
	s.subscribeReports(ReportEvidence, func(r report) { callback(r.evidence, r.finding) })
}

// OnConflict is [Service.OnEvidence] for vote conflicts.
func (s *Service) OnConflict(callback func(evidence.VoteConflict)) {
	s.subscribeReports(ReportConflict, func(r report) { callback(r.conflict) })
}

// OnLoss is [Service.OnEvidence] for audit losses. A loss may be old: its response has a time.
func (s *Service) OnLoss(callback func(challenge.Loss)) {
	s.subscribeReports(ReportLoss, func(r report) { callback(r.loss) })
}

// Evidence returns the evidence against key, which it reads from disk and verifies.
func (s *Service) Evidence(key signing.PublicKey) (evidence.Evidence, bool) {
	index, isMember := s.config.Ledger.Current().Members.FindServer(key)
	if !isMember {
		return evidence.Evidence{}, false
	}
	r, found := s.readReport(reportSlot{ReportEvidence, uint32(index)})
	return r.evidence, found
}

// submitDetected runs under acceptMutex, so it leaves the write to disk to acceptUpdates.
func (s *Service) submitDetected(e evidence.Evidence) {
	if _, err := s.acceptReport(ReportEvidence, signing.Encode(e)); err != nil {
		s.config.Logger.Error("detected evidence does not verify", "server", e.Server(), "error", err)
	}
}

// checkRoot submits evidence if verified misstates the manifest root of the header that it
// names. A node that lacks that epoch leaves the check to the nodes that have it.
func (s *Service) checkRoot(verified attestation.Verified) {
	statement := verified.Statement()
	header, found := s.findHeader(statement.Epoch)
	if found && header.ManifestRoot != statement.ManifestRoot && header.Hash() == statement.HeaderHash {
		s.submitDetected(evidence.NewWrongRoot(s.config.ArchiveID, verified.Signed(), *header))
	}
}

// ContradictsLedger reports whether the ledger has another header for the epoch of statement.
// That is no evidence, since an honest server can be on a fork.
func (s *Service) ContradictsLedger(statement *attestation.Statement) bool {
	header, found := s.findHeader(statement.Epoch)
	return found && header.Hash() != statement.HeaderHash
}

// headerCache holds recent headers by epoch, so that checking an attestation reads no disk.
type headerCache struct {
	mutex   sync.Mutex
	headers [256]*certificate.Header
}

func (s *Service) findHeader(epoch uint64) (*certificate.Header, bool) {
	cache, current := &s.headers, s.config.Ledger.Current().Header
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	slot := &cache.headers[epoch%uint64(len(cache.headers))]
	switch {
	case epoch > current.Epoch:
		return nil, false
	case *slot != nil && (*slot).Epoch == epoch:
	case epoch == current.Epoch:
		*slot = new(current)
	default:
		stored, err := s.config.Ledger.Certificate(epoch)
		if err != nil {
			return nil, false
		}
		*slot = new(stored.Header)
	}
	return *slot, true
}
