package transport

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

const echoMethod = "test.echo/1"

type testServer struct {
	*Transport
	stop func()
}

// startServer runs a transport on loopback that answers echoMethod.
func startServer(t testing.TB, key signing.PrivateKey, members *membership.Membership, modifiers ...func(*Config)) testServer {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	config := Config{Key: key, Listener: listener, Members: func() *membership.Membership { return members }}
	for _, modify := range modifiers {
		modify(&config)
	}
	created, err := New(config)
	require.NoError(t, err)
	created.Handle(echoMethod, Options{MaxBytes: MaxMessageBytes}, echoRequest)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := created.Run(ctx); err != nil {
			t.Errorf("Run: %v", err)
		}
	})
	server := testServer{created, func() { cancel(); running.Wait() }}
	t.Cleanup(server.stop)
	return server
}

func echoRequest(_ context.Context, _ signing.PublicKey, request []byte) ([]byte, error) {
	return request, nil
}

func (s testServer) learnAddress(peer testServer) {
	s.SetAddress(peer.self, peer.config.Listener.Addr().String())
}

func (s testServer) countLinks() int { return int(testutil.ToFloat64(s.metrics.links)) }

func (s testServer) requireEcho(t testing.TB, peer testServer) {
	t.Helper()
	if actual, err := s.Call(t.Context(), peer.self, echoMethod, []byte("ping")); err != nil || string(actual) != "ping" {
		t.Fatalf("Call = %q, %v, expected \"ping\"", actual, err)
	}
}

const waitTimeout = 20 * time.Second

// faultyLinks dials connections whose writes can be counted, delayed or discarded.
type faultyLinks struct {
	writtenBytes, writeDelay atomic.Int64
	discardsWrites           atomic.Bool
}

type faultyConnection struct {
	net.Conn
	faults *faultyLinks
}

func (f *faultyLinks) install(config *Config) {
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := Config{}.dialTCP(ctx, address)
		if err != nil {
			return nil, err
		}
		return faultyConnection{connection, f}, nil
	}
}

func (c faultyConnection) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(c.faults.writeDelay.Load()))
	c.faults.writtenBytes.Add(int64(len(data)))
	if c.faults.discardsWrites.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}
