package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	protocolName     = "mirrormesh/1"
	handshakeTimeout = 10 * time.Second
	acceptRetryDelay = 100 * time.Millisecond
)

// The byte that the accepting side sends after the handshake. In TLS 1.3 a client finishes
// before the server has seen its certificate, so without it a refusal would have no cause.
const (
	admissionAccepted  = 0
	admissionNotMember = 1
	admissionBlocked   = 2
)

// newCertificate wraps key in a self-signed certificate. Peers read only its public key.
func newCertificate(key signing.PrivateKey) (tls.Certificate, error) {
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Ed25519().Public(), key.Ed25519())
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key.Ed25519()}, err
}

// newTLSConfig serves both roles. There is no certificate authority and no validity period:
// the handshake proves possession of a key, and readPeerKey returns that key for checking.
func (t *Transport) newTLSConfig() *tls.Config {
	return &tls.Config{
		Certificates: []tls.Certificate{t.certificate}, ClientAuth: tls.RequireAnyClientCert, InsecureSkipVerify: true,
		MinVersion: tls.VersionTLS13, NextProtos: []string{protocolName},
		// Links carry only public data, so a post-quantum key share would add 2 KB for no gain.
		CurvePreferences:       []tls.CurveID{tls.X25519},
		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}
}

func readPeerKey(ctx context.Context, connection *tls.Conn) (signing.PublicKey, error) {
	if err := connection.HandshakeContext(ctx); err != nil {
		return signing.PublicKey{}, fmt.Errorf("TLS handshake: %w", err)
	}
	state := connection.ConnectionState()
	if state.NegotiatedProtocol != protocolName {
		return signing.PublicKey{}, fmt.Errorf("protocol=%q, expected %q", state.NegotiatedProtocol, protocolName)
	}
	key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !ok {
		return signing.PublicKey{}, fmt.Errorf("certificate key type=%T, expected Ed25519", state.PeerCertificates[0].PublicKey)
	}
	return signing.PublicKey(key), nil
}

func (c Config) dialTCP(ctx context.Context, address string) (net.Conn, error) {
	return (&net.Dialer{KeepAlive: -1, ControlContext: c.CheckConnection}).DialContext(ctx, "tcp", address)
}

// dialPeer does not consult the membership: a server with an old ledger dials keys that
// were admitted since, to catch up from them.
func (t *Transport) dialPeer(key signing.PublicKey, address string) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(t.ctx, handshakeTimeout)
	defer cancel()
	plain, err := t.config.Dial(ctx, address)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	stop := context.AfterFunc(ctx, func() { _ = plain.Close() })
	connection := tls.Client(t.wrapConnection(plain), t.newTLSConfig())
	if err := requestAdmission(ctx, connection, key); err != nil {
		return nil, fmt.Errorf("%w: address=%s: %w", ErrUnreachable, address, err)
	}
	stop()
	return connection, nil
}

func requestAdmission(ctx context.Context, connection *tls.Conn, expected signing.PublicKey) error {
	actual, err := readPeerKey(ctx, connection)
	if err != nil {
		return err
	}
	if actual != expected {
		return fmt.Errorf("the server there has key %s, expected %s", actual, expected)
	}
	var admission [1]byte
	if _, err := io.ReadFull(connection, admission[:]); err != nil {
		return fmt.Errorf("read admission: %w", err)
	}
	switch admission[0] {
	case admissionAccepted:
		return nil
	case admissionNotMember:
		return ErrNotMember
	default:
		return errors.New("the peer blocks this server")
	}
}

func (t *Transport) acceptLinks(ctx context.Context) error {
	for {
		plain, err := t.config.Listener.Accept()
		switch {
		case err == nil:
			t.spawn(func() { t.acceptLink(plain) })
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept peer links: %w", err)
		default:
			t.config.Logger.Warn("cannot accept a peer link", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

func (t *Transport) acceptLink(plain net.Conn) {
	defer func() { _ = plain.Close() }()
	if !t.handshakes.begin(plain) {
		t.metrics.refusals.WithLabelValues("handshake_rate").Inc()
		return
	}
	ctx, cancel := context.WithTimeout(t.ctx, handshakeTimeout)
	connection := tls.Server(t.wrapConnection(plain), t.newTLSConfig())
	key, err := readPeerKey(ctx, connection)
	cancel()
	_, isMember := t.config.Members().FindServer(key)
	t.handshakes.end(plain, isMember)
	if err != nil {
		t.metrics.refusals.WithLabelValues("handshake_failed").Inc()
		t.config.Logger.Debug("peer handshake failed", "address", plain.RemoteAddr(), "error", err)
		return
	}
	admission, serve := byte(admissionAccepted), t.serveLink
	switch {
	case t.IsBlocked(key):
		admission = admissionBlocked
	case isMember:
	case t.OnUnknownPeer != nil && t.unknownLinks.tryAcquire(findSourcePrefix(connection)):
		defer t.unknownLinks.release(findSourcePrefix(connection))
		serve = t.serveUnknownLink
	default:
		admission = admissionNotMember
		t.metrics.refusals.WithLabelValues("not_member").Inc()
	}
	_ = connection.SetWriteDeadline(time.Now().Add(handshakeTimeout)) // A failure shows in Write.
	if _, err := connection.Write([]byte{admission}); err == nil && admission == admissionAccepted {
		serve(newLink(t, key, connection, false))
	}
}

func (t *Transport) wrapConnection(plain net.Conn) net.Conn {
	if socket, ok := plain.(*net.TCPConn); ok {
		// Pings detect a vanished peer; keep-alive probes would only add traffic.
		_ = socket.SetKeepAlive(false)
		limitUnsentBytes(socket)
	}
	return countingConnection{plain, t.metrics}
}
