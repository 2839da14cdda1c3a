package apitest

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"syscall"
	"testing"
)

// Network connects clients and servers without sockets, so that they can run in the virtual time of
// testing/synctest. The zero value has no servers.
type Network struct {
	mutex     sync.Mutex
	listeners map[string]*pipeListener
}

// NewServer returns an unstarted server at a new address of n, or on loopback if n is nil.
func (n *Network) NewServer(handler http.Handler) *httptest.Server {
	if n == nil {
		return httptest.NewUnstartedServer(handler)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.listeners == nil {
		n.listeners = map[string]*pipeListener{}
	}
	listener := &pipeListener{address: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: len(n.listeners) + 1}, connections: make(chan net.Conn)}
	listener.lifetime, listener.cancel = context.WithCancel(context.Background())
	n.listeners[listener.address.String()] = listener
	return &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler}} //nolint:gosec // As in httptest, a test's server has no timeouts.
}

// DialContext connects to the server of n at address, or to a socket if n is nil.
func (n *Network) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if n == nil {
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	n.mutex.Lock()
	listener := n.listeners[address]
	n.mutex.Unlock()
	if listener != nil {
		clientEnd, serverEnd := net.Pipe()
		select {
		case listener.connections <- serverEnd:
			return clientEnd, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-listener.lifetime.Done():
		}
	}
	return nil, &net.OpError{Op: "dial", Net: network, Err: syscall.ECONNREFUSED}
}

// StartMesh is [StartInMemory] on n. A client of one mesh can reach another only in this way, since all networks have the same addresses.
func (n *Network) StartMesh(t testing.TB, serverCount int) *Mesh {
	return startMesh(t, newArchive(serverCount), n)
}

// pipeListener accepts the connections of [Network.DialContext].
type pipeListener struct {
	address     net.Addr
	connections chan net.Conn
	lifetime    context.Context
	cancel      context.CancelFunc
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.lifetime.Done():
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error {
	l.cancel()
	return nil
}

func (l *pipeListener) Addr() net.Addr { return l.address }
