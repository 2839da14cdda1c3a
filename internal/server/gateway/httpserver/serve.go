package httpserver

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/limits"
)

const (
	// maxHeaderBytes is above the longest path with every byte percent-encoded.
	maxHeaderBytes = 32 << 10
	// headerSlackBytes is what net/http accepts beyond its MaxHeaderBytes.
	headerSlackBytes  = 4 << 10
	readHeaderTimeout = 10 * time.Second
	// readTimeout bounds a request with its body. An upload extends it while it makes progress.
	readTimeout = time.Minute
	idleTimeout = 5 * time.Minute
	// writeTimeout bounds each write, which is at most one span.
	writeTimeout     = 10 * time.Minute
	shutdownTimeout  = 3 * time.Second
	acceptRetryDelay = 50 * time.Millisecond
)

// listenerServer owns the connections of one listener. It answers simple reads itself,
// at a third of the cost of net/http, and hands a connection over to net/http
// at its first request of any other kind. See journal/http-server.md.
type listenerServer struct {
	*Server
	// draining ends when no new request may start; running, when none may continue.
	draining, running context.Context
	handover          *handoverListener
	goroutines        sync.WaitGroup
}

// Serve answers requests on listener until ctx ends, then gives requests in
// progress 3 s to finish. It closes listener.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	draining, startDraining := context.WithCancel(ctx)
	running, stopRunning := context.WithCancel(context.WithoutCancel(ctx))
	var maintenance sync.WaitGroup
	defer maintenance.Wait()
	defer stopRunning()
	maintenance.Go(func() { s.config.Bandwidth.Run(running) })
	maintenance.Go(func() { s.config.Connections.CloseAbandoned(running) })
	l := &listenerServer{Server: s, draining: draining, running: running, handover: newHandoverListener(listener.Addr())}
	general := &http.Server{
		Handler:           s,
		MaxHeaderBytes:    maxHeaderBytes - headerSlackBytes,
		ReadHeaderTimeout: readHeaderTimeout,
		ReadTimeout:       readTimeout,
		WriteTimeout:      writeTimeout,
		IdleTimeout:       idleTimeout,
		ConnContext:       attachSocket,
		ConnState:         trackConnectionState,
		ErrorLog:          slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelDebug),
	}
	// Serve returns only http.ErrServerClosed: the handover listener never fails.
	l.goroutines.Go(func() { _ = general.Serve(l.handover) })
	context.AfterFunc(draining, func() { _ = listener.Close() })

	err := l.acceptConnections(listener)
	startDraining()
	_ = listener.Close() // It is closed before Serve returns.
	defer time.AfterFunc(shutdownTimeout, stopRunning).Stop()
	if general.Shutdown(running) != nil {
		_ = general.Close()
	}
	l.goroutines.Wait()
	return err
}

func (l *listenerServer) acceptConnections(listener net.Listener) error {
	for {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			l.startConnection(socket)
		case l.draining.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			l.config.Logger.Warn("accept failed", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

func (l *listenerServer) startConnection(connection net.Conn) {
	socket := l.config.Connections.Accept(connection, l.config.Bandwidth)
	if socket == nil {
		l.countRefusal(http.StatusServiceUnavailable)
		_ = connection.Close()
		return
	}
	l.goroutines.Go(func() { l.serveConnection(socket) })
}

// handoverListener is the source of net/http's connections.
type handoverListener struct {
	address     net.Addr
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

func newHandoverListener(address net.Addr) *handoverListener {
	return &handoverListener{address: address, connections: make(chan net.Conn), closed: make(chan struct{})}
}

// offer transfers the ownership of connection.
func (l *handoverListener) offer(connection net.Conn) {
	select {
	case l.connections <- connection:
	case <-l.closed:
		_ = connection.Close()
	}
}

func (l *handoverListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *handoverListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *handoverListener) Addr() net.Addr { return l.address }

// replayConnection returns bytes that were already read before it reads more.
type replayConnection struct {
	net.Conn
	unread []byte
	socket *limits.Socket
}

func (c *replayConnection) Read(data []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(data)
	}
	count := copy(data, c.unread)
	c.unread = c.unread[count:]
	return count, nil
}

// CloseWrite lets net/http deliver a refusal while the client is still sending.
func (c *replayConnection) CloseWrite() error { return limits.ShutDownWrites(c.Conn) }
