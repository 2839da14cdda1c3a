package simulation

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/pacing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	scheduling "github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

// These have the values of packages download and session, which reader stands in for.
const (
	readParallelism  = 32
	readStallTimeout = 10 * time.Second
	readBusyTimeout  = 3 * time.Second
	lookupBytes      = 4 << 10
	maxOpeningCount  = 2
	openingTimeout   = 1500 * time.Millisecond
)

// The TCP window of a connection starts at initialSegmentCount full segments, as measured, and grows with its responses up to maxWindowBytes.
const (
	initialSegmentCount = 8
	maxWindowBytes      = 2 << 20
)

// readerLink may be shared by the readers of one machine.
type readerLink struct {
	linkRate      float64
	linkBusyUntil time.Duration
	stalls        machineStalls
	linkImpairment
}

// reader runs one scheduler behind one link.
type reader struct {
	world     *readWorld
	scheduler *scheduling.Scheduler
	region    int
	*readerLink
	// idleWindows holds the TCP windows of the idle connections, in ascending order.
	idleWindows map[*readMirror][]int64
	// lookupCount sets the share of the shard hints that it has. It has yet to contact uncontactedCaches, and is contacting openingCount.
	lookupCount, openingCount int
	uncontactedCaches         []scheduling.Mirror
}

func (w *readWorld) newReader(region, linkMbit int) *reader {
	return w.newReaderWithBusyTimeout(region, linkMbit, readBusyTimeout)
}

func (w *readWorld) newReaderWithBusyTimeout(region, linkMbit int, busyTimeout time.Duration) *reader {
	return &reader{
		world: w, region: region, readerLink: &readerLink{linkRate: float64(linkMbit) * bytesPerMegabit}, idleWindows: map[*readMirror][]int64{},
		scheduler: scheduling.New(scheduling.Config{StallTimeout: readStallTimeout, BusyTimeout: busyTimeout, Random: w.readerRandom}),
	}
}

// readFile looks object up at one of lookupMirrors, unless that is empty, reads it, and adds a record.
func (r *reader) readFile(object content.Object, lookupMirrors []scheduling.Mirror, isOneShot bool) {
	w := r.world
	record := readRecord{startedAt: w.now, size: object.Size, region: r.region, isOneShot: isOneShot}
	var traces []scheduling.RequestTrace
	task := scheduling.Task{Waits: true, MaySplit: true}
	if w.onRead != nil {
		task.Trace = func(trace scheduling.RequestTrace) { traces = append(traces, trace) }
	}
	finish := func(isComplete bool) {
		record.latency, record.isFailed = w.now-record.startedAt, !isComplete
		w.records = append(w.records, record)
		if w.onRead != nil {
			w.onRead(record, object, traces)
		}
	}
	if len(lookupMirrors) == 0 {
		r.readPieces(task, object, finish)
		return
	}
	lookupTask := task
	var likelyHolders []scheduling.Mirror
	if r.lookupCount++; w.readerRandom.Float64() > math.Exp(-float64(r.lookupCount)/float64(w.hintTableCount)) {
		likelyHolders = w.listHolders(object)
	}
	if relay := r.scheduler.FindRelay(w.getTime(), object.ID, likelyHolders); relay != nil && !isOneShot {
		lookupTask.PreferredURL, lookupMirrors = relay.URL, append([]scheduling.Mirror{*relay}, lookupMirrors...)
		contactNextCache(r)
	}
	lookupTask.MayRelay = true
	var lookup *readJob
	lookup = r.startJob(lookupTask, lookupMirrors, func(isComplete bool) {
		if !isComplete {
			finish(false)
			return
		}
		if source := lookup.source; isOneShot {
			r.scheduler.SetCaches(w.caches)
			r.scheduler.AssumeDistances(source.Region, source.filler.measureDistances())
			r.scheduler.SetCopyCount(w.getTime(), object.ID, source.demand.RecordLookup(w.getTime(), object, source.Region, source.LinkMbit))
		} else if count := source.demand.RecordRead(w.getTime(), scheduling.NewLookupRead(object, source.Region), source.LinkMbit); count > 0 {
			r.scheduler.SetCopyCount(w.getTime(), object.ID, count)
		}
		if lookup.source.offersRelay(object, isOneShot) {
			task.PreferredURL = lookup.source.URL
		}
		r.readPieces(task, object, finish)
	})
}

