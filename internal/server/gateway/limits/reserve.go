package limits

import (
	"errors"
	"net/netip"
	"slices"
)

// ErrConnectionsFull refuses a reader's request on a connection that only the reserve had room for.
var ErrConnectionsFull = errors.New("busy: this server has too many connections")

// tokenlessShareDivisor is the fraction of the reserve that connections with a token leave to new ones.
const tokenlessShareDivisor = 4

// addToReserveLocked keeps a connection for which the table has no room until its request shows who has sent it.
func (t *Table) addToReserveLocked(socket *Socket, maxCount int) (evicted *Socket, isAdded bool) {
	if len(t.reserve) >= maxCount {
		if evicted = t.selectFromReserveLocked(socket.client); evicted == nil {
			return nil, false
		}
	}
	socket.isInReserve.Store(true)
	t.reserve = append(t.reserve, socket)
	return evicted, true
}

// selectFromReserveLocked returns the connection to close, or nil: the oldest one without a token, of the client with the most
// of those. If few lack a token, it is the newest one with a token, of a client that would still have more than newClient.
func (t *Table) selectFromReserveLocked(newClient netip.Prefix) *Socket {
	var withToken, tokenless []*Socket
	for _, socket := range t.reserve {
		if socket.hasToken.Load() {
			withToken = append(withToken, socket)
		} else {
			tokenless = append(tokenless, socket)
		}
	}
	if len(tokenless)*tokenlessShareDivisor < len(t.reserve) {
		slices.Reverse(withToken)
		if selected, count := findFirstOfLargestClient(withToken); count > t.connectionCounts[newClient]+1 {
			return selected
		}
	}
	selected, _ := findFirstOfLargestClient(tokenless)
	return selected
}

// findFirstOfLargestClient returns the first of sockets whose client has the most of them, and their count.
func findFirstOfLargestClient(sockets []*Socket) (first *Socket, maxCount int) {
	counts := make(map[netip.Prefix]int, len(sockets))
	for _, socket := range sockets {
		counts[socket.client]++
	}
	for _, socket := range sockets {
		if count := counts[socket.client]; count > maxCount {
			first, maxCount = socket, count
		}
	}
	return first, maxCount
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
