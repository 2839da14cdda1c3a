package gossip

import (
	"sync"
	"time"

	"golang.org/x/time/rate"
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

// The bytes that are charged for a signature check, and for announcing and syncing a loss.
const (
	signatureCostBytes = 1 << 10
	lossCostBytes      = 64 << 10
)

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
	// wastedCount is charged to the sender of each signature that is invalid or is not new.
	wastedCount *operatorLimiter
	// invalidReportCount is charged to the sender of each announcement that it does not back.
	invalidReportCount *operatorLimiter
}

func newBudgets(interval time.Duration) budgets {
	return budgets{
		signedBytes:        newOperatorLimiter(4<<20, interval),
		urgentCount:        newOperatorLimiter(32, interval),
		servedBytes:        newOperatorLimiter(4<<20, interval),
		wastedCount:        newOperatorLimiter(256, interval),
		invalidReportCount: newOperatorLimiter(16, interval),
	}
}