// contactNextCache opens a connection to one further cache of the region of r, as package session does.
func contactNextCache(r *reader) {
	if len(r.uncontactedCaches) == 0 || r.openingCount == maxOpeningCount {
		return
	}
	target := r.uncontactedCaches[:1]
	r.uncontactedCaches = r.uncontactedCaches[1:]
	r.openingCount++
	job := r.startJob(scheduling.Task{ServiceTime: time.Millisecond}, target, func(bool) { r.openingCount-- })
	r.world.runAfter(openingTimeout, func() {
		if !job.isClosed {
			job.close()
			r.openingCount--
		}
	})
}

// readPieces keeps a window of readParallelism pieces, whose jobs are copies of task.
func (r *reader) readPieces(task scheduling.Task, object content.Object, finish func(isComplete bool)) {
	task.Object, task.Read = object.ID, &scheduling.Read{ByteCount: object.Size}
	holders := r.world.listHolders(object)
	if relay := r.world.byURL[task.PreferredURL]; relay != nil {
		holders = append([]scheduling.Mirror{relay.Mirror}, holders...)
	}
	pieceCount := int((object.Size-1)/scheduling.PieceSize + 1)
	var jobs []*readJob
	writtenCount := 0
	var advance func(isComplete bool)
	advance = func(isComplete bool) {
		for writtenCount < len(jobs) && jobs[writtenCount].isClosed {
			writtenCount++
		}
		if !isComplete || writtenCount == pieceCount {
			for _, job := range jobs {
				job.close()
			}
			finish(isComplete)
			return
		}
		for len(jobs) < min(pieceCount, writtenCount+readParallelism) {
			task.PieceIndex = int64(len(jobs))
			task.ByteCount = min(scheduling.PieceSize, object.Size-task.PieceIndex*scheduling.PieceSize)
			jobs = append(jobs, r.startJob(task, holders, advance))
		}
	}
	advance(true)
}

// readJob drives one job of the scheduler.
type readJob struct {
	reader   *reader
	task     scheduling.Task
	job      *scheduling.Job
	requests []*readRequest
	// source has sent the last complete response.
	source *readMirror
	onDone func(isComplete bool)
	// onProgress, if set, takes the end of each response's verified bytes.
	onProgress        func(verifiedBytes int64)
	isWoken, isClosed bool
	timerAt           time.Duration
}

func (r *reader) startJob(task scheduling.Task, mirrors []scheduling.Mirror, onDone func(isComplete bool)) *readJob {
	j := &readJob{reader: r, task: task, onDone: onDone}
	task.Wake = func() {
		if !j.isWoken {
			j.isWoken = true
			r.world.runOnMachine(r.readerLink, 0, j.poll)
		}
	}
	j.job = r.scheduler.StartJob(r.world.getTime(), task, mirrors)
	task.Wake()
	return j
}

func (j *readJob) poll() {
	j.isWoken = false
	if j.isClosed {
		return
	}
	w := j.reader.world
	step := j.job.Poll(w.getTime())
	for _, probe := range step.Probes {
		j.reader.sendProbe(probe)
	}
	if step.State == scheduling.Complete || step.State == scheduling.Exhausted {
		j.close()
		j.onDone(step.State == scheduling.Complete)
		return
	}
	for _, request := range j.requests {
		if slices.Contains(step.Cancel, request.attempt) {
			request.close()
		}
	}
	for _, attempt := range step.Start {
		j.sendRequest(attempt)
	}
	if dueAt := w.now + max(step.WakeAt.Sub(w.getTime()), time.Microsecond); j.timerAt <= w.now || dueAt < j.timerAt {
		j.timerAt = dueAt
		w.runOnMachine(j.reader.readerLink, dueAt-w.now, func() {
			j.reader.scheduler.RecordTimer(w.getTime(), w.getTime().Add(dueAt-w.now))
			j.poll()
		})
	}
}

