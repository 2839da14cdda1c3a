package auditor

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/violation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// auditRun is one audit of one server. It runs on its own goroutine, and touches neither the
// tracker nor its assignment.
type auditRun struct {
	service *Service
	target  audit.Target
	// auditAssignment is nil for a reader's challenge, which asks only the open samples and gives no verdict.
	assignment *auditAssignment
	progress
	checks violation.Checks
	// repairProgress is the assessment of a failed challenge of the current repair progress.
	repairProgress audit.Assessment
	// wasPassing is set if this auditor's previous verdict is a pass.
	wasPassing bool
	timeout    time.Duration
	startedAt  time.Time

	random *rand.Rand
	// inventory is the target's, up to epoch, which is this server's own.
	inventory attestation.Inventory
	epoch     uint64
	claim     *claimReader

	// outcome stays zero if this server could not judge. failed is the challenge behind a failure.
	outcome      attestation.Outcome
	err          error
	failed       []challenge.Sample
	hasNewFiles  bool
	isDuplicated bool
	// responseTime is the longest time in which a challenge was answered.
	responseTime time.Duration
}

// probe is a sample with the size of its file in the local manifest.
type probe struct {
	sample challenge.Sample
	size   int64
}

func listSamples(probes []probe) []challenge.Sample {
	samples := make([]challenge.Sample, len(probes))
	for index, p := range probes {
		samples[index] = p.sample
	}
	return samples
}

func (e *auditRun) prepare(ctx context.Context) {
	e.random = newPrivateRandom()
	e.epoch = e.service.config.Ledger.Current().Header.Epoch
	e.inventory = e.target.Statement.Inventory
	e.inventory.Epoch = min(e.inventory.Epoch, e.epoch)
	e.claim = newClaimReader(ctx, e)
}

func (e *auditRun) run(ctx context.Context) {
	e.prepare(ctx)
	if membership.GetGeneration(e.target.Statement.Epoch) != membership.GetGeneration(e.epoch) {
		e.err = errOtherGeneration
		return
	}
	if e.assignment == nil {
		e.askOpenSamples(ctx)
		return
	}
	if !e.checkDeferredSamples() {
		return
	}
	reopenUnresolved(e)
	reopenReclaimed(e)
	covered := e.service.files.selectCovered(&e.inventory, e.inventory.Shards)
	reads, err := e.drawPublicReads(covered)
	e.err = err
	if err != nil {
		return
	}
	var publicErr error
	var reader sync.WaitGroup
	reader.Go(func() { e.failedRead, publicErr = e.readPublicURL(ctx, reads) })
	var maxEpoch uint64
	reader.Go(func() { maxEpoch = e.findMaxEpoch(ctx) })
	if e.checks.HasRelayCheck {
		reader.Go(func() { e.checkRelay(ctx) })
	}
	isProven := e.askOpenSamples(ctx) && e.askNewSamples(ctx, covered) && e.askRepairProgress(ctx)
	if isProven {
		e.askRequiredFiles(ctx, &e.checks.Receipts)
		e.askRequiredFiles(ctx, &e.checks.Repairs)
	}
	reader.Wait()
	if e.unresolved = e.claim.unresolved.Load(); e.unresolved != nil { // The pass must not name files that it could not sample.
		e.inventory.PageRoot = signing.Hash{}
	}
	switch {
	case ctx.Err() != nil:
		e.outcome = 0
	case !isProven:
	case e.isDuplicated:
		e.outcome, e.err = attestation.OutcomeDuplicate, errors.New("one incarnation answers challenges while another keeps attesting")
	case publicErr == nil && e.service.attestsMinorityHeader(e.target.Statement, maxEpoch):
		e.err = errMinorityHeader
	case publicErr == nil:
		e.outcome, e.baseline, e.publicFailureCount = attestation.OutcomePass, e.inventory, 0
		e.maxPassedEpoch = max(e.maxPassedEpoch, e.inventory.Epoch)
	case errors.Is(publicErr, errChangedLater):
		e.err = publicErr
	default:
		e.outcome, e.err = attestation.OutcomePublicRead, publicErr
		e.publicFailureCount++
	}
}

// reopenReclaimed opens each withdrawn sample that the inventory covers again. Random samples would miss one file among many.
func reopenReclaimed(e *auditRun) {
	e.withdrawn = slices.DeleteFunc(e.withdrawn, func(sample challenge.Sample) bool {
		record, isLive := e.service.lookUpSample(sample)
		isReclaimed := isLive && e.claim.covers(sample.ID, record.AddedEpoch)
		if isReclaimed {
			e.addOpen([]challenge.Sample{sample}, &e.service.config.Policy, e.startedAt)
		}
		return isReclaimed || !isLive
	})
}

// askOpenSamples repeats the unanswered samples that the current inventory still covers.
// Withdrawing one instead of answering it costs the server a recovery audit.
func (e *auditRun) askOpenSamples(ctx context.Context) bool {
	var probes []probe
	for _, sample := range e.open {
		record, found, err := e.service.config.Ledger.LookupID(sample.ID)
		switch {
		case err != nil:
			e.err = err
			return false
		case !found || !isValidSample(record, sample):
		case e.claim.covers(sample.ID, record.AddedEpoch):
			probes = append(probes, probe{sample, record.Object.Size})
		default:
			e.requireRecovery(&e.service.config.Policy, e.startedAt)
			e.withdrawn = appendWithdrawn(e.withdrawn, sample)
		}
	}
	e.open = nil
	return len(probes) == 0 || e.askProbes(ctx, probes)
}

