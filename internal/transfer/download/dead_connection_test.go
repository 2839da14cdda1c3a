package download

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// droppingSocket discards its writes once the generation has changed, as after a change of the local address.
type droppingSocket struct {
	net.Conn
	generation        int64
	currentGeneration *atomic.Int64
}

func (s droppingSocket) Write(data []byte) (int, error) {
	if s.generation != s.currentGeneration.Load() {
		return len(data), nil
	}
	return s.Conn.Write(data)
}

func TestReadSurvivesDeadPooledConnections(t *testing.T) {
	t.Parallel()
	const connectionCount = 3
	object := newTestObject(5000)
	var generation, requestCount atomic.Int64
	allConnected := make(chan struct{})
	mirror := object.startMirror(t, func(writer http.ResponseWriter, request *http.Request, body []byte) {
		if requestCount.Add(1) == connectionCount {
			close(allConnected)
		}
		<-allConnected
		sendBody(writer, request, body)
	})
	downloader := newTestDownloader(t, Options{StallTimeout: 6 * time.Second, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		return droppingSocket{socket, generation.Load(), &generation}, err
	}})
	request := Request{Mirrors: []Mirror{mirror.Mirror}}
	var reads sync.WaitGroup
	for range connectionCount {
		reads.Go(func() { expectRead(t, downloader, object, request) })
	}
	reads.Wait()
	generation.Add(1)
	expectRead(t, downloader, object, request)
}
