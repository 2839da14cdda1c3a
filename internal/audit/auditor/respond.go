package auditor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/publicerror"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

var (
	errNotSigning = publicerror.Errorf("the server signs nothing now: it is starting, superseded or not an active member")
	errBlocked    = errors.New("this server's operator blocks the file for legal reasons, so only its assigned auditors may challenge it")
	errStaged     = errors.New("the file is only staged, so only members may challenge it")
)

// challenger describes the sender of a challenge.
type challenger struct {
	// admit charges the challenge to the sender's budget.
	admit func(sampleCount int) (release func(), err error)
	// onInvalid, unless it is nil, is called for samples that no released auditor asks.
	onInvalid func(error)
	// isAuditor allows samples of blocked files. Refusing those to auditors would let a cheat block what it has deleted.
	isAuditor bool
	// isMember allows samples of staged files, which no reader may have.
	isMember bool
}

func (s *Service) handlePeerChallenge(ctx context.Context, from signing.PublicKey, request []byte) ([]byte, error) {
	status, err := s.findActiveMember(from)
	if err != nil {
		return nil, err
	}
	return s.answerRequest(ctx, request, challenger{
		admit: func(sampleCount int) (func(), error) {
			return s.limits.admitOperator(status.OperatorIndex, sampleCount)
		},
		onInvalid: func(violation error) {
			// An auditor that returns with a lost history draws from another manifest. A false claim of one fails its own audits.
			latest, found := s.config.Gossip.Latest(from)
			if !found || (latest.Statement().Epoch <= s.config.Ledger.Current().Header.Epoch && !s.config.Gossip.ContradictsLedger(latest.Statement())) {
				s.config.Monitor.ReportViolation(from, violation)
			}
		},
		isAuditor: s.IsAuditor(from), isMember: true,
	})
}

func (s *Service) findActiveMember(key signing.PublicKey) (*audit.ServerStatus, error) {
	status := s.Snapshot().Find(key)
	if status == nil || !status.IsActive() {
		return nil, fmt.Errorf("server=%s is not an active member", key)
	}
	return status, nil
}

// ServeHTTP answers a reader's POST to [challenge.Route].
func (s *Service) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.Method != http.MethodPost {
		writer.Header().Set("Allow", http.MethodPost)
		http.Error(writer, "a challenge must be sent with POST", http.StatusMethodNotAllowed)
		return
	}
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, challenge.MaxChallengeBytes))
	if err != nil {
		http.Error(writer, fmt.Sprintf("read a challenge of at most %d bytes: %v", challenge.MaxChallengeBytes, err), http.StatusBadRequest)
		return
	}
	reply, err := s.answerRequest(request.Context(), body, challenger{
		admit: func(sampleCount int) (func(), error) { return s.limits.admitReader(request.RemoteAddr, sampleCount) },
	})
	switch {
	case errors.Is(err, challenge.ErrInvalid):
		http.Error(writer, err.Error(), http.StatusBadRequest)
	case errors.Is(err, errStaged):
		http.Error(writer, err.Error(), http.StatusForbidden)
	case errors.Is(err, errBlocked):
		http.Error(writer, err.Error(), http.StatusUnavailableForLegalReasons)
	case errors.Is(err, errRateLimited):
		writer.Header().Set("Retry-After", "2")
		http.Error(writer, err.Error(), http.StatusTooManyRequests)
	case err != nil:
		http.Error(writer, publicerror.Describe(err, s.logger), http.StatusServiceUnavailable)
	default:
		writer.Header().Set("Content-Type", "application/cbor")
		writer.Header().Set("Content-Length", strconv.Itoa(len(reply)))
		_, _ = writer.Write(reply) // The reader has gone if this fails.
	}
}

func (s *Service) answerRequest(ctx context.Context, request []byte, sender challenger) ([]byte, error) {
	question, err := challenge.Parse(request)
	if err != nil {
		return nil, err
	}
	if question.Server != s.key {
		return nil, fmt.Errorf("%w: the challenge is for server=%s, and this is %s", challenge.ErrInvalid, question.Server, s.key)
	}
	release, err := sender.admit(len(question.Samples))
	if err != nil {
		return nil, err
	}
	defer release()
	signed, err := s.answerChallenge(ctx, question, sender)
	if err != nil {
		return nil, err
	}
	s.metrics.answeredSamples.Add(float64(len(question.Samples)))
	return signing.Encode(signed), nil
}

