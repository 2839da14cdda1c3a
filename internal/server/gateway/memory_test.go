package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

// isClosedEarly reads the rest of a response, and reports whether the server cut it short.
func isClosedEarly(t *testing.T, body io.Reader) bool {
	_, err := io.Copy(io.Discard, body)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal(err)
	}
	return err != nil
}

func TestStalledReadersOfBufferedResponsesYieldToOthers(t *testing.T) {
	const bodyBytes, readerCount = 8 << 20, 8 // A socket's buffers hold less than one body.
	longName := strings.Repeat("n", 250)
	catalog := newFakeCatalog()
	for index := range 1000 {
		catalog.epochs[0][fmt.Sprintf("%s%d", strings.Repeat(longName, 16), index)] = File{}
	}
	for target, readerCount := range map[string]int{
		protocol.ChainRoute: readerCount, protocol.SmallQueryRoute + "query": readerCount,
		"/files?list-type=2": 2 * readerCount, "/files/": (32<<20)/streamedListingBytes + 4,
	} {
		t.Run(target, func(t *testing.T) {
			server := startServer(t, catalog, func(config *Config) {
				config.Cache.Directory = "" // No response is spilled.
				config.Fallback = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(make([]byte, bodyBytes)) })
			})
			setStallTimeout := func(timeout time.Duration) {
				budget := server.gateway.connections.responses
				budget.mutex.Lock()
				defer budget.mutex.Unlock()
				budget.stallTimeout = timeout
			}
			// The body is nil if the response got no memory. A listing is then sent without, and an answer is refused.
			startReader := func(sourceAddress string) io.Reader {
				client := server.dialFrom(sourceAddress)
				_ = errors.Join(client.SetDeadline(time.Now().Add(5*time.Minute)), client.Conn.(*net.TCPConn).SetReadBuffer(128<<10))
				fmt.Fprintf(client, "GET %s HTTP/1.1\r\nHost: h\r\n\r\n", target)
				response, err := http.ReadResponse(client.reader, nil) //nolint:bodyclose // Closing would read the body.
				if err != nil {
					t.Fatal(err)
				}
				isShortPage := target == "/files?list-type=2" && response.ContentLength < 1<<20 // It may have a small charge.
				if isShortPage || (target == "/files/" && !server.hasResponseCharge(client.LocalAddr())) {
					if response.StatusCode != http.StatusOK || isClosedEarly(t, response.Body) {
						t.Fatalf("status=%d, expected a complete listing", response.StatusCode)
					}
					return nil
				}
				if response.StatusCode == http.StatusServiceUnavailable && response.Header.Get("Retry-After") != "" && !isClosedEarly(t, response.Body) {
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
			isOtherClosed, isNewestClosed, closedCount := isClosedEarly(t, otherClient), isClosedEarly(t, newest), 0
			for _, body := range stalled {
				if isClosedEarly(t, body) {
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
	server := startServer(t, newFakeCatalog(), func(config *Config) {
		config.Cache.Directory = "" // No response is spilled.
		config.Fallback = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(make([]byte, 4<<20)) })
	})
	budget := server.gateway.connections.responses
	budget.mutex.Lock()
	budget.stallTimeout = time.Hour
	budget.mutex.Unlock()
	for index, err := 0, error(nil); err == nil; index++ {
		listingReader := &clientSocket{table: server.gateway.connections, client: netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(index)}), 32)}
		err = listingReader.chargeResponse(streamedListingBytes)
	}
	server.expectStatus("/dashboard/page", http.StatusServiceUnavailable)
	server.expectStatus(protocol.ChainRoute, http.StatusOK)
}

func TestUploadCountsAsAnOpenRequestUntilItIsAdmitted(t *testing.T) {
	const headerBytes = protocol.MaxUploadHeaderSize
	received := make(chan struct{}, 100)
	server := startServer(t, newFakeCatalog(), func(config *Config) {
		config.Fallback = http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			_, _ = io.CopyN(io.Discard, request.Body, headerBytes-1)
			received <- struct{}{}
			_, _ = io.Copy(io.Discard, request.Body)
		})
	})
	var clients []*rawClient
	for range maxLargeRequestBytes/headerBytes + 2 {
		client := server.dialFrom("127.0.0.1")
		fmt.Fprintf(client, "POST %s HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n%s", protocol.UploadRoute, headerBytes, make([]byte, headerBytes-1))
		<-received
		clients = append(clients, client)
	}
	if _, err := clients[0].reader.ReadByte(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("read error = %v, expected a closed connection", err)
	}
}

func TestOnlySavesAndChallengesNeedNoAdmission(t *testing.T) {
	var needsAdmission atomic.Bool
	server := startServer(t, newFakeCatalog(), func(config *Config) {
		config.Fallback = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			_, ok := writer.(*pacedResponseWriter)
			needsAdmission.Store(ok)
		})
	})
	for route, expected := range map[string]bool{
		protocol.VersionsRoute: true, protocol.QueryRoute: true, protocol.EvidenceRoute: true, "/v1/unknown": true,
		protocol.UploadRoute: false, "/v1/changes": false, "/v1/challenge": false,
	} {
		response, err := (&http.Client{Transport: server.transport}).Post(server.URL+route, binaryType, bytes.NewReader(nil))
		if err != nil {
			t.Fatal(err)
		}
		_ = response.Body.Close()
		if needsAdmission.Load() != expected {
			t.Errorf("POST %s: needsAdmission=%v, expected %v", route, needsAdmission.Load(), expected)
		}
	}
}
