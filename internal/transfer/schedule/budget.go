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
	// A job may overdraw the budget by what the reader's link carries in creditLinkTime, once it has run for fullCreditAge.
	creditLinkTime = 100 * time.Millisecond
	fullCreditAge  = 300 * time.Millisecond
)

// budget bounds the bytes that servers send in vain. The balance is negative after requests have
// used credit, or wasted more than was reserved for them.
type budget struct {
	balance   int64
	updatedAt time.Time
}

func (b *budget) add(byteCount int64) { b.balance = min(b.balance+byteCount, maxBudgetBytes) }

func (b *budget) recordJob(byteCount int64) {
	b.add(byteCount/budgetDivisor + requestBytes/requestsPerHedge)
}

// computeCredit returns how far job may overdraw the budget. It grows with the job's age, so a budget
// that cannot pay for every late job pays for the latest. A link that may be slow, or is congested, gives none.
func computeCredit(now time.Time, job *Job) int64 {
	own := &job.scheduler.link
	if !own.isMeasured || isCongested(own) {
		return 0
	}
	return int64(min(own.capacity*creditLinkTime.Seconds(), maxBudgetBytes) * (1 - computeFreshness(now.Sub(job.admittedAt), fullCreditAge)))
}

// tryReserve takes byteCount if the balance and creditBytes cover it. A large request, which gains less for each
// byte, must leave enough for a small one.
func (b *budget) tryReserve(now time.Time, byteCount, creditBytes int64) bool {
	if !b.updatedAt.IsZero() && b.balance < initialBudgetBytes {
		b.balance = min(b.balance+int64(now.Sub(b.updatedAt).Seconds()*budgetBytesPerSecond), initialBudgetBytes)
	}
	b.updatedAt = now
	available := b.balance + creditBytes
	if byteCount > maxSmallRequestBytes {
		available -= maxSmallRequestBytes
	}
	if available < byteCount {
		return false
	}
	b.balance -= byteCount
	return true
}