func (j *readJob) close() {
	if !j.isClosed {
		j.isClosed = true
		j.job.Close(j.reader.world.getTime())
		for _, request := range j.requests {
			request.close()
		}
	}
}

func (r *reader) measureDistances() []protocol.Distance {
	for _, probe := range r.scheduler.ListRegionProbes(r.world.getTime(), r.world.caches) {
		r.sendProbe(probe)
	}
	return r.scheduler.Distances()
}

func (r *reader) sendProbe(probe scheduling.Probe) {
	target := r.world.byURL[probe.URL]
	delay, result := 2*testnet.GetRoundTrip(r.region, target.filler.region), scheduling.Result{}
	switch target.fault {
	case pausedMirror:
		delay, result = probe.Timeout, scheduling.Result{Outcome: scheduling.TimedOut, Err: errSimulated}
	case killedMirror:
		result = scheduling.Result{Outcome: scheduling.Failed, Err: errSimulated}
	default:
	}
	r.world.runAfter(delay, func() {
		if result.Err == nil && len(r.idleWindows[target]) == 0 {
			r.idleWindows[target] = []int64{int64(initialSegmentCount * r.world.segmentBytes)}
		}
		probe.Finish(r.world.getTime(), result)
	})
}

// readRequest is one attempt on its connection.
type readRequest struct {
	job     *readJob
	attempt *scheduling.Attempt
	mirror  *readMirror
	flow    *pacing.Flow[*readRequest]
	// piece is set if the mirror answers from its cache.
	piece                                       *cachedPiece
	roundTrip, retryAfter, firstGrantAt         time.Duration
	size, sentBytes, receivedBytes, windowBytes int64
	// recoveryRate is 0 unless a loss limits the connection.
	recoveryRate float64
	// isRelayed means that the response follows the answer to a lookup. It starts half a round trip later than a real one.
	isRelayed, isClosed, isClosedAtMirror bool
}

func (j *readJob) sendRequest(attempt *scheduling.Attempt) {
	r, w := j.reader, j.reader.world
	request := &readRequest{job: j, attempt: attempt, mirror: w.byURL[attempt.Mirror.URL], size: cmp.Or(j.task.ByteCount-attempt.Offset, lookupBytes)}
	request.roundTrip = testnet.GetRoundTrip(r.region, request.mirror.filler.region) + r.computeAddedDelay(w.now)
	j.requests = append(j.requests, request)
	request.isRelayed = j.task.ByteCount > 0 && len(j.requests) == 1 && attempt.Mirror.URL == j.task.PreferredURL
	send := func() {
		delay := request.roundTrip / 2
		if request.isRelayed {
			delay = 0
		}
		w.runOnMachine(request.mirror.filler.readerLink, delay, func() { request.mirror.receiveRequest(request) })
	}
	request.windowBytes = int64(initialSegmentCount * w.segmentBytes)
	if idle := r.idleWindows[request.mirror]; len(idle) > 0 {
		request.windowBytes, r.idleWindows[request.mirror] = idle[len(idle)-1], idle[:len(idle)-1]
		send()
	} else if request.mirror.fault == killedMirror {
		send()
	} else {
		acceptedAt := request.mirror.filler.stalls.findRunTime(w.now + request.roundTrip/2)
		w.runOnMachine(r.readerLink, acceptedAt-w.now+request.roundTrip/2, func() {
			if attempt.RecordConnection(w.getTime(), w.segmentBytes) {
				send()
			}
		})
	}
	request.watchStall(0)
}

