package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"
)

// inboundMessage is the message that one lane is receiving.
type inboundMessage struct {
	frameHeader
	offset int
	// body is nil if the message is discarded.
	body []byte
	// method and budget are set for an admitted request; budget holds its reservation.
	method *method
	budget *budget
}

// readFrames returns when reader fails or the peer violates the protocol.
func (l *link) readFrames(reader io.Reader) error {
	var scratch [maxMethodLength]byte
	var lanes [laneCount]*inboundMessage
	defer func() {
		for _, m := range lanes {
			if m != nil && m.budget != nil {
				m.budget.release(m.size)
			}
		}
	}()
	for {
		header, err := readFrameHeader(reader, &scratch)
		if err != nil {
			return err
		}
		if (header.kind == kindContinuation) != (lanes[header.lane] != nil) {
			return fmt.Errorf("read frame: kind=%d is out of sequence in lane=%d", header.kind, header.lane)
		}
		if header.kind != kindContinuation {
			lanes[header.lane] = l.beginMessage(header)
		}
		m := lanes[header.lane]
		length := min(fragmentBytes, m.size-m.offset)
		if m.body != nil {
			_, err = io.ReadFull(reader, m.body[m.offset:m.offset+length])
		} else if length > 0 {
			_, err = io.CopyN(io.Discard, reader, int64(length))
		}
		if err != nil {
			return err
		}
		m.offset += length
		if m.offset == m.size {
			lanes[header.lane] = nil
			l.finishMessage(m)
		}
		l.recordReceive()
	}
}

// beginMessage decides, before allocating anything, whether the body is kept.
func (l *link) beginMessage(header frameHeader) *inboundMessage {
	m := &inboundMessage{frameHeader: header}
	if header.kind == kindRequest || header.kind == kindOneWay {
		l.admitRequest(m)
		return m
	}
	l.mutex.Lock()
	isAwaited := l.calls[header.id] != nil
	l.mutex.Unlock()
	if isAwaited && (header.kind == kindResponse || header.kind == kindError && header.size <= maxErrorBytes) {
		m.body = make([]byte, header.size)
	} else {
		// Pings and unsolicited responses cost the sender's operator like any other message.
		budget, _ := l.transport.findBudget(l.peer, PriorityHigh)
		l.throttle(budget.charge(header.size))
	}
	return m
}

func (l *link) admitRequest(m *inboundMessage) {
	method := l.transport.findMethod(m.name)
	budget, isMember := l.transport.findBudget(l.peer, method.options.Priority)
	delay := budget.charge(m.size)
	l.throttle(delay)
	refusal, reason := &message{id: m.id, method: method}, ""
	switch err := method.checkRequest(m.name, m.size); {
	case !isMember:
		refusal.kind, reason = kindNotMember, "not_member"
	case err != nil:
		refusal.kind, refusal.body, reason = kindError, []byte(err.Error()), "invalid_request"
	case delay > maxThrottleDelay || !budget.reserve(m.size):
		refusal.kind, reason = kindOverloaded, "operator_budget"
	default:
		m.method, m.budget, m.body = method, budget, make([]byte, m.size)
		return
	}
	l.transport.metrics.refusals.WithLabelValues(reason).Inc()
	if m.kind == kindRequest {
		_ = l.enqueue(refusal) // If the queue is full, the peer's call times out.
	}
}

// throttle stops reading, so that TCP flow control slows a sender that exceeds its budget.
func (l *link) throttle(delay time.Duration) {
	if delay > 0 {
		select {
		case <-time.After(min(delay, maxThrottleDelay)):
		case <-l.ctx.Done():
		}
	}
}

func (l *link) finishMessage(m *inboundMessage) {
	switch m.kind {
	case kindRequest, kindOneWay:
		if m.budget != nil && !l.transport.spawn(func() { l.serveRequest(m) }) {
			m.budget.release(m.size)
		}
	case kindResponse:
		l.completeCall(m, nil)
	case kindError:
		l.completeCall(m, &RemoteError{Message: strings.ToValidUTF8(string(m.body), "?")})
	case kindOverloaded:
		l.completeCall(m, ErrOverloaded)
	case kindNotMember:
		l.completeCall(m, ErrNotMember)
	case kindPing:
		_ = l.enqueue(&message{kind: kindPong}) // A full queue is itself traffic for the peer.
	case kindGoodbye:
		l.transport.retireLink(l)
	case kindPong:
		l.recordPong()
	case kindContinuation, kindCount:
	}
}

func (l *link) completeCall(m *inboundMessage, err error) {
	request := l.takeCall(m.id)
	if request == nil {
		return
	}
	if err == nil && m.body == nil {
		err = &RemoteError{Message: "the response preceded its request"}
	}
	request.method.receivedBytes.Add(float64(m.size))
	request.complete(m.body, err)
}

// serveRequest keeps a response reserved until it is written, so that a peer which
// reads nothing pins a bounded amount of memory.
func (l *link) serveRequest(m *inboundMessage) {
	m.method.receivedBytes.Add(float64(m.size))
	l.addHandlerCount(1)
	defer l.addHandlerCount(-1)
	ctx, cancel := context.WithTimeout(l.ctx, callTimeout)
	defer cancel()
	body, err := func() (body []byte, err error) {
		defer l.transport.recoverPanic(l.peer, &err)
		return m.method.handler(ctx, l.peer, m.body)
	}()
	m.budget.release(m.size)
	if m.kind == kindOneWay {
		return
	}
	if err == nil && len(body) > MaxMessageBytes {
		err = fmt.Errorf("response size=%d exceeds %d bytes", len(body), MaxMessageBytes)
	}
	response := &message{kind: kindResponse, id: m.id, method: m.method, body: body}
	if err != nil {
		text := err.Error()
		response.kind, response.body = kindError, []byte(text[:min(len(text), maxErrorBytes)])
	}
	size := len(response.body)
	m.budget.charge(size / responseDiscount)
	if !errors.Is(err, ErrOverloaded) && m.budget.reserve(size) {
		response.release = func() { m.budget.release(size) }
		if l.enqueueAndWrite(response) == nil {
			return
		}
		response.release()
	}
	_ = l.enqueue(&message{kind: kindOverloaded, id: m.id}) // If the queue is full, the peer's call times out.
}

func (l *link) addHandlerCount(delta int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.handlerCount += delta
}
