package sitecache

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

func newDialingClient(stateDirectory string, dial func() (net.Conn, error)) *Client {
	dialContext := func(context.Context, string, string) (net.Conn, error) { return dial() }
	return New(Config{URL: "http://cache.invalid", StateDirectory: stateDirectory, Transport: &http.Transport{DialContext: dialContext, DisableKeepAlives: true}})
}

// answerSlowly answers a health check at once, and any other request just before stallTimeout.
func answerSlowly(connection net.Conn) {
	defer func() { _ = connection.Close() }()
	request, err := http.ReadRequest(bufio.NewReader(connection))
	if err != nil {
		return
	}
	if _, _ = io.Copy(io.Discard, request.Body); request.Method != http.MethodHead {
		time.Sleep(stallTimeout - time.Second)
	}
	_, _ = io.WriteString(connection, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
}

func TestKnownIssueSlowSiteCacheKeepsItsClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := newDialingClient("", func() (net.Conn, error) {
			clientEnd, serverEnd := net.Pipe()
			go answerSlowly(serverEnd)
			return clientEnd, nil
		})
		startedAt := time.Now()
		for queryCount := 0; queryCount < 20 && site.IsUsable(); queryCount++ {
			_, _ = site.SendQuery(t.Context(), []byte{0}, 1) // After an error the caller asks a mirror.
		}
		knownissue.ExpectFailure(t, !site.IsUsable(), "the site cache is still in use after 20 queries took duration=%v", time.Since(startedAt))
	})
}
