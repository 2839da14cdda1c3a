// Package schedule decides which server is asked for each lookup and each piece of a file, and when.
//
// It is a pure state machine: time and randomness are inputs, and requests are outputs, so that
// package download and the simulator run the same code. A [Scheduler] has one table of server
// health, one order of candidates, one budget for speculative requests and one admission queue.
//
// Invariants: a request beside one that may still deliver is paid from the budget, and asks only
// for bytes that have not been received. A server that is down gets one probe at a time, and no
// request of a job that can wait. A Scheduler is not safe for concurrent use.
package schedule

import (
	"math/rand/v2"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// PieceSize is the unit in which a file is scheduled and cached. Pieces start at its multiples.
const PieceSize = 1 << 20

const (
	// maxServerCount bounds the health table, which is emptied at that size.
	maxServerCount = 1 << 14
	// minTimerLag is the lateness of a timer from which the process counts as short of CPU time.
	minTimerLag = 20 * time.Millisecond
	maxTimerLag = time.Second
)

// Mirror is a server that may be asked. All fields are hints: false ones cost time.
type Mirror struct {
	ID       signing.PublicKey
	Operator int
	// URL is the public URL, which may end in a path prefix.
	URL string
	// Verified mirrors are asked before the others.
	Verified bool
	// Region and LinkMbit are empty and 0 if they are unknown.
	Region   string
	LinkMbit int
}

// ConvertMirror returns the Mirror that a server has reported.
func ConvertMirror(mirror protocol.Mirror) Mirror {
	return Mirror{ID: mirror.ID, Operator: mirror.Operator, URL: mirror.URL, Verified: mirror.Verified, Region: mirror.Link.Region, LinkMbit: mirror.Link.LinkMbit}
}

// Config configures a [Scheduler].
type Config struct {
	// StallTimeout is how long jobs wait for a server that answers nothing.
	StallTimeout time.Duration
	// BusyTimeout is how long a read that has received no byte waits for overloaded servers.
	BusyTimeout time.Duration
	// HedgeDelay, if not 0, replaces the measured time after which a request is late.
	HedgeDelay time.Duration
	// IsBlocked, if set, names the servers that are never asked.
	IsBlocked func(signing.PublicKey) bool
	// Random breaks ties between servers.
	Random *rand.Rand
}

// Statistics holds a scheduler's totals.
type Statistics struct {
	// VerifiedBytes were delivered to jobs.
	VerifiedBytes int64
	// WastedBytes were received and not used.
	WastedBytes int64
	// HedgeCount is the number of requests started beside a late one.
	HedgeCount int64
	// FailureCount is the number of requests that failed or were refused.
	FailureCount int64
	// AnswerCount is the number of requests that a running server has answered, with a result or a refusal.
	AnswerCount int64
	// SearchCount is the number of jobs that started or joined a search of all servers.
	SearchCount int64
}

// Scheduler holds what one reader knows about servers and about its own link.
type Scheduler struct {
	config     Config
	servers    map[string]*server
	isSeed     map[string]bool
	distances  distanceTable
	link       link
	budget     budget
	queue      queue
	bulk       bulkWindow
	congestion congestion
	outage     outage
	searches   searchTable
	spreads    spreadTable
	suspects   suspectTable
	statistics Statistics
	// initialWindowBytes is the TCP window of the last new connection.
	initialWindowBytes int64
	// starvedUntil is the time before which no request counts as late, because this process is.
	starvedUntil time.Time
	// fallbackProbedAt is the time of the last probe of a fallback.
	fallbackProbedAt time.Time
	// overloadedAt is when a job last found all its servers busy.
	overloadedAt time.Time
}

// New returns a scheduler that knows no server.
func New(config Config) *Scheduler {
	return &Scheduler{
		config: config, servers: map[string]*server{}, initialWindowBytes: smallestWindowBytes,
		link: link{capacity: assumedLinkCapacity}, budget: budget{balance: initialBudgetBytes},
	}
}

// Statistics returns the totals since [New].
func (s *Scheduler) Statistics() Statistics { return s.statistics }

// IsDown reports whether the server at url has failed, and has not responded since.
func (s *Scheduler) IsDown(url string) bool {
	known := s.servers[url]
	return known != nil && known.isDown()
}

func (s *Scheduler) isBlocked(mirror *Mirror) bool {
	return s.config.IsBlocked != nil && s.config.IsBlocked(mirror.ID)
}

// SetSeeds names the servers that the user supplied. A lookup asks all of them before it fails.
func (s *Scheduler) SetSeeds(seeds []Mirror) {
	s.isSeed = make(map[string]bool, len(seeds))
	for _, seed := range seeds {
		s.isSeed[seed.URL] = true
	}
}

// ReplaceMirror sets the region and link of a known server to those of mirror, even if they are empty,
// so that a false hint does not outlast the next true holder map.
func (s *Scheduler) ReplaceMirror(mirror Mirror) {
	known := s.servers[mirror.URL]
	if known == nil {
		return
	}
	known.linkRate = float64(mirror.LinkMbit) * bytesPerMegabit
	if mirror.Region != known.region.name {
		s.distances.moveServer(known, mirror.Region)
	}
}

// UpdateMirror takes the region and link of a server, as far as mirror states them.
func (s *Scheduler) UpdateMirror(mirror Mirror) { s.findServer(&mirror) }

// findServer returns the table's entry for mirror, with the region and link that mirror states.
func (s *Scheduler) findServer(mirror *Mirror) *server {
	known := s.servers[mirror.URL]
	if known == nil {
		if len(s.servers) >= maxServerCount {
			clear(s.servers)
		}
		known = &server{url: mirror.URL, urlHash: hashURL(mirror.URL), region: s.distances.findRegion(mirror.Region)}
		s.servers[mirror.URL] = known
	}
	if mirror.Region != "" && mirror.Region != known.region.name {
		s.distances.moveServer(known, mirror.Region)
	}
	if mirror.LinkMbit > 0 {
		known.linkRate = float64(mirror.LinkMbit) * bytesPerMegabit
	}
	return known
}

// RecordTimer takes the time at which a timer that has just woken its caller was due. In a process
// that is short of CPU time every server seems late, and each further request makes that worse.
func (s *Scheduler) RecordTimer(now, dueAt time.Time) {
	if lag := now.Sub(dueAt); lag >= minTimerLag {
		s.starvedUntil = maxTime(s.starvedUntil, now.Add(min(lag, maxTimerLag)))
	}
}

func minTime(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

func maxTime(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

// computeTransferTime returns the time that byteCount takes at rate, in bytes a second, up to an hour.
func computeTransferTime(byteCount int64, rate float64) time.Duration {
	return time.Duration(min(float64(byteCount)/max(rate, 1), time.Hour.Seconds()) * float64(time.Second))
}
