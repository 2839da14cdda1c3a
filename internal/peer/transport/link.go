package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// writeTimeoutFactor sets the timeout of one fragment's write, in multiples of PingTimeout.
const writeTimeoutFactor = 3

var (
	errSilent = errors.New("the peer did not answer a ping")
	errIdle   = errors.New("closed while idle")
)

var writeBuffers = sync.Pool{New: func() any { return new([2*fragmentBytes + 256]byte) }}

// link is one TLS connection. Its reader runs for its lifetime; its writer only while
// messages are queued.
type link struct {
	transport  *Transport
	peer       signing.PublicKey
	connection *tls.Conn
	outbound   bool
	openedAt   time.Time
	account    *account // Lists this link; nil for a peer outside the membership.
	ctx        context.Context
	cancel     context.CancelCauseFunc

	mutex        sync.Mutex
	lanes        [laneCount][]*message
	laneBytes    [laneCount]int
	isWriting    bool
	isRetired    bool
	calls        map[uint32]*message
	nextID       uint32
	handlerCount int
	lastActivity time.Time
	lastReceive  time.Time
	idleTimer    *time.Timer
	probeTimer   *time.Timer
	probe        probeState
	roundTrips   roundTrips
}

// probeState tracks whether the peer has sent anything since a message that expects traffic.
type probeState uint8

const (
	probeInactive probeState = iota
	probeWaiting
	probePinged
)

func newLink(t *Transport, peer signing.PublicKey, connection *tls.Conn, outbound bool) *link {
	now := time.Now()
	l := &link{
		transport: t, peer: peer, connection: connection, outbound: outbound,
		openedAt: now, lastActivity: now, lastReceive: now, calls: map[uint32]*message{},
	}
	l.ctx, l.cancel = context.WithCancelCause(t.ctx)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.idleTimer = time.AfterFunc(t.config.IdleTimeout, l.checkIdle)
	l.probeTimer = time.AfterFunc(t.config.IdleTimeout, l.checkProbe)
	l.probeTimer.Stop()
	return l
}

// run reads until the link fails or is canceled, then fails its calls.
func (l *link) run() {
	// Closing the TLS layer would write an alert, which blocks if the peer is paused.
	context.AfterFunc(l.ctx, func() { _ = l.connection.NetConn().Close() })
	l.measureRoundTrip() // It gives the baseline, before any load.
	l.cancel(l.readFrames(l.connection))
	err := l.describeFailure()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.idleTimer.Stop()
	l.probeTimer.Stop()
	for _, request := range l.calls {
		request.complete(nil, err)
	}
	for lane := range l.lanes {
		for len(l.lanes[lane]) > 0 {
			l.dequeue(lane)
		}
	}
}

// describeFailure does not wrap the cause: a context error would suggest the caller's own.
func (l *link) describeFailure() error {
	return fmt.Errorf("%w: link closed: %s", ErrUnreachable, context.Cause(l.ctx).Error())
}

func (l *link) isDialedByLowerKey() bool {
	return l.outbound == (bytes.Compare(l.transport.self[:], l.peer[:]) < 0)
}

func (l *link) getLastActivity() time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.lastActivity
}

// enqueue queues m. After an error, m.release is the caller's to call.
func (l *link) enqueue(m *message) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.enqueueLocked(m)
}

// enqueueAndWrite is enqueue for a goroutine that has nothing else to do. If no writer runs,
// it becomes the writer, which saves waking another thread.
func (l *link) enqueueAndWrite(m *message) error {
	l.mutex.Lock()
	wasWriting := l.isWriting
	l.isWriting = true
	err := l.enqueueLocked(m)
	l.mutex.Unlock()
	if !wasWriting {
		l.writeFrames()
	}
	return err
}

func (l *link) enqueueLocked(m *message) error {
	lane := m.chooseLane()
	if l.ctx.Err() != nil {
		return l.describeFailure()
	}
	if l.laneBytes[lane]+m.countQueuedBytes() > maxLaneBytes {
		return ErrOverloaded
	}
	if m.kind == kindRequest {
		l.nextID++
		m.id, l.calls[l.nextID] = l.nextID, m
		m.link.Store(l)
	}
	l.lanes[lane] = append(l.lanes[lane], m)
	l.laneBytes[lane] += m.countQueuedBytes()
	l.lastActivity = time.Now()
	if l.probe == probeInactive && l.needsProbe(m) {
		l.probe = probeWaiting
		l.probeTimer.Reset(l.transport.config.PingTimeout / 5)
	}
	if !l.isWriting {
		l.isWriting = l.transport.spawn(l.writeFrames)
	}
	return nil
}

