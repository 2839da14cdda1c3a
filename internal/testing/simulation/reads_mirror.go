package simulation

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/pacing"
	scheduling "github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

const (
	mirrorCacheBytes = 256 << 20
	bytesPerMegabit  = 125_000
	// payloadShare is the part of a link that the server's pacing uses.
	payloadShare = 0.92
	// readerBufferTime is how long bytes may wait before a reader's link until their sender slows down.
	readerBufferTime = 50 * time.Millisecond
)

var errSimulated = errors.New("simulated failure")

type mirrorFault int

const (
	noMirrorFault mirrorFault = iota
	pausedMirror
	killedMirror
	lyingMirror
	// stallingMirror sends the header of each response, and no body.
	stallingMirror
)

// readMirror is one server of a readWorld.
type readMirror struct {
	scheduling.Mirror
	world  *readWorld
	fault  mirrorFault
	demand scheduling.Demand
	// filler fetches pieces for the cache.
	filler     *reader
	cache      *simplelru.LRU[cacheKey, *cachedPiece]
	cacheBytes int64

	disk          mirrorDisk
	queue         pacing.Queue[*readRequest]
	hasGrantTimer bool
	linkBusyUntil time.Duration
}

type cacheKey struct {
	id         content.ID
	pieceIndex int64
}

// cachedPiece is complete when waiters is nil.
type cachedPiece struct {
	size    int64
	waiters []func(isFilled bool)
}

func (w *readWorld) newMirror(description scheduling.Mirror, region int) *readMirror {
	m := &readMirror{Mirror: description, world: w, filler: w.newReader(region, description.LinkMbit)}
	m.disk = mirrorDisk{world: w, readyAt: map[cacheKey]time.Duration{}}
	m.cache = must(simplelru.NewLRU[cacheKey, *cachedPiece](math.MaxInt, nil))
	m.queue.SetRate(int64(float64(m.LinkMbit) * bytesPerMegabit * payloadShare))
	return m
}

// receiveRequest is called when request arrives.
func (m *readMirror) receiveRequest(request *readRequest) {
	now, attempt, task := m.world.getTime(), request.attempt, &request.job.task
	switch m.fault {
	default:
	case pausedMirror:
		return
	case killedMirror:
		request.sendResult(scheduling.Failed)
		return
	}
	key, response := cacheKey{task.Object, task.PieceIndex}, request.describeResponse()
	isHolder := task.ByteCount > 0 && slices.Contains(m.world.listHolders(content.Object{ID: task.Object}), m.Mirror)
	if isHolder {
		response.DiskWait = m.disk.predictWait(key)
	}
	wait, isAdmitted := m.queue.Admit(now, response, attempt.MaxWait)
	header := scheduling.Header{Load: scheduling.Load{Wait: wait, FreeRate: m.queue.FreeRate(now)}}
	if task.ByteCount > 0 {
		header.CopyCount = m.demand.RecordRead(now, scheduling.PieceRead{
			Object: task.Object, PieceIndex: task.PieceIndex, ByteCount: request.size,
			Region: attempt.Region, IsRemote: attempt.Region != m.Region, CopyCount: attempt.CopyCount, IsRefused: !isAdmitted,
		}, m.LinkMbit)
	}
	switch {
	case !isAdmitted:
		request.sendHeader(header)
		request.retryAfter = max(wait-pacing.MaxWait, time.Second)
		request.sendResult(scheduling.Busy)
	case m.fault == stallingMirror && task.ByteCount > 0:
		request.sendHeader(header)
	case m.fault == lyingMirror && task.ByteCount > 0:
		request.sendHeader(header)
		request.sendResult(scheduling.Invalid)
	case isHolder:
		request.sendHeader(header)
		m.disk.readPiece(key, func() { m.sendBody(request, nil) })
	case task.ByteCount == 0:
		request.sendHeader(header)
		m.sendBody(request, nil)
	default:
		piece := m.findIncompletePiece(request)
		header.IsFetching = piece != nil
		request.sendHeader(header)
		m.sendBody(request, piece)
	}
}

// findIncompletePiece returns nil if the cache has the bytes of request, and otherwise fetches them.
func (m *readMirror) findIncompletePiece(request *readRequest) *cachedPiece {
	task := request.job.task
	holders := m.world.listHolders(content.Object{ID: task.Object})
	key := cacheKey{task.Object, task.PieceIndex}
	piece, ok := m.cache.Get(key)
	if ok && piece.waiters == nil {
		return nil
	}
	if !ok {
		piece = &cachedPiece{size: task.ByteCount}
		m.cache.Add(key, piece)
		for m.cacheBytes += piece.size; m.cacheBytes > mirrorCacheBytes; {
			_, evicted, _ := m.cache.RemoveOldest()
			m.cacheBytes -= evicted.size
		}
		task.Read = nil
		m.filler.startJob(task, holders, func(isComplete bool) {
			if !isComplete && m.cache.Remove(key) {
				m.cacheBytes -= piece.size
			}
			for _, waiter := range piece.waiters {
				waiter(isComplete)
			}
			piece.waiters = nil
		})
	}
	return piece
}

func (m *readMirror) sendBody(request *readRequest, incomplete *cachedPiece) {
	start := func(isFilled bool) {
		if !isFilled {
			request.sendResult(scheduling.Failed)
			return
		}
		request.flow = m.queue.NewFlow(m.world.getTime(), request.describeResponse(), request)
		m.requestGrant(request)
	}
	if incomplete == nil {
		start(true)
	} else {
		incomplete.waiters = append(incomplete.waiters, start)
	}
}

func (m *readMirror) requestGrant(request *readRequest) {
	if !request.isClosedAtMirror && m.fault != pausedMirror && m.fault != killedMirror {
		m.queue.Request(m.world.getTime(), request.flow)
		m.sendGrants()
	}
}

func (m *readMirror) sendGrants() {
	w := m.world
	for !m.hasGrantTimer {
		flow, byteCount := m.queue.Grant(w.getTime())
		if flow == nil {
			break
		}
		request := flow.Owner
		w.sentBytes += byteCount
		m.linkBusyUntil = max(m.linkBusyUntil, w.now) + computeLinkTime(byteCount, float64(m.LinkMbit)*bytesPerMegabit)
		w.runAfter(max(m.linkBusyUntil, request.computeWindowTime())-w.now+request.roundTrip/2, func() { request.enterReaderLink(byteCount) })
		if flow.RemainingBytes() > 0 {
			backlog := request.job.reader.linkBusyUntil - w.now - readerBufferTime
			w.runAfter(max(backlog, 0)+computeLinkTime(byteCount, request.job.reader.linkRate)/2, func() { m.requestGrant(request) })
		}
	}
	if next, ok := m.queue.NextGrantTime(); ok && !m.hasGrantTimer {
		m.hasGrantTimer = true
		w.runAfter(next.Sub(w.getTime()), func() {
			m.hasGrantTimer = false
			m.sendGrants()
		})
	}
}
