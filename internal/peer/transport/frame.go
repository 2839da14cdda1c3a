package transport

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"sync/atomic"
)

// A link interleaves the fragments of at most laneCount messages in each direction, one per
// lane. The format is in docs/design/formats/peer-link.md.
const (
	laneHigh      = iota // Small messages of PriorityHigh, and link control.
	laneNormal           // Small messages of PriorityNormal.
	laneLargeHigh        // Large messages of PriorityHigh, such as proposals.
	laneBulk             // Everything else.
	laneCount

	// fragmentBytes lets a fragment and its header fit in one TLS record.
	fragmentBytes = 16000
	// maxSmallBytes is the size above which a message leaves the lane of its priority.
	maxSmallBytes = 64 << 10
	// maxLaneBytes bounds the queue of one lane.
	maxLaneBytes = 2 * MaxMessageBytes
	// messageOverheadBytes makes the limits on bytes bound the number of messages too.
	messageOverheadBytes = 4 << 10
	maxErrorBytes        = 1 << 10
)

type frameKind uint8

const (
	kindContinuation frameKind = iota
	kindRequest
	kindOneWay
	kindResponse
	kindError
	kindOverloaded
	kindNotMember
	kindPing
	kindPong
	kindGoodbye
	kindCount
)

// frameHeader precedes each fragment. A continuation has only a kind and a lane.
type frameHeader struct {
	kind frameKind
	lane int
	id   uint32
	size int
	name string
}

func (h frameHeader) appendTo(buffer []byte) []byte {
	buffer = append(buffer, byte(h.kind)<<2|byte(h.lane))
	if h.kind == kindContinuation {
		return buffer
	}
	buffer = binary.BigEndian.AppendUint32(buffer, h.id)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(h.size))
	return append(append(buffer, byte(len(h.name))), h.name...)
}

func readFrameHeader(reader io.Reader, scratch *[maxMethodLength]byte) (frameHeader, error) {
	if _, err := io.ReadFull(reader, scratch[:1]); err != nil {
		return frameHeader{}, err
	}
	header := frameHeader{kind: frameKind(scratch[0] >> 2), lane: int(scratch[0] & 3)}
	if header.kind == kindContinuation {
		return header, nil
	}
	if _, err := io.ReadFull(reader, scratch[:9]); err != nil {
		return frameHeader{}, err
	}
	size, nameLength := binary.BigEndian.Uint32(scratch[4:]), scratch[8]
	if header.kind >= kindCount || size > MaxMessageBytes || nameLength > maxMethodLength {
		return frameHeader{}, fmt.Errorf("read frame: kind=%d, size=%d and methodLength=%d must be at most %d, %d and %d",
			header.kind, size, nameLength, kindCount-1, MaxMessageBytes, maxMethodLength)
	}
	header.id, header.size = binary.BigEndian.Uint32(scratch[:]), int(size)
	if _, err := io.ReadFull(reader, scratch[:nameLength]); err != nil {
		return frameHeader{}, err
	}
	header.name = string(scratch[:nameLength])
	return header, nil
}

// message is one outbound message. method is nil for link control.
type message struct {
	kind   frameKind
	id     uint32
	name   string
	method *method
	body   []byte
	// offset counts the bytes of body that were written.
	offset int

	// The fields of a request. link is set after id.
	ctx    context.Context
	result chan callResult
	link   atomic.Pointer[link]

	// release, if set, is called once the message is written or dropped.
	release func()
}

type callResult struct {
	body []byte
	err  error
}

func (m *message) complete(body []byte, err error) {
	select {
	case m.result <- callResult{body, err}:
	default: // Not a request, or already completed.
	}
}

func (m *message) countQueuedBytes() int { return len(m.body) + messageOverheadBytes }

func (m *message) chooseLane() int {
	isHigh := m.method == nil || m.method.options.Priority == PriorityHigh
	isSmall := len(m.body) <= maxSmallBytes
	switch {
	case isHigh && isSmall:
		return laneHigh
	case isHigh:
		return laneLargeHigh
	case isSmall && m.method.options.Priority == PriorityNormal:
		return laneNormal
	default:
		return laneBulk
	}
}