// answerChallenge signs a response, or returns an error, which leaves the challenge open.
func (s *Service) answerChallenge(ctx context.Context, question challenge.Challenge, sender challenger) (challenge.SignedResponse, error) {
	if !s.canSign.Load() {
		return challenge.SignedResponse{}, errNotSigning
	}
	response := challenge.Response{ChallengeHash: question.Hash(), Incarnation: s.incarnation}
	claimed := s.config.Holdings.Inventory()
	for _, sample := range question.Samples {
		if err := ctx.Err(); err != nil {
			return challenge.SignedResponse{}, err
		}
		if err := s.appendAnswer(&response, sample, &claimed, sender); err != nil {
			return challenge.SignedResponse{}, err
		}
	}
	if sender.onInvalid != nil {
		if violation := s.checkSamples(&question, &response); violation != nil {
			sender.onInvalid(violation)
		}
	}
	response.Epoch = max(response.Epoch, s.config.Ledger.Current().Header.Epoch)
	response.UnixMilli = s.config.Gossip.Now().UnixMilli()
	signed, err := challenge.SignResponse(s.config.Key, s.config.ArchiveID, response)
	if err != nil {
		s.logger.Error("refused to sign a response", "error", err)
		return challenge.SignedResponse{}, err
	}
	if response.HasRetraction() {
		s.logger.Warn("audit loss: a claimed file could not be proven")
		s.needsScrub.Store(true)
		s.inbox.wakeLoop()
		s.submitLoss(challenge.Loss{Response: signed})
	}
	return signed, nil
}

// appendAnswer answers one sample. claimed is the inventory from when the challenge arrived.
// The size comes from the manifest, never from the challenger. A live file that is still on disk is
// proven even if it is no longer claimed, since the challenger may hold an older attestation.
func (s *Service) appendAnswer(response *challenge.Response, sample challenge.Sample, claimed *attestation.Inventory, sender challenger) error {
	record, found, err := s.config.Ledger.LookupID(sample.ID)
	if err != nil {
		s.logger.Warn("cannot look up a challenged file", "id", sample.ID, "error", err)
		return publicerror.Errorf("the server cannot read its manifest now")
	}
	isLive := found && record.IsLive()
	if record.IsStaged() && !sender.isMember { // A signed "not claimed" would contradict the inventory.
		return fmt.Errorf("file %s: %w", sample.ID, errStaged)
	}
	if isLive && !sender.isAuditor && s.blocked.Load().Contains(sample.ID, record.Path) {
		return fmt.Errorf("file %s: %w", sample.ID, errBlocked)
	}
	answer := challenge.Answer{ID: sample.ID, Index: sample.Index, Status: challenge.StatusNotClaimed}
	if isLive && isValidSample(record, sample) {
		proof, proofErr := s.config.Holdings.ProveChunk(record.Object, sample.Index)
		if proofErr != nil {
			// The file may have been retired and purged since the first lookup.
			record, _, err = s.config.Ledger.LookupID(sample.ID)
			if err != nil {
				return publicerror.Errorf("the server cannot read its manifest now")
			}
		}
		current, shardBits := s.config.Holdings.Inventory(), s.config.Policy.ShardBits
		switch {
		case proofErr == nil:
			answer.Status, answer.Size, answer.Proof = challenge.StatusProven, record.Object.Size, &proof
			// A witness could otherwise learn the secret time of a trial's challenge from this server.
			if !sender.isAuditor {
				s.deliveries.RecordSpan(sample.ID, content.Span{Offset: sample.Index * content.ChunkSize, Length: int64(len(proof.Chunk))})
			}
		case !record.IsLive() || !claimed.Covers(sample.ID, record.AddedEpoch, shardBits):
		case current.Covers(sample.ID, record.AddedEpoch, shardBits):
			// The disk reported no damage, so this is a transient error and not a loss.
			s.logger.Warn("cannot prove a claimed file now", "id", sample.ID, "error", proofErr)
			return fmt.Errorf("the server cannot read file %s now", sample.ID)
		default:
			answer.Status = challenge.StatusRetracted
		}
	}
	// The index may be one epoch ahead of the ledger's current state.
	response.Epoch = max(response.Epoch, record.AddedEpoch, record.RetiredEpoch)
	response.Answers = append(response.Answers, answer)
	return nil
}

func (s *Service) submitLoss(loss challenge.Loss) {
	if err := s.config.Gossip.SubmitLoss(loss); err != nil {
		s.logger.Warn("cannot submit an audit loss", "server", loss.Server(), "error", err)
	}
}

// startScrub checks the whole disk after a loss that this server admitted, or that most of its
// auditors report. A minority of auditors cannot cause a scrub.
func (s *Service) startScrub(ctx context.Context, own *audit.ServerStatus) {
	isNeeded := s.needsScrub.Swap(false)
	// own may predate the loss that started a running scrub.
	if own.State == audit.Verified && !s.isScrubbing.Load() {
		s.attester.hasScrubbed = false
	} else if own.Cause == audit.CauseLoss && !s.attester.hasScrubbed {
		reportCount, verdictCount := 0, 0
		for _, verdict := range s.tracker.listVerdicts(own.Index) {
			verdictCount++
			if verdict.Outcome == attestation.OutcomeLoss {
				reportCount++
			}
		}
		isNeeded = isNeeded || 2*reportCount > max(own.AuditorCount, verdictCount)
	}
	if !isNeeded || s.isScrubbing.Swap(true) {
		return
	}
	s.attester.hasScrubbed = true
	s.workers.Go(func() {
		if err := s.config.Holdings.Scrub(ctx); err != nil && ctx.Err() == nil {
			s.logger.Warn("the scrub after an audit loss failed", "error", err)
		}
		s.isScrubbing.Store(false)
		s.inbox.wakeLoop()
	})
}