// needsProbe exempts routine one-way messages on a recently used link, where a ping would
// triple the traffic.
func (l *link) needsProbe(m *message) bool {
	return m.kind == kindRequest || m.kind == kindOneWay &&
		(m.method.options.Priority == PriorityHigh || l.lastActivity.Sub(l.lastReceive) > l.transport.config.IdleTimeout/2)
}

func (l *link) dequeue(lane int) {
	m := l.lanes[lane][0]
	l.lanes[lane][0] = nil
	l.lanes[lane] = l.lanes[lane][1:]
	l.laneBytes[lane] -= m.countQueuedBytes()
	if m.release != nil {
		m.release()
	}
}

func (l *link) writeFrames() {
	buffer := writeBuffers.Get().(*[2*fragmentBytes + 256]byte)
	defer writeBuffers.Put(buffer)
	for {
		frames := l.appendFrames(buffer[:0])
		if len(frames) == 0 {
			return
		}
		_ = l.connection.SetWriteDeadline(time.Now().Add(writeTimeoutFactor * l.transport.config.PingTimeout))
		if _, err := l.connection.Write(frames); err != nil {
			l.cancel(err)
			return
		}
	}
}

// appendFrames takes about one fragment's worth of bytes from the lanes, in order of priority.
// If it takes nothing, the writer must end.
func (l *link) appendFrames(buffer []byte) []byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for lane := 0; lane < laneCount && len(buffer) < fragmentBytes; {
		if len(l.lanes[lane]) == 0 {
			lane++
			continue
		}
		m := l.lanes[lane][0]
		header := frameHeader{kind: kindContinuation, lane: lane}
		if m.offset == 0 {
			if m.ctx != nil && m.ctx.Err() != nil {
				delete(l.calls, m.id)
				l.dequeue(lane)
				continue
			}
			header = frameHeader{kind: m.kind, lane: lane, id: m.id, size: len(m.body), name: m.name}
			if m.method != nil {
				m.method.sentBytes.Add(float64(len(m.body)))
			}
		}
		end := min(m.offset+fragmentBytes, len(m.body))
		buffer = append(header.appendTo(buffer), m.body[m.offset:end]...)
		m.offset = end
		if end == len(m.body) {
			l.dequeue(lane)
		}
	}
	l.isWriting = len(buffer) > 0
	return buffer
}

// takeCall removes and returns the request with id, or nil if nobody waits for it.
func (l *link) takeCall(id uint32) *message {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	request := l.calls[id]
	delete(l.calls, id)
	return request
}

func (l *link) recordReceive() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastReceive = time.Now()
	l.lastActivity = l.lastReceive
	if l.probe == probeInactive {
		return
	}
	l.probe = probeInactive
	if len(l.calls) == 0 {
		l.probeTimer.Stop()
		return
	}
	l.probe = probeWaiting
	l.probeTimer.Reset(l.transport.config.PingTimeout / 5)
}

func (l *link) checkProbe() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch l.probe {
	case probeWaiting:
		l.probe = probePinged
		l.probeTimer.Reset(l.transport.config.PingTimeout)
		l.sendPingLocked() // Without a pong, the timer closes the link.
	case probePinged:
		l.cancel(errSilent)
	case probeInactive:
	}
}

// retire tells the peer to send no new messages here. The link closes once it is quiet, so
// a message that crosses the goodbye is still delivered.
func (l *link) retire() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isRetired && l.enqueueLocked(&message{kind: kindGoodbye}) == nil {
		l.isRetired = true
		l.idleTimer.Reset(l.transport.config.PingTimeout / 2)
	}
}

func (l *link) checkIdle() {
	l.mutex.Lock()
	timeout, isRetired := l.transport.config.IdleTimeout, l.isRetired
	if isRetired {
		timeout = l.transport.config.PingTimeout / 2
	}
	remaining := timeout - time.Since(l.lastActivity)
	if l.isWriting || len(l.calls) > 0 || l.handlerCount > 0 {
		remaining = timeout
	}
	if remaining > 0 && l.ctx.Err() == nil {
		l.idleTimer.Reset(remaining)
	}
	l.mutex.Unlock()
	switch {
	case remaining > 0:
	case isRetired:
		l.cancel(errIdle)
	default:
		l.transport.retireLink(l)
	}
}
