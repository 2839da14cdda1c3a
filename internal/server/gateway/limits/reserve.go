package limits

import (
	"errors"
	"slices"
)

// ErrConnectionsFull refuses a reader's request on a connection that only the reserve had room for.
var ErrConnectionsFull = errors.New("busy: this server has too many connections")

// addToReserveLocked keeps a connection for which the table has no room until its request shows who has sent it. It selects
// the one to close: the oldest of the client with the most. One with a token yields only to a client that has fewer.
func (t *Table) addToReserveLocked(socket *Socket, maxCount int) (evicted *Socket, isAdded bool) {
	if len(t.reserve) >= maxCount {
		var evictedCount int
		for _, other := range t.reserve {
			count := t.connectionCounts[other.client]
			isProtected := other.hasToken.Load() && count <= t.connectionCounts[socket.client]+1
			if !isProtected && count > evictedCount {
				evicted, evictedCount = other, count
			}
		}
		if evicted == nil {
			return nil, false
		}
	}
	socket.isInReserve.Store(true)
	t.reserve = append(t.reserve, socket)
	return evicted, true
}

func (t *Table) removeFromReserveLocked(socket *Socket) {
	if socket.isInReserve.Swap(false) {
		t.reserve = slices.DeleteFunc(t.reserve, func(other *Socket) bool { return other == socket })
	}
}

// AdmitRequest returns ErrConnectionsFull for a request without a token on a connection of the reserve, unless the table has room by now.
func (s *Socket) AdmitRequest(hasToken bool) error {
	if s == nil || !s.isInReserve.Load() {
		return nil
	}
	t := s.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	s.hasToken.Store(hasToken)
	if len(t.sockets)-len(t.reserve) < t.computeLimitLocked() {
		t.removeFromReserveLocked(s)
	} else if !hasToken {
		return ErrConnectionsFull
	}
	return nil
}