// askNewSamples asks the routine samples, those of newly claimed files, and the remaining recovery samples.
func (e *auditRun) askNewSamples(ctx context.Context, covered population) bool {
	policy := &e.service.config.Policy
	probes, err := e.drawProbes(nil, covered, policy.SampleCount)
	routineCount := len(probes)
	if err == nil {
		probes, err = e.drawNewlyClaimed(probes)
	}
	e.hasNewFiles = len(probes) > routineCount || !e.inventory.Shards.Equal(e.baseline.Shards)
	e.err = err
	if err != nil || !e.askProbes(ctx, probes) {
		return false
	}
	for e.remainingSampleCount > 0 {
		probes, e.err = e.drawProbes(nil, covered, min(e.remainingSampleCount, challenge.MaxSampleCount))
		if e.err != nil {
			return false
		}
		if len(probes) == 0 {
			break // The server claims no file, and the samples remain until it does.
		}
		if !e.askProbes(ctx, probes) {
			return false
		}
		e.remainingSampleCount -= len(probes)
	}
	return true
}

// askProbes sends probes in as many challenges as they need, and one if there are none. After a
// failure it sets the outcome and keeps the unanswered samples open.
func (e *auditRun) askProbes(ctx context.Context, probes []probe) bool {
	for {
		batch := probes[:min(len(probes), e.computeBatchSize())]
		assessment := e.sendChallenge(ctx, batch)
		finding := assessment.Finding
		if finding != audit.FindingProven && !e.deferDenials(batch, &assessment) {
			e.outcome, e.failed = attestation.OutcomeOpen, listSamples(batch)
			if finding == audit.FindingRetracted || finding == audit.FindingDenied {
				e.outcome = attestation.OutcomeLoss
			}
			e.open = listSamples(probes[:min(len(probes), maxOpenCount)])
			return false
		}
		probes = probes[len(batch):]
		if len(probes) == 0 {
			return true
		}
	}
}

// askRepairProgress samples one file from the reported progress of each repair.
func (e *auditRun) askRepairProgress(ctx context.Context) bool {
	probes, err := e.drawRepairProbes()
	e.err = err
	if err != nil {
		return false
	}
	if len(probes) == 0 {
		return true
	}
	if assessment := e.sendChallenge(ctx, probes); assessment.Finding != audit.FindingProven {
		e.outcome, e.repairProgress = attestation.OutcomeFalseProgress, assessment
		return false
	}
	return true
}

// sendChallenge asks at most [challenge.MaxSampleCount] probes, and submits any evidence or loss.
func (e *auditRun) sendChallenge(ctx context.Context, probes []probe) audit.Assessment {
	s, key := e.service, e.target.Status.Key
	question := challenge.New(key, e.target.Statement.Incarnation, e.target.Statement.Sequence, listSamples(probes))
	callCtx, cancel := context.WithTimeout(ctx, e.computeChallengeTimeout(len(probes)))
	defer cancel()
	sentAt := time.Now()
	reply, err := s.config.Network.Call(callCtx, key, MethodChallenge, signing.Encode(question))
	if err != nil {
		e.err = err
		return audit.Assessment{Finding: audit.FindingUnanswered, Err: err}
	}
	e.responseTime = max(e.responseTime, time.Since(sentAt))
	e.recordChallengeTime(time.Since(sentAt), len(probes))
	sizes := make([]int64, len(probes))
	for index, p := range probes {
		sizes[index] = p.size
	}
	assessment := audit.Assess(s.config.ArchiveID, question, sizes, e.epoch, reply)
	e.err = assessment.Err
	if assessment.Finding == audit.FindingProven {
		e.observeResponder(assessment.Incarnation)
	}
	if e.deniesOnlyRetiredFiles(ctx, probes, &assessment) {
		e.err = nil
		return audit.Assessment{Finding: audit.FindingProven}
	}
	if assessment.Finding == audit.FindingEvidence {
		s.logger.Warn("an audit produced evidence", "server", key, "error", assessment.Err)
		if err := s.config.Gossip.SubmitEvidence(assessment.Evidence); err != nil {
			s.logger.Error("cannot submit evidence", "server", key, "error", err)
		}
	}
	if assessment.Finding == audit.FindingRetracted {
		s.submitLoss(assessment.Loss)
	}
	return assessment
}

// observeResponder detects two live incarnations of which gossip relays only one. After a restart,
// the new incarnation answers for the old one's last attestation, but the old one signs no further one.
func (e *auditRun) observeResponder(responder signing.Incarnation) {
	switch statement := e.target.Statement; {
	case responder == statement.Incarnation:
	case responder != e.otherResponder || e.otherSequence == 0:
		e.otherResponder, e.otherSequence = responder, statement.Sequence
	case statement.Sequence > e.otherSequence:
		e.isDuplicated = true
	}
}

func isValidSample(record ledger.ObjectRecord, sample challenge.Sample) bool {
	return record.IsLive() && sample.Index >= 0 && sample.Index < content.ChunkCount(record.Object.Size)
}

// lookUpSample reports whether sample is a chunk of a live file.
func (s *Service) lookUpSample(sample challenge.Sample) (ledger.ObjectRecord, bool) {
	record, found, err := s.config.Ledger.LookupID(sample.ID)
	return record, err == nil && found && isValidSample(record, sample)
}
