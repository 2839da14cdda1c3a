package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/backoff"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/upload"
)

const (
	defaultCertifyTimeout = 45 * time.Second
	proofPrefetchTimeout  = time.Second
	firstRetryDelay       = 250 * time.Millisecond
	maxRetryDelay         = 4 * time.Second
	// expectedChangeBytesPerSecond is the rate at which a busy mesh certifies one publisher's change.
	expectedChangeBytesPerSecond = 32 << 10
	// rejectionConfirmationCount is the number of servers that must reject a change before the
	// client stops asking. A rejection is unsigned.
	rejectionConfirmationCount = 3
	maxEpochReportBytes        = 16 << 10
)

// errQuorumRefusal is wrapped by the error for a change after which a server would reach too few voters.
var errQuorumRefusal = errors.New("the mesh refused the change")

// submission is one attempt to have a change certified, through several servers.
type submission struct {
	client *Client
	sender *changeSender
	// paths are those that isCertified looks up.
	paths []string
	// isCertified reports whether the client's newest verified epoch has the change's effect.
	isCertified func(context.Context) (bool, error)
	// hasPriors is set if isCertified proves whether the change is stale.
	hasPriors bool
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

// certifyChange submits change until isCertified confirms it. No server's word is accepted for that.
func (c *Client) certifyChange(ctx context.Context, change changeset.Change, timeout time.Duration, paths []string, isCertified func(context.Context) (bool, error)) error {
	return c.certifyChangeOnLink(ctx, &upload.Link{}, new(atomic.Int64), change, timeout, paths, isCertified)
}

// certifyChangeOnLink is certifyChange beside the uploads on link. timeout starts when the change has been sent.
// It increments totalRetryCount after each attempt without an outcome.
func (c *Client) certifyChangeOnLink(ctx context.Context, link *upload.Link, totalRetryCount *atomic.Int64, change changeset.Change, timeout time.Duration, paths []string, isCertified func(context.Context) (bool, error)) error {
	submitContext, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(timeout, cancel)
	defer timer.Stop()
	body := signing.Encode(change)
	sender := &changeSender{client: c, link: link, body: body, restartTimeout: func() { timer.Reset(timeout) }}
	// Every server that is asked forwards the change, so an early hedge slows the epoch that it waits for.
	// Large changes go to different servers, which shares the work of checking and forwarding them.
	plan := askPlan{
		expectedDuration: c.genesis.Policy.RoundTimeout + time.Duration(len(body))*time.Second/expectedChangeBytesPerSecond,
		isRandom:         sender.isLarge(),
	}
	var rejectionEpoch atomic.Pointer[uint64]
	var rejectionText string
	for retryCount := 0; ; retryCount++ {
		delay := backoff.ComputeDelay(firstRetryDelay, maxRetryDelay, retryCount)
		s := &submission{client: c, sender: sender, paths: paths, isCertified: isCertified, hasPriors: change.Files != nil, rejectionEpoch: &rejectionEpoch}
		outcome, err := askFirst(submitContext, c, plan, s.submitTo)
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
		totalRetryCount.Add(1)
		if wakeup.Sleep(submitContext, delay) != nil {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return fmt.Errorf("%w: the change was not certified within timeout=%v, and may still be; `mirrormesh status` says whether the mesh has a quorum%s", ErrUnavailable, timeout, rejectionText)
		}
	}
}

// submitTo returns a final outcome (nil for success), or an error if another server should be asked.
func (s *submission) submitTo(ctx context.Context, target *server) (outcome, err error) {
	data, err := s.sender.postChange(ctx, target)
	if err != nil {
		status, hasStatus := errors.AsType[*download.StatusError](err)
		if hasStatus && status.Status == http.StatusConflict {
			return s.countRejection(target, fmt.Errorf("%w: %w: %w", ErrUnavailable, errQuorumRefusal, status))
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.failureCount++
		if hasStatus && status.Status == http.StatusServiceUnavailable {
			s.timeoutCount++
		}
		return nil, err
	}
	result, err := signing.Decode[protocol.ChangeResult](data)
	if err != nil {
		return nil, err
	}
	if result.Rejection != nil {
		return s.checkRejection(ctx, target, result.Rejection)
	}
	if len(s.paths) <= protocol.MaxQueryPathCount {
		// This server has the epoch, so one round trip caches its certificate and the proof. The calls below report a failure.
		prefetchContext, cancel := context.WithTimeout(ctx, proofPrefetchTimeout)
		_, _ = s.client.sendQuery(prefetchContext, target, s.client.prepareQuery(protocol.Query{Paths: s.paths, Newest: true}, s.client.checkpoint(), nil))
		cancel()
	}
	if err := s.client.waitForEpoch(ctx, result.Epoch); err != nil {
		return nil, err
	}
	switch isCertified, err := s.isCertified(ctx); {
	case errors.Is(err, ErrConflict), errors.Is(err, errPartlyApplied):
		return err, nil
	case err == nil && !isCertified:
		return nil, fmt.Errorf("%w: epoch=%d does not have the change", ErrVerification, result.Epoch)
	default:
		return nil, err
	}
}

// checkRejection has the results of submitTo. It prefers what the manifest proves to what the server
// said, and ignores a server that is behind, whose verdict is about an old epoch.
func (s *submission) checkRejection(ctx context.Context, target *server, rejection *changeset.Rejection) (outcome, err error) {
	confirmed, err := s.client.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	switch isCertified, err := s.isCertified(ctx); {
	case errors.Is(err, ErrConflict), errors.Is(err, errPartlyApplied):
		return err, nil
	case isCertified || err != nil:
		return nil, err
	case s.hasPriors && rejection.Code == changeset.CodeStale:
		return nil, fmt.Errorf("epoch=%d refutes the server's answer: %w", confirmed.Number, rejection)
	}
	s.rejectionEpoch.CompareAndSwap(nil, &confirmed.Number)
	serverEpoch, err := s.client.fetchServerEpoch(ctx, target)
	if err != nil {
		return nil, err
	}
	if minEpoch := *s.rejectionEpoch.Load(); serverEpoch < minEpoch {
		return nil, fmt.Errorf("the server's epoch=%d is before epoch=%d: %w", serverEpoch, minEpoch, rejection)
	}
	return s.countRejection(target, rejection)
}

// countRejection has the results of submitTo. The outcome is rejection once enough servers have refused the change.
func (s *submission) countRejection(target *server, rejection error) (outcome, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.rejection, s.rejectionCount = rejection, s.rejectionCount+1
	if s.client.servers.isSeed(target.url) {
		s.seedRejectionCount++
	}
	// All the servers of a holder map may be one.
	if s.rejectionCount >= rejectionConfirmationCount && s.seedRejectionCount >= min(independentSeedCount, len(s.client.servers.seeds)) {
		return rejection, nil
	}
	return nil, rejection
}

// fetchServerEpoch returns the unverified number of the newest epoch in the ledger of target.
func (c *Client) fetchServerEpoch(ctx context.Context, target *server) (uint64, error) {
	data, err := c.callServer(ctx, target.url, http.MethodGet, protocol.EpochRoute, nil, maxEpochReportBytes)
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
	isUnsupported := s.hasPriors && s.rejectionCount == 1 && s.failureCount > 0 && !isRetryableRejection(s.rejection)
	return s.rejection != nil && s.timeoutCount == 0 && !isUnsupported, s.rejection
}

// isRetryableRejection reports whether err is a rejection that a new publication of the same operations can avoid.
func isRetryableRejection(err error) bool {
	rejection, isRejection := errors.AsType[*changeset.Rejection](err)
	return isRejection && (rejection.Code == changeset.CodeExpired || rejection.Code == changeset.CodeReceipts || rejection.Code == changeset.CodePrecondition)
}

func explainRejection(rejection error) error {
	if typed, ok := errors.AsType[*changeset.Rejection](rejection); ok && typed.Code == changeset.CodePathConflict {
		return fmt.Errorf("%w: %w", ErrConflict, rejection)
	}
	return fmt.Errorf("the mesh refused the change: %w", rejection)
}
