package transport

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"runtime/debug"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	maxMethodLength = 64
	callTimeout     = 2 * time.Minute
)

// Config configures a [Transport]. Key, Listener and Members are required.
type Config struct {
	Key signing.PrivateKey
	// Listener accepts plain TCP connections. Run closes it.
	Listener net.Listener
	// Members returns the newest certified membership. It is called for every request.
	Members func() *membership.Membership
	// Dial opens a plain connection. Nil means TCP.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// CheckConnection, if set, is the [net.Dialer.ControlContext] of the default Dial.
	CheckConnection func(ctx context.Context, network, address string, socket syscall.RawConn) error
	// IdleTimeout closes a link without traffic. Zero means 150 s, which outlasts the
	// default audit and epoch intervals, so that routine traffic needs no new handshake.
	IdleTimeout time.Duration
	// PingTimeout closes a link whose peer does not answer a ping. Zero means 10 s.
	PingTimeout time.Duration
	Logger      *slog.Logger
	Metrics     prometheus.Registerer
}

// Transport is the [Network] of a server: one mutual TLS link per peer, opened on demand by
// either side and used in both directions.
type Transport struct {
	// OnUnknownPeer, if set before Run, may call a key outside the membership over the link that this key has
	// opened. A server with an obsolete membership learns of the later one this way. The link
	// closes when OnUnknownPeer returns, and ctx ends when the link closes.
	OnUnknownPeer func(ctx context.Context, peer signing.PublicKey)

	config       Config
	self         signing.PublicKey
	certificate  tls.Certificate
	metrics      *metrics
	methods      sync.Map // From a name to its *method.
	handshakes   handshakeLimiter
	unknownLinks unknownLinkLimiter

	ctx        context.Context
	cancel     context.CancelFunc
	spawnMutex sync.RWMutex // Orders goroutines.Add before goroutines.Wait.
	goroutines sync.WaitGroup

	mutex    sync.Mutex // Acquired before any link's mutex.
	peers    map[signing.PublicKey]*peer
	blocked  map[signing.PublicKey]bool
	accounts map[int]*account // By operator index.
}

var _ Network = (*Transport)(nil)

type method struct {
	options                  Options
	handler                  Handler
	sentBytes, receivedBytes prometheus.Counter
}

// New returns a transport that can dial at once, and accepts links while [Transport.Run] runs.
func New(config Config) (*Transport, error) {
	if config.Listener == nil || config.Members == nil {
		return nil, errors.New("create transport: Listener and Members are required")
	}
	config.IdleTimeout = cmp.Or(config.IdleTimeout, 150*time.Second)
	config.PingTimeout = cmp.Or(config.PingTimeout, 10*time.Second)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.Dial == nil {
		config.Dial = config.dialTCP
	}
	certificate, err := newCertificate(config.Key)
	if err != nil {
		return nil, fmt.Errorf("create transport: %w", err)
	}
	t := &Transport{
		config: config, self: config.Key.Public(), certificate: certificate, metrics: newMetrics(config.Metrics),
		peers: map[signing.PublicKey]*peer{}, accounts: map[int]*account{}, unknownLinks: newUnknownLinkLimiter(),
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.Handle(methodDialBack, Options{MaxBytes: maxDialBackBytes}, t.dialBack)
	return t, nil
}

// Run accepts links until ctx ends, then closes every link and waits for the handlers.
func (t *Transport) Run(ctx context.Context) error {
	stop := context.AfterFunc(ctx, func() { _ = t.config.Listener.Close() })
	defer stop()
	err := t.acceptLinks(ctx)
	t.spawnMutex.Lock()
	t.cancel()
	t.spawnMutex.Unlock()
	t.goroutines.Wait()
	return err
}

// spawn starts a goroutine that Run waits for. It reports false after shutdown.
func (t *Transport) spawn(run func()) bool {
	t.spawnMutex.RLock()
	defer t.spawnMutex.RUnlock()
	if t.ctx.Err() != nil {
		return false
	}
	t.goroutines.Go(run)
	return true
}

// recoverPanic is deferred around code that handles the input of peer, which must not end the process.
func (t *Transport) recoverPanic(peer signing.PublicKey, result *error) {
	if cause := recover(); cause != nil {
		t.config.Logger.Error("a peer's message caused a panic", "server", peer, "panic", cause, "stack", string(debug.Stack()))
		*result = errors.New("internal error; the server's log has the cause")
	}
}

// Handle implements [Network].
func (t *Transport) Handle(name string, options Options, handler Handler) {
	options.MaxBytes = min(cmp.Or(options.MaxBytes, DefaultMaxBytes), MaxMessageBytes)
	if len(name) > maxMethodLength || options.Priority >= priorityCount {
		panic(fmt.Sprintf("handle method=%q priority=%d: the name is too long or the priority is unknown", name, options.Priority))
	}
	t.methods.Store(name, t.metrics.newMethod(name, options, handler))
}

// findMethod returns a method without a handler for a name that is not registered.
func (t *Transport) findMethod(name string) *method {
	if found, ok := t.methods.Load(name); ok {
		return found.(*method)
	}
	return t.metrics.unknownMethod
}

// Send implements [Network].
func (t *Transport) Send(to signing.PublicKey, name string, body []byte) {
	if to == t.self {
		t.spawn(func() { _, _ = t.callLocal(t.ctx, name, body) })
		return
	}
	if err := t.route(to, &message{kind: kindOneWay, name: name, method: t.findMethod(name), body: body}); err != nil {
		t.metrics.droppedMessages.Inc()
	}
}

// Call implements [Network].
func (t *Transport) Call(ctx context.Context, to signing.PublicKey, name string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if to == t.self {
		return t.callLocal(ctx, name, body)
	}
	request := &message{kind: kindRequest, name: name, method: t.findMethod(name), body: body, ctx: ctx, result: make(chan callResult, 1)}
	result := callResult{err: t.route(to, request)}
	if result.err == nil {
		select {
		case result = <-request.result:
		case <-ctx.Done():
			result.err = ctx.Err()
			if link := request.link.Load(); link != nil {
				link.takeCall(request.id)
			}
		}
	}
	if result.err != nil {
		return nil, fmt.Errorf("call %s on server %.16s: %w", name, to, result.err)
	}
	return result.body, nil
}

func (t *Transport) callLocal(ctx context.Context, name string, body []byte) ([]byte, error) {
	method := t.findMethod(name)
	err := method.checkRequest(name, len(body))
	if err == nil {
		body, err = method.handler(ctx, t.self, bytes.Clone(body))
	}
	if err != nil {
		return nil, &RemoteError{Message: err.Error()}
	}
	return body, nil
}

func (m *method) checkRequest(name string, size int) error {
	if m.handler == nil {
		return fmt.Errorf("method=%q is unknown", name)
	}
	if size > m.options.MaxBytes {
		return fmt.Errorf("method=%q: size=%d exceeds %d bytes", name, size, m.options.MaxBytes)
	}
	return nil
}
