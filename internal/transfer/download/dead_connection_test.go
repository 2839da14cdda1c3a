package download

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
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

func TestRequestTimeoutOfAnIdleConnectionIsNoResponse(t *testing.T) {
	t.Parallel()
	var seenAddresses sync.Map
	// To the client, a 408 after its request is the same as one that was sent while the connection was idle.
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, isReused := seenAddresses.LoadOrStore(request.RemoteAddr, true); isReused {
			writer.WriteHeader(http.StatusRequestTimeout)
		}
	}))
	defer server.Close()
	pool := newTestDownloader(t, Options{}).pool
	for index := range 3 {
		var statuses []int
		err := pool.get(t.Context(), server.URL, routeRequest{route: "/v1/epoch"}, nil, func(header responseHeader, _ io.Reader) error {
			statuses = append(statuses, header.status)
			return nil
		})
		if err != nil || !slices.Equal(statuses, []int{http.StatusOK}) {
			t.Errorf("request %d: statuses=%v error=%v, expected only 200", index, statuses, err)
		}
	}
}
