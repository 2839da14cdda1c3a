package publish

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/backoff"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/upload"
)

const (
	defaultCertifyTimeout = 45 * time.Second
	proofPrefetchTimeout  = time.Second
	// expectedChangeBytesPerSecond is the rate at which a busy mesh certifies one publisher's change.
	expectedChangeBytesPerSecond = 32 << 10
	// rejectionConfirmationCount is the number of servers that must reject a change before the
	// client stops asking. A rejection is unsigned.
	rejectionConfirmationCount = 3
	maxEpochReportBytes        = 16 << 10
)

// errQuorumRefusal is wrapped by the error for a change after which a server would reach too few voters.
var errQuorumRefusal = errors.New("the mesh refused the change")

// errNotCertified is wrapped by the error for a change that no server decided within the timeout.
var errNotCertified = errors.New("the change was not certified")

// errFenced means that a verified fence has overtaken the base epoch of a publication.
var errFenced = errors.New("a later publication depends on a path of this one")

// changeVerifier decides the outcome of a change from the client's newest verified epoch, and never from a server's word.
type changeVerifier interface {
	// buildProofQuery returns the query whose answer isCertified needs.
	buildProofQuery() protocol.Query
	isCertified(ctx context.Context) (bool, error)
	// proveRejection reports whether a rejection with this code has a proof. If change has that
	// proof, the error is errFenced or wraps errPlanOutdated.
	proveRejection(ctx context.Context, change changeset.Change, rejection *changeset.Rejection) (isProvable bool, _ error)
	// rebaseChange returns the change, and its submission alone, with the newest verified epoch as the base. It follows errFenced.
	rebaseChange() (changeset.Change, signing.Signed[changeset.Submission])
}

// effectVerifier is the [changeVerifier] of a change of the membership. It reports whether that has its effect.
type effectVerifier func(context.Context) (bool, error)

func (effectVerifier) buildProofQuery() protocol.Query { return protocol.Query{} }

func (v effectVerifier) isCertified(ctx context.Context) (bool, error) { return v(ctx) }

func (effectVerifier) proveRejection(context.Context, changeset.Change, *changeset.Rejection) (bool, error) {
	return false, nil
}

func (effectVerifier) rebaseChange() (changeset.Change, signing.Signed[changeset.Submission]) {
	panic("no fence covers a change of the membership")
}

// submitOptions configures [submitChange].
type submitOptions struct {
	verifier changeVerifier
	// timeout starts when the change has been sent.
	timeout time.Duration
	// link has the uploads that run beside the change.
	link    *upload.Link
	routing *routing
	// endsStage is set for a small change that takes long to apply.
	endsStage bool
	// retryCount is incremented after each attempt without an outcome.
	retryCount *atomic.Int64
}

// submission is one attempt to have a change certified, through several servers.
type submission struct {
	client   *session.Client
	sender   *changeSender
	change   changeset.Change
	verifier changeVerifier
	// rejectionEpoch, once set, is a confirmed epoch that a server must have for its rejection to count.
	rejectionEpoch *atomic.Pointer[uint64]

	mutex sync.Mutex
	// rejection is a *[changeset.Rejection], or wraps errQuorumRefusal.
	rejection                          error
	rejectionCount, seedRejectionCount int
	timeoutCount                       int
	// failureCount counts the requests that ended without a result. Their servers may have forwarded the change.
	failureCount int
}

// CertifyChange submits change, which is no publication, until HasEffect confirms it.
func CertifyChange(ctx context.Context, c *session.Client, change changeset.Change, hasEffect effectVerifier) error {
	return submitChange(ctx, c, change, submitOptions{
		verifier: hasEffect, timeout: defaultCertifyTimeout, link: &upload.Link{}, routing: &routing{}, retryCount: new(atomic.Int64),
	})
}

