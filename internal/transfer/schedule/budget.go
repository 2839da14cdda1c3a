package schedule

import "time"

const (
	// requestBytes is the cost of a request apart from its body, and the assumed size of a lookup's answer.
	requestBytes = 16 << 10
	// maxBytesInTransit is what a server is assumed to send before a cancellation reaches it.
	maxBytesInTransit = 512 << 10
	// initialBudgetBytes lets a new reader hedge one piece and one small request at a time.
	initialBudgetBytes   = maxBytesInTransit + requestBytes + maxSmallRequestBytes
	maxSmallRequestBytes = maxBytesInTransit/2 + requestBytes
	maxBudgetBytes       = 8 << 20
	// A job earns one byte for each budgetDivisor bytes that it asks for, and one request for each requestsPerHedge jobs.
	budgetDivisor    = 32
	requestsPerHedge = 10
	// budgetBytesPerSecond lets a reader without new jobs leave a server that trickles.
	budgetBytesPerSecond = 4 << 10
)

// budget bounds the bytes that servers send in vain. The balance is negative after requests have
// wasted more than was reserved for them.
type budget struct {
	balance   int64
	updatedAt time.Time
}

func (b *budget) add(byteCount int64) { b.balance = min(b.balance+byteCount, maxBudgetBytes) }

func (b *budget) recordJob(byteCount int64) {
	b.add(byteCount/budgetDivisor + requestBytes/requestsPerHedge)
}

// tryReserve takes byteCount if the balance covers it. A large request, which gains less for each
// byte, must leave enough for a small one.
func (b *budget) tryReserve(now time.Time, byteCount int64) bool {
	if !b.updatedAt.IsZero() && b.balance < initialBudgetBytes {
		b.balance = min(b.balance+int64(now.Sub(b.updatedAt).Seconds()*budgetBytesPerSecond), initialBudgetBytes)
	}
	b.updatedAt = now
	available := b.balance
	if byteCount > maxSmallRequestBytes {
		available -= maxSmallRequestBytes
	}
	if available < byteCount {
		return false
	}
	b.balance -= byteCount
	return true
}
