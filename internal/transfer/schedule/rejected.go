package schedule

// These switches are off because each gained at most 2% of the simulated p99, or cost bytes. Turn one on to repeat
// its row in journal/hedging-on-stalling-machines.md.
const (
	// hedgesPauses treats a pause inside a body like a missing body.
	hedgesPauses = false
	// hedgesLongWaits compares a response with other servers after 50 ms of any reported wait.
	hedgesLongWaits = false
	// discountsUnsentHedges charges nothing for a hedge that was cancelled before it was sent.
	discountsUnsentHedges = false
	// correctsYoungRates spreads a piece by its rate since its first read.
	correctsYoungRates = false
)
