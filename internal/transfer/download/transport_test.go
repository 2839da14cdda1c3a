package download

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestPauseOfTheReaderIsNotAStallOfTheMirror(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket, mirror := net.Pipe()
		c := &connection{stream: socket, socket: newReaderSocket(socket, func() {}), stallTimeout: time.Second, readLimit: 100}
		c.restartStallTimeout()
		require.NoError(t, socket.SetDeadline(c.stallAt))
		go func() { _, _ = mirror.Write([]byte("x")) }()
		time.Sleep(time.Minute)
		if count, err := c.Read(make([]byte, 1)); count != 1 || err != nil {
			t.Errorf("Read after a pause = %d, %v; expected the waiting byte", count, err)
		}
		if _, err := c.Read(make([]byte, 1)); !errors.Is(err, errStalled) {
			t.Errorf("Read from a silent mirror: error = %v, expected errStalled", err)
		}
	})
}

func TestConnectionCancelledDuringDialIsNotPooled(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	ctx, cancel := context.WithCancel(t.Context())
	pool := newConnectionPool(Options{StallTimeout: time.Minute, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		defer cancel()
		return new(net.Dialer).DialContext(ctx, network, address)
	}})
	defer pool.closeIdle(0)
	consume := func(responseHeader, io.Reader) error { return nil }
	err := pool.get(ctx, server.URL, routeRequest{route: "/"}, func(int) bool { return false }, consume)
	if !errors.Is(err, context.Canceled) {
		t.Errorf("get: err=%v, expected context.Canceled", err)
	}
	if pool.takeIdle(server.URL) != nil {
		t.Error("the pool has a connection that the cancellation closes")
	}
}
