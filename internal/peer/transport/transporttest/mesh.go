// Package transporttest provides an in-memory [transport.Network] for tests. It uses no
// sockets, so it works inside a testing/synctest bubble.
package transporttest

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
)

// Filter reports whether a message is delivered.
type Filter func(from, to signing.PublicKey, method string) bool

// Mesh connects the nodes that join it.
type Mesh struct {
	ctx      context.Context
	cancel   context.CancelFunc
	handlers sync.WaitGroup

	mutex  sync.RWMutex
	nodes  map[signing.PublicKey]*Node
	filter Filter
	delay  time.Duration
}

// NewMesh returns an empty mesh. The caller closes it.
func NewMesh() *Mesh {
	ctx, cancel := context.WithCancel(context.Background())
	return &Mesh{ctx: ctx, cancel: cancel, nodes: map[signing.PublicKey]*Node{}}
}

// Close cancels the running handlers and waits for them.
func (m *Mesh) Close() {
	m.mutex.Lock()
	m.cancel()
	m.mutex.Unlock()
	m.handlers.Wait()
}

// Join returns a new node for key. It replaces an earlier one, as a restart does.
func (m *Mesh) Join(key signing.PublicKey) *Node {
	node := &Node{mesh: m, key: key, methods: map[string]method{}}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.nodes[key] = node
	return node
}

// Leave disconnects the node of key, in both directions.
func (m *Mesh) Leave(key signing.PublicKey) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.nodes, key)
}

// SetFilter sets the filter of all later messages. Nil delivers everything.
// IsReachable consults it with an empty method.
func (m *Mesh) SetFilter(filter Filter) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.filter = filter
}

// SetDelay sets the one-way delay of all later messages.
func (m *Mesh) SetDelay(delay time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.delay = delay
}

type method struct {
	options transport.Options
	handler transport.Handler
}

// Node is one server's [transport.Network].
type Node struct {
	mesh    *Mesh
	key     signing.PublicKey
	methods map[string]method // Guarded by mesh.mutex.

	// SentBytes and ReceivedBytes count the payloads of requests and responses.
	SentBytes, ReceivedBytes atomic.Int64
}

// Handle implements [transport.Network].
func (n *Node) Handle(name string, options transport.Options, handler transport.Handler) {
	n.mesh.mutex.Lock()
	defer n.mesh.mutex.Unlock()
	n.methods[name] = method{options, handler}
}

// IsReachable implements [transport.Network].
func (n *Node) IsReachable(to signing.PublicKey) bool {
	n.mesh.mutex.RLock()
	defer n.mesh.mutex.RUnlock()
	return n.findPeer(to, "") != nil
}

// Send implements [transport.Network].
func (n *Node) Send(to signing.PublicKey, name string, message []byte) {
	n.startRequest(to, name, message, func([]byte, error) {})
}

// Call implements [transport.Network].
func (n *Node) Call(ctx context.Context, to signing.PublicKey, name string, request []byte) ([]byte, error) {
	var response []byte
	done := make(chan error, 1)
	n.startRequest(to, name, request, func(data []byte, err error) {
		response = data
		done <- err
	})
	select {
	case err := <-done:
		n.ReceivedBytes.Add(int64(len(response)))
		return response, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (n *Node) findPeer(to signing.PublicKey, name string) *Node {
	mesh := n.mesh
	if mesh.ctx.Err() != nil || mesh.nodes[n.key] != n || (mesh.filter != nil && !mesh.filter(n.key, to, name)) {
		return nil
	}
	return mesh.nodes[to]
}

func (n *Node) startRequest(to signing.PublicKey, name string, request []byte, finish func([]byte, error)) {
	n.mesh.mutex.RLock()
	defer n.mesh.mutex.RUnlock()
	peer := n.findPeer(to, name)
	if peer == nil {
		finish(nil, fmt.Errorf("call %s on %s: %w", name, to, transport.ErrUnreachable))
		return
	}
	target, found := peer.methods[name]
	if !found || len(request) > cmp.Or(target.options.MaxBytes, transport.DefaultMaxBytes) {
		finish(nil, &transport.RemoteError{Message: fmt.Sprintf("method=%q is unknown or refuses %d bytes", name, len(request))})
		return
	}
	n.SentBytes.Add(int64(len(request)))
	peer.ReceivedBytes.Add(int64(len(request)))
	delay := n.mesh.delay
	n.mesh.handlers.Go(func() {
		time.Sleep(delay)
		response, err := target.handler(n.mesh.ctx, n.key, bytes.Clone(request))
		time.Sleep(delay)
		if err != nil {
			finish(nil, &transport.RemoteError{Message: err.Error()})
			return
		}
		peer.SentBytes.Add(int64(len(response)))
		finish(bytes.Clone(response), nil)
	})
}
