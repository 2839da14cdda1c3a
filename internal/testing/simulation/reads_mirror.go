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
	// maxRelayWait has the value of the real relays.
	maxRelayWait = 20 * time.Millisecond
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

// cachedPiece is complete when filledBytes equals size. Until then waiters are called at each change.
type cachedPiece struct {
	size, filledBytes int64
	hasFailed         bool
	waiters           []func()
}

func (p *cachedPiece) notifyWaiters() {
	waiters := p.waiters
	p.waiters = nil
	for _, waiter := range waiters {
		waiter()
	}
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
	isHolder := task.ByteCount > 0 && m.holdsObject(task.Object)
	if isHolder {
		response.DiskWait = m.disk.predictWait(key)
	}
	wait, isAdmitted := m.queue.Admit(now, response, attempt.MaxWait)
	header := scheduling.Header{Load: scheduling.Load{Wait: wait, FreeRate: m.queue.FreeRate(now)}, IsRelayed: request.isRelayed}
	header.Suspects = scheduling.ListSuspects(now, m.filler.scheduler)
	if task.ByteCount > 0 && !request.isRelayed {
		header.CopyCount = m.demand.RecordRead(now, scheduling.PieceRead{
			Object: task.Object, PieceIndex: task.PieceIndex, ByteCount: request.size / int64(attempt.PartCount),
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
		m.disk.readPiece(key, func() { m.sendBody(request) })
	case task.ByteCount == 0:
		request.sendHeader(header)
		m.sendBody(request)
	default:
		request.piece = m.openPiece(*task)
		header.IsFetching = request.piece.filledBytes < request.piece.size
		request.sendHeader(header)
		m.sendBody(request)
	}
}

// openPiece returns the cached piece of task, which it fetches if necessary.
func (m *readMirror) openPiece(task scheduling.Task) *cachedPiece {
	key := cacheKey{task.Object, task.PieceIndex}
	if piece, ok := m.cache.Get(key); ok {
		return piece
	}
	piece := &cachedPiece{size: task.ByteCount}
	m.cache.Add(key, piece)
	for m.cacheBytes += piece.size; m.cacheBytes > mirrorCacheBytes; {
		_, evicted, _ := m.cache.RemoveOldest()
		m.cacheBytes -= evicted.size
	}
	fetch := scheduling.Task{Object: task.Object, PieceIndex: task.PieceIndex, ByteCount: task.ByteCount, Waits: true}
	job := m.filler.startJob(fetch, m.world.listHolders(content.Object{ID: task.Object}), func(isComplete bool) {
		if piece.hasFailed = !isComplete; piece.hasFailed && m.cache.Remove(key) {
			m.cacheBytes -= piece.size
		}
		piece.notifyWaiters()
	})
	job.onProgress = func(verifiedBytes int64) {
		piece.filledBytes = max(piece.filledBytes, verifiedBytes)
		piece.notifyWaiters()
	}
	return piece
}

func (m *readMirror) holdsObject(id content.ID) bool {
	return slices.Contains(m.world.listHolders(content.Object{ID: id}), m.Mirror)
}

// offersRelay reports whether the answer to a lookup of object is followed by its bytes.
func (m *readMirror) offersRelay(object content.Object, isFirstRead bool) bool {
	now := m.world.getTime()
	if object.Size > scheduling.PieceSize {
		return false
	}
	isPopular := m.demand.RecordRead(now, scheduling.PieceRead{Object: object.ID, ByteCount: object.Size, Region: m.Region}, m.LinkMbit) > 0
	_, isAdmitted := m.queue.Admit(now, pacing.Response{SizeBytes: object.Size}, maxRelayWait)
	return isAdmitted && (isPopular || isFirstRead || m.cache.Contains(cacheKey{id: object.ID}) || m.holdsObject(object.ID))
}

func (m *readMirror) sendBody(request *readRequest) {
	request.recoveryRate = m.filler.stalls.drawLoss(m.world.readerRandom, request.size)
	request.flow = m.queue.NewFlow(m.world.getTime(), request.describeResponse(), request)
	m.continueBody(request)
}

// continueBody sends the granted bytes that the mirror has, and then waits for its fetch or requests a grant.
func (m *readMirror) continueBody(request *readRequest) {
	w, piece, availableBytes := m.world, request.piece, request.size
	if piece != nil {
		availableBytes = piece.filledBytes - request.attempt.Offset
	}
	grantedBytes := request.size - request.flow.RemainingBytes()
	switch byteCount := min(availableBytes, grantedBytes) - request.sentBytes; {
	case request.isClosedAtMirror || request.sentBytes == request.size:
	case piece != nil && piece.hasFailed:
		request.sendResult(scheduling.Failed)
	case availableBytes <= request.sentBytes:
		piece.waiters = append(piece.waiters, func() { m.continueBody(request) })
	case byteCount == 0:
		m.requestGrant(request)
	default:
		var recoveryTime time.Duration
		if request.recoveryRate > 0 {
			byteCount = min(byteCount, int64(w.segmentBytes))
			recoveryTime = computeLinkTime(byteCount, request.recoveryRate)
		}
		request.sentBytes += byteCount
		w.sentBytes += byteCount
		m.linkBusyUntil = max(m.linkBusyUntil, w.now) + computeLinkTime(byteCount, float64(m.LinkMbit)*bytesPerMegabit)
		departure := max(m.linkBusyUntil, request.computeWindowTime()) - w.now + recoveryTime
		w.runAfter(departure+request.roundTrip/2, func() { request.enterReaderLink(byteCount) })
		if request.sentBytes < request.size {
			backlog := request.job.reader.linkBusyUntil - w.now - readerBufferTime
			w.runOnMachine(m.filler.readerLink, max(backlog, recoveryTime)+computeLinkTime(byteCount, request.job.reader.linkRate)/2, func() { m.continueBody(request) })
		}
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
		flow, _ := m.queue.Grant(w.getTime())
		if flow == nil {
			break
		}
		m.continueBody(flow.Owner)
	}
	if next, ok := m.queue.NextGrantTime(); ok && !m.hasGrantTimer {
		m.hasGrantTimer = true
		w.runOnMachine(m.filler.readerLink, next.Sub(w.getTime()), func() {
			m.hasGrantTimer = false
			m.sendGrants()
		})
	}
}
