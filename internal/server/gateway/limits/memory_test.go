package limits_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/limits"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestStalledReadersOfBufferedResponsesYieldToOthers(t *testing.T) {
	const bodyBytes, readerCount = 8 << 20, 8 // A socket's buffers hold less than one body.
	longName := strings.Repeat("n", 250)
	catalog := gatewaytest.NewCatalog()
	for index := range 1000 {
		catalog.Epochs[0][fmt.Sprintf("%s%d", strings.Repeat(longName, 16), index)] = lookup.File{}
	}
	for target, readerCount := range map[string]int{
		protocol.ChainRoute: readerCount, protocol.SmallQueryRoute + "query": readerCount,
		"/files?list-type=2": 2 * readerCount, "/files/": (32<<20)/streamedListingBytes + 4,
	} {
		t.Run(target, func(t *testing.T) {
			server := gatewaytest.StartServer(t, catalog, func(config *gateway.Config) {
				config.Cache.Directory = "" // No response is spilled.
				config.Fallback = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(make([]byte, bodyBytes)) })
			})
			setStallTimeout := server.Gateway.Connections.Responses().SetStallTimeout
			// The body is nil if the response got no memory. A listing is then sent without, and an answer is refused.
			startReader := func(sourceAddress string) io.Reader {
				client := server.DialFrom(sourceAddress)
				_ = errors.Join(client.SetDeadline(time.Now().Add(5*time.Minute)), client.Conn.(*net.TCPConn).SetReadBuffer(128<<10))
				fmt.Fprintf(client, "GET %s HTTP/1.1\r\nHost: h\r\n\r\n", target)
				response, err := http.ReadResponse(client.Reader, nil) //nolint:bodyclose // Closing would read the body.
				require.NoError(t, err)
				isShortPage := target == "/files?list-type=2" && response.ContentLength < 1<<20 // It may have a small charge.
				if isShortPage || (target == "/files/" && !server.Gateway.Connections.Responses().HasCharge(client.LocalAddr())) {
					if response.StatusCode != http.StatusOK || gatewaytest.IsClosedEarly(t, response.Body) {
						t.Fatalf("status=%d, expected a complete listing", response.StatusCode)
					}
					return nil
				}
				if response.StatusCode == http.StatusServiceUnavailable && response.Header.Get("Retry-After") != "" && !gatewaytest.IsClosedEarly(t, response.Body) {
					return nil
				}
				return response.Body
			}
			setStallTimeout(time.Hour)
			var stalled []io.Reader
			for body := startReader("127.0.0.2"); body != nil; body = startReader("127.0.0.2") {
				if stalled = append(stalled, body); len(stalled) > readerCount {
					t.Fatalf("%d responses are in progress, expected a refusal", len(stalled))
				}
			}
			otherClient := startReader("127.0.0.1")
			setStallTimeout(0)
			newest := startReader("127.0.0.2")
			if otherClient == nil || newest == nil {
				t.Fatalf("refused: other client %v, newest %v; expected neither", otherClient == nil, newest == nil)
			}
			isOtherClosed, isNewestClosed, closedCount := gatewaytest.IsClosedEarly(t, otherClient), gatewaytest.IsClosedEarly(t, newest), 0
			for _, body := range stalled {
				if gatewaytest.IsClosedEarly(t, body) {
					closedCount++
				}
			}
			if isOtherClosed || isNewestClosed || closedCount != 2 {
				t.Errorf("closed: other client %v, newest %v, and %d earlier ones; expected only 2 earlier ones", isOtherClosed, isNewestClosed, closedCount)
			}
		})
	}
}

func TestListingsLeaveMemoryForTheAnswersThatCommandsNeed(t *testing.T) {
	server := gatewaytest.StartServer(t, gatewaytest.NewCatalog(), func(config *gateway.Config) {
		config.Cache.Directory = "" // No response is spilled.
		config.Fallback = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(make([]byte, 4<<20)) })
	})
	budget := server.Gateway.Connections.Responses()
	budget.SetStallTimeout(time.Hour)
	for index, err := 0, error(nil); err == nil; index++ {
		listingReader := server.Gateway.Connections.NewIdleSocket(byte(index))
		err = listingReader.ChargeResponse(streamedListingBytes)
	}
	server.ExpectStatus("/dashboard/page", http.StatusServiceUnavailable)
	server.ExpectStatus(protocol.ChainRoute, http.StatusOK)
}

func TestUploadCountsAsAnOpenRequestUntilItIsAdmitted(t *testing.T) {
	const headerBytes = protocol.MaxUploadHeaderSize
	received := make(chan struct{}, 100)
	server := gatewaytest.StartServer(t, gatewaytest.NewCatalog(), func(config *gateway.Config) {
		config.Fallback = http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			_, _ = io.CopyN(io.Discard, request.Body, headerBytes-1)
			received <- struct{}{}
			_, _ = io.Copy(io.Discard, request.Body)
		})
	})
	var clients []*gatewaytest.RawClient
	for range limits.MaxLargeRequestBytes/headerBytes + 2 {
		client := server.DialFrom("127.0.0.1")
		fmt.Fprintf(client, "POST %s HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n%s", protocol.UploadRoute, headerBytes, make([]byte, headerBytes-1))
		<-received
		clients = append(clients, client)
	}
	if _, err := clients[0].Reader.ReadByte(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("read error = %v, expected a closed connection", err)
	}
}