// submitChange submits change until the verifier of options has its outcome, or several servers have rejected it.
func submitChange(ctx context.Context, c *session.Client, change changeset.Change, options submitOptions) error {
	timeout := options.timeout
	submitContext, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(timeout, cancel)
	defer timer.Stop()
	byteCount := len(signing.Encode(change))
	sender := &changeSender{client: c, link: options.link, byteCount: byteCount, restartTimeout: func() { timer.Reset(timeout) }}
	// Every server that is asked forwards the change, so an early hedge slows the epoch that it waits for.
	plan := session.AskPlan{
		ExpectedDuration: c.Genesis.Policy.RoundTimeout + time.Duration(byteCount)*time.Second/expectedChangeBytesPerSecond,
	}
	if sender.isLarge() || options.endsStage {
		plan.Preferred = options.routing.getSubmitter()
	}
	var rejectionEpoch atomic.Pointer[uint64]
	var rejectionText string
	for retryCount := 0; ; retryCount++ {
		delay := backoff.ComputeDelay(session.FirstRetryDelay, session.MaxRetryDelay, retryCount)
		plan.IsRandom = sender.isLarge() && retryCount > 0 // A random server may have a slow link, over which it forwards the change.
		s := &submission{client: c, sender: sender, change: change, verifier: options.verifier, rejectionEpoch: &rejectionEpoch}
		outcome, err := session.AskFirst(submitContext, c, plan, func(ctx context.Context, target *session.Server) (outcome, err error) {
			if plan.Preferred != nil && target.URL != plan.Preferred.URL {
				options.routing.hasSubmitterFailed.Store(true)
			}
			return s.submitTo(ctx, target)
		})
		if isFinal, rejection := s.getRejection(); err != nil && isFinal {
			outcome = rejection
		} else if rejection != nil {
			rejectionText = fmt.Sprintf("; a server's unconfirmed answer was %q", rejection)
		}
		if _, isRejected := errors.AsType[*changeset.Rejection](outcome); isRejected {
			return explainRejection(outcome)
		} else if err == nil || errors.Is(outcome, errQuorumRefusal) {
			return outcome
		}
		options.retryCount.Add(1)
		if wakeup.Sleep(submitContext, delay) != nil {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return fmt.Errorf("%w: %w within timeout=%v, and may still be; `mirrormesh status` says whether the mesh has a quorum%s", model.ErrUnavailable, errNotCertified, timeout, rejectionText)
		}
	}
}