// computeWindowTime returns when slow start lets the granted bytes leave.
func (q *readRequest) computeWindowTime() time.Duration {
	q.firstGrantAt = cmp.Or(q.firstGrantAt, q.mirror.world.now)
	// A window leaves in a third of its round trip.
	roundCount, fraction := math.Modf(math.Log2(1 + float64(q.sentBytes)/float64(q.windowBytes*int64(q.attempt.PartCount))))
	return q.firstGrantAt + time.Duration(float64(q.roundTrip)*(roundCount+fraction/3))
}

// watchStall checks every second, since a pending event keeps the whole read in memory.
func (q *readRequest) watchStall(idleTime time.Duration) {
	receivedBytes := q.receivedBytes
	q.job.reader.world.runAfter(time.Second, func() {
		switch {
		case q.isClosed:
		case q.receivedBytes > receivedBytes:
			q.watchStall(0)
		case idleTime+time.Second < readStallTimeout:
			q.watchStall(idleTime + time.Second)
		default:
			q.finish(scheduling.TimedOut)
		}
	})
}

func (q *readRequest) close() {
	if !q.isClosed {
		q.isClosed = true
		q.job.reader.world.runAfter(q.roundTrip/2, func() {
			q.isClosedAtMirror = true
			if q.flow != nil {
				q.mirror.queue.Cancel(q.flow)
			}
		})
	}
}

// sendToReader runs action when a small message from the mirror has passed the reader's link.
func (q *readRequest) sendToReader(action func()) {
	r := q.job.reader
	var arrive func()
	arrive = func() {
		if !retransmitIfDropped(q, arrive) {
			r.world.runOnMachine(r.readerLink, max(r.linkBusyUntil-r.world.now, 0), action)
		}
	}
	r.world.runAfter(q.roundTrip/2, arrive)
}

func (q *readRequest) sendHeader(header scheduling.Header) {
	q.sendToReader(func() { q.attempt.RecordHeader(q.job.reader.world.getTime(), header) })
}

func (q *readRequest) sendResult(outcome scheduling.Outcome) {
	q.sendToReader(func() { q.finish(outcome) })
}

func (q *readRequest) enterReaderLink(byteCount int64) {
	r, w := q.job.reader, q.job.reader.world
	if packetBytes := int64(r.linkRate / 100); byteCount > packetBytes {
		defer q.enterReaderLink(byteCount - packetBytes)
		byteCount = packetBytes
	}
	if retransmitIfDropped(q, func() { q.enterReaderLink(byteCount) }) {
		return
	}
	r.linkBusyUntil = r.stalls.findRunTime(max(r.linkBusyUntil, w.now)) + computeLinkTime(byteCount, r.linkRate)
	w.runAfter(r.linkBusyUntil-w.now, func() {
		q.receivedBytes += byteCount
		q.attempt.RecordBytes(w.getTime(), byteCount, min(q.receivedBytes, q.job.task.ByteCount))
		if q.job.onProgress != nil {
			q.job.onProgress(q.attempt.Offset + q.receivedBytes)
		}
		if q.receivedBytes == q.size {
			q.finish(scheduling.Delivered)
		}
	})
}

func (q *readRequest) finish(outcome scheduling.Outcome) {
	if q.isClosed {
		return
	}
	q.isClosed, q.isClosedAtMirror = true, true
	result := scheduling.Result{Outcome: outcome, RetryAfter: q.retryAfter, Err: errSimulated}
	if outcome == scheduling.Delivered {
		result.Err, q.job.source = nil, q.mirror
	}
	if outcome == scheduling.Delivered || outcome == scheduling.Busy {
		idle := q.job.reader.idleWindows
		byteCount := q.receivedBytes / int64(q.attempt.PartCount)
		for range q.attempt.PartCount {
			idle[q.mirror] = append(idle[q.mirror], max(q.windowBytes, min(q.windowBytes+byteCount, 2*byteCount, maxWindowBytes)))
		}
		slices.Sort(idle[q.mirror])
	}
	q.attempt.Finish(q.job.reader.world.getTime(), result)
}

func (q *readRequest) describeResponse() pacing.Response {
	return pacing.Response{Class: pacing.Verifying, SizeBytes: q.size, ReadBytes: q.attempt.ReadBytes}
}
