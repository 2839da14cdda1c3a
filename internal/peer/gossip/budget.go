package gossip

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// operatorLimiter holds one token bucket per operator index.
type operatorLimiter struct {
	limit rate.Limit
	burst int

	mutex   sync.Mutex
	buckets map[int]*rate.Limiter
}

func newOperatorLimiter(tokensPerInterval int, interval time.Duration) *operatorLimiter {
	limit := rate.Limit(float64(tokensPerInterval) / interval.Seconds())
	return &operatorLimiter{limit: limit, burst: tokensPerInterval, buckets: map[int]*rate.Limiter{}}
}

// spend takes tokenCount tokens, even if that leaves a debt.
func (l *operatorLimiter) spend(operatorIndex, tokenCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.buckets[operatorIndex] == nil {
		l.buckets[operatorIndex] = rate.NewLimiter(l.limit, l.burst)
	}
	l.buckets[operatorIndex].ReserveN(time.Now(), min(tokenCount, l.burst))
}

func (l *operatorLimiter) isExhausted(operatorIndex int, now time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	bucket := l.buckets[operatorIndex]
	return bucket != nil && bucket.TokensAt(now) < 1
}

// findAccount is [membership.Membership.FindAccount], and also counts evidence that is not certified yet.
func (s *Service) findAccount(members *membership.Membership, sender signing.PublicKey) int {
	if index, isMember := members.FindServer(sender); isMember && s.reports.isExcluded(index) {
		return membership.UnknownOperator
	}
	return members.FindAccount(sender)
}

// signatureCostBytes is the size whose transfer counts as much as one signature check.
const signatureCostBytes = 1 << 10

// budgets holds the limits of each operator per attestation interval. The transport bounds
// requests; these bound the work that one request can cause throughout the mesh.
type budgets struct {
	// signedBytes is charged to the signer of each accepted attestation. It admits one
	// attestation per interval from each of 2,400 servers.
	signedBytes *operatorLimiter
	// urgentCount is charged to the signer of each attestation that is forwarded at once.
	urgentCount *operatorLimiter
	// servedBytes is charged to the requester of each exchange.
	servedBytes *operatorLimiter
	// invalidCount is charged to the sender of each attestation that does not verify.
	invalidCount *operatorLimiter
	// lateCount is charged to the sender of each valid one that is not new. It limits only
	// those, because a signer can make honest peers relay outdated attestations.
	lateCount *operatorLimiter
	// lossCount is charged to the signer of each accepted loss.
	lossCount *operatorLimiter
	// invalidReportCount is charged to the sender of each announcement that it does not back.
	invalidReportCount *operatorLimiter
}

func newBudgets(interval time.Duration) budgets {
	return budgets{
		signedBytes:        newOperatorLimiter(4<<20, interval),
		urgentCount:        newOperatorLimiter(16, interval),
		servedBytes:        newOperatorLimiter(4<<20, interval),
		invalidCount:       newOperatorLimiter(256, interval),
		lateCount:          newOperatorLimiter(256, interval),
		lossCount:          newOperatorLimiter(32, interval),
		invalidReportCount: newOperatorLimiter(16, interval),
	}
}