// submitTo returns a final outcome (nil for success), or an error if another server should be asked.
func (s *submission) submitTo(ctx context.Context, target *session.Server) (outcome, err error) {
	change := s.change
	data, err := s.sender.postChange(ctx, target, change)
	for err == nil {
		if outcome, err := s.checkResult(ctx, target, change, data); !errors.Is(err, errFenced) {
			return outcome, err
		}
		var signed signing.Signed[changeset.Submission]
		change, signed = s.verifier.rebaseChange()
		data, err = s.sender.postRebasedChange(ctx, target, change, signed)
	}
	status, hasStatus := errors.AsType[*download.StatusError](err)
	if hasStatus && status.Status == http.StatusConflict {
		return s.countRejection(target, fmt.Errorf("%w: %w: %w", model.ErrUnavailable, errQuorumRefusal, status))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failureCount++
	if hasStatus && status.Status == http.StatusServiceUnavailable {
		s.timeoutCount++
	}
	return nil, err
}

// checkResult has the results of submitTo for data, the answer of target to change.
func (s *submission) checkResult(ctx context.Context, target *session.Server, change changeset.Change, data []byte) (outcome, err error) {
	result, err := signing.Decode[protocol.ChangeResult](data)
	if err != nil {
		return nil, err
	}
	// This server has the epoch of its result, so one round trip caches that certificate and the proof. The calls below report a failure.
	query := s.verifier.buildProofQuery()
	query.Newest = true
	prefetchContext, cancel := context.WithTimeout(ctx, proofPrefetchTimeout)
	_, prefetchErr := s.client.SendQuery(prefetchContext, target, s.client.PrepareQuery(query, s.client.Checkpoint(), nil))
	cancel()
	if result.Rejection != nil {
		if prefetchErr != nil {
			_, _ = s.client.AskQuery(ctx, query) // Without a later epoch the rejection stays unproven.
		}
		return s.checkRejection(ctx, target, change, result.Rejection)
	}
	if err := s.client.WaitForEpoch(ctx, result.Epoch); err != nil {
		return nil, err
	}
	isCertified, err := s.verifier.isCertified(ctx)
	if err == nil && !isCertified {
		err = fmt.Errorf("%w: epoch=%d does not have the change", model.ErrVerification, result.Epoch)
	}
	return nil, err
}

// checkRejection has the results of submitTo. It prefers what a verified epoch proves to what the server
// said, and ignores a server that is behind, whose verdict is about an old epoch.
func (s *submission) checkRejection(ctx context.Context, target *session.Server, change changeset.Change, rejection *changeset.Rejection) (outcome, err error) {
	isProvable, verdict := s.verifier.proveRejection(ctx, change, rejection)
	var confirmed model.Epoch
	if !isProvable {
		if confirmed, err = s.client.Refresh(ctx); err != nil {
			return nil, err
		}
	}
	// This follows the proof, which the change's own effect may have supplied.
	switch isCertified, err := s.verifier.isCertified(ctx); {
	case isCertified || err != nil:
		return nil, err
	case errors.Is(verdict, errPlanOutdated):
		return verdict, nil
	case isProvable:
		return nil, cmp.Or(verdict, fmt.Errorf("no verified epoch supports the server's answer: %w", rejection))
	}
	s.rejectionEpoch.CompareAndSwap(nil, &confirmed.Number)
	serverEpoch, err := fetchServerEpoch(ctx, s.client, target)
	if err != nil {
		return nil, err
	}
	if minEpoch := *s.rejectionEpoch.Load(); serverEpoch < minEpoch {
		return nil, fmt.Errorf("the server's epoch=%d is before epoch=%d: %w", serverEpoch, minEpoch, rejection)
	}
	return s.countRejection(target, rejection)
}

// countRejection has the results of submitTo. The outcome is rejection once enough servers have refused the change.
func (s *submission) countRejection(target *session.Server, rejection error) (outcome, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.rejection, s.rejectionCount = rejection, s.rejectionCount+1
	if s.client.Servers.IsSeed(target.URL) {
		s.seedRejectionCount++
	}
	// All the servers of a holder map may be one.
	if s.rejectionCount >= rejectionConfirmationCount && s.seedRejectionCount >= min(session.IndependentSeedCount, len(s.client.Servers.Seeds)) {
		return rejection, nil
	}
	return nil, rejection
}

// fetchServerEpoch returns the unverified number of the newest epoch in the ledger of target.
func fetchServerEpoch(ctx context.Context, c *session.Client, target *session.Server) (uint64, error) {
	data, err := c.CallServer(ctx, target.URL, http.MethodGet, protocol.EpochRoute, nil, maxEpochReportBytes)
	var report protocol.EpochReport
	if err == nil {
		err = json.Unmarshal(data, &report)
	}
	return report.Epoch, err
}

// getRejection returns the last rejection of an attempt in which too few servers confirmed it. It is final if no
// server disagreed, except that one server cannot end a publication that another may have received.
func (s *submission) getRejection() (isFinal bool, rejection error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isUnsupported := s.change.Files != nil && s.rejectionCount == 1 && s.failureCount > 0 && !isRetryableRejection(s.rejection)
	return s.rejection != nil && s.timeoutCount == 0 && !isUnsupported, s.rejection
}

// isRetryableRejection reports whether err is a rejection that new receipts or a later last valid epoch can avoid.
func isRetryableRejection(err error) bool {
	rejection, isRejection := errors.AsType[*changeset.Rejection](err)
	return isRejection && (rejection.Code == changeset.CodeExpired || rejection.Code == changeset.CodeReceipts)
}

func explainRejection(rejection error) error {
	if typed, ok := errors.AsType[*changeset.Rejection](rejection); ok && (typed.Code == changeset.CodePathConflict || typed.Code == changeset.CodeStage) {
		return fmt.Errorf("%w: %w", model.ErrConflict, rejection)
	}
	return fmt.Errorf("the mesh refused the change: %w", rejection)
}

// waitsServiceTime is how long a server may need to collect the waits of a quorum before another is asked too.
const waitsServiceTime = time.Second

// WaitUntilVisible is the last step of every command. It returns once no reader can get an unmarked answer from
// before epoch, which c has verified. With [model.Options.NoWait] it returns at the acknowledgements, which bound
// the time until then: without them, a quorum that is cut off from the certificate could sign an earlier epoch forever.
func WaitUntilVisible(ctx context.Context, c *session.Client, epoch uint64) error {
	collectContext, cancel := context.WithTimeout(ctx, defaultCertifyTimeout)
	defer cancel()
	for retryCount := 0; ; retryCount++ {
		wait, err := fetchWait(collectContext, c, epoch)
		if err == nil && c.SkipsWait {
			return nil
		} else if err == nil {
			return wakeup.Sleep(ctx, wait)
		}
		if wakeup.Sleep(collectContext, backoff.ComputeDelay(session.FirstRetryDelay, session.MaxRetryDelay, retryCount)) == nil {
			continue
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return fmt.Errorf("%w: epoch=%d has the change, but no quorum of voters acknowledged it within timeout=%v, so readers may not see it yet: %s",
			model.ErrUnavailable, epoch, defaultCertifyTimeout, err.Error())
	}
}

// fetchWait returns the longest wait that a quorum of voters has signed for epoch. One server collects them.
//
// A change of voters needs none, and the new voters may lack a quorum until a server restarts with its new key.
// A quorum of the former voters stopped signing earlier epochs when it locked that change.
func fetchWait(ctx context.Context, c *session.Client, epoch uint64) (time.Duration, error) {
	checkpoint := c.Checkpoint()
	if checkpoint.Header.ChangesVoters() {
		return freshness.MaxWait, nil
	}
	pending := c.PrepareQuery(protocol.Query{WithWaits: true}, checkpoint, nil)
	return session.AskFirst(ctx, c, session.AskPlan{ExpectedDuration: waitsServiceTime}, func(ctx context.Context, target *session.Server) (time.Duration, error) {
		result, err := c.SendQuery(ctx, target, pending)
		if err != nil {
			return 0, err
		}
		if result.Answer.Waits == nil {
			return 0, fmt.Errorf("%w: the answer has no waits", model.ErrVerification)
		}
		wait, err := result.Answer.Waits.Verify(c.ArchiveID, c.Checkpoint(), epoch)
		if errors.Is(err, freshness.ErrInvalid) {
			err = fmt.Errorf("%w: %w", model.ErrVerification, err)
		}
		return wait, err
	})
}
