package gateway

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
	"weak"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/cache"
)

// startSpillingServer returns a server without response memory, whose Fallback writes parts.
func startSpillingServer(t *testing.T, configure func(*Config), parts ...[]byte) *testServer {
	server := startServer(t, newFakeCatalog(), func(config *Config) {
		config.Fallback = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			for _, part := range parts {
				_, _ = writer.Write(part)
			}
		})
	}, configure)
	server.exhaustResponseBudget()
	return server
}

func TestLargeAnswersAreCompleteWhileOthersHoldAllResponseMemory(t *testing.T) {
	parts := [][]byte{generateData(streamedListingBytes + 1), []byte("small"), generateData(smallResponseBytes + 1)}
	server := startSpillingServer(t, func(*Config) {}, parts...)
	for _, target := range []string{protocol.SmallQueryRoute + "query", protocol.ChainRoute, "/dashboard/files"} {
		if actual := server.fetch(http.MethodGet, target); actual.status != http.StatusOK || !bytes.Equal(actual.body, slices.Concat(parts...)) {
			t.Errorf("GET %s: status=%d byteCount=%d, expected the parts in order", target, actual.status, len(actual.body))
		}
		if status := server.fetch(http.MethodHead, target).status; status != http.StatusOK {
			t.Errorf("HEAD %s: status=%d, expected 200", target, status)
		}
	}
	server.stop()
	entries, err := os.ReadDir(filepath.Join(server.directory, "cache"))
	if spilledBytes := server.gateway.connections.spills.budget.getTotalBytes(); err != nil || len(entries) > 0 || spilledBytes > 0 {
		t.Errorf("entries=%v error=%v spilledBytes=%d, expected no remaining file or charge", entries, err, spilledBytes)
	}
}

func TestS3PageIsFullWhileOthersHoldAllResponseMemory(t *testing.T) {
	catalog := newFakeCatalog()
	for index := range maxKeyCount {
		path := fmt.Sprintf("%s%04d", strings.Repeat("n", 200), index)
		catalog.epochs[0][path] = File{Path: path}
	}
	server := startServer(t, catalog)
	server.exhaustResponseBudget()
	if keys, _ := server.fetchKeys(url.Values{"list-type": {"2"}}); len(keys) != maxKeyCount {
		t.Errorf("keyCount=%d, expected %d", len(keys), maxKeyCount)
	}
}

// startStalledReader returns the unread body of a response with expectedStatus.
func (s *testServer) startStalledReader(target string, expectedStatus int) io.Reader {
	client := s.dialFrom("127.0.0.1")
	if err := client.Conn.(*net.TCPConn).SetReadBuffer(128 << 10); err != nil {
		s.t.Fatal(err)
	}
	_, body := client.requestHeader(target, expectedStatus)
	return body
}

func TestSpilledResponseKeepsNoCopyInMemory(t *testing.T) {
	written := make(chan weak.Pointer[byte], 1)
	server := startSpillingServer(t, func(config *Config) {
		config.Fallback = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			data := make([]byte, 16<<20) // A socket's buffers hold less.
			written <- weak.Make(&data[0])
			_, _ = writer.Write(data)
		})
	})
	server.startStalledReader(protocol.ChainRoute, http.StatusOK)
	pointer := <-written
	runtime.GC()
	if pointer.Value() != nil {
		t.Error("the body is reachable while its reader is stalled")
	}
}

func TestSpilledResponsesStayWithinTheSpareSpace(t *testing.T) {
	const bodyBytes, spareBytes = 8 << 20, 2 * spareSpaceDivisor * (8 << 20) // Two bodies fit.
	expected := generateData(bodyBytes)
	server := startSpillingServer(t, func(config *Config) { config.Cache.GetSpareBytes = func() int64 { return spareBytes } }, expected)
	spills := server.gateway.connections.spills
	setStallTimeout := func(timeout time.Duration) {
		spills.budget.mutex.Lock()
		defer spills.budget.mutex.Unlock()
		spills.budget.stallTimeout = timeout
	}
	setStallTimeout(time.Hour)
	first, second := server.startStalledReader(protocol.ChainRoute, http.StatusOK), server.startStalledReader(protocol.ChainRoute, http.StatusOK)
	server.startStalledReader(protocol.ChainRoute, http.StatusServiceUnavailable)
	if actual := spills.getCacheSpareBytes(); actual != spareBytes-2*bodyBytes {
		t.Errorf("cacheSpareBytes=%d, expected %d", actual, spareBytes-2*bodyBytes)
	}
	setStallTimeout(0)
	if actual, err := io.ReadAll(server.startStalledReader(protocol.ChainRoute, http.StatusOK)); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("byteCount=%d error=%v, expected the body", len(actual), err)
	}
	if isClosedEarly(t, first) == isClosedEarly(t, second) {
		t.Error("expected exactly one stalled reader to be closed")
	}
}

func TestFailedOrStalledSpillIsARefusal(t *testing.T) {
	body := generateData(streamedListingBytes)
	failing := startSpillingServer(t, func(config *Config) { config.Cache.Directory = filepath.Join(t.TempDir(), "absent", "cache") }, body)
	stalled := startSpillingServer(t, func(*Config) {}, body)
	stalled.gateway.connections.spills.writes.TryAcquire(maxSpillWriteBytes)
	for _, server := range []*testServer{failing, stalled} {
		server.expectStatus(protocol.ChainRoute, http.StatusServiceUnavailable)
		if spilledBytes := server.gateway.connections.spills.budget.getTotalBytes(); spilledBytes > 0 {
			t.Errorf("spilledBytes=%d, expected 0", spilledBytes)
		}
	}
}

// spilledBodyBytes exceeds a socket's buffers.
const spilledBodyBytes = 8 << 20

// startSpillingServerWithLimit returns a server whose temporary files may hold limitBytes, and whose stalled readers do not yield.
func startSpillingServerWithLimit(t *testing.T, limitBytes, bodyBytes int64) *testServer {
	server := startSpillingServer(t, func(config *Config) {
		config.Cache.GetSpareBytes = func() int64 { return spareSpaceDivisor * limitBytes }
	}, make([]byte, bodyBytes))
	budget := server.gateway.connections.spills.budget
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	budget.stallTimeout = time.Hour
	return server
}

func TestSpilledPagesLeaveSpaceForTheAnswersThatCommandsNeed(t *testing.T) {
	server := startSpillingServerWithLimit(t, spillReserveDivisor*spilledBodyBytes, spilledBodyBytes)
	for range spillReserveDivisor - 1 {
		server.startStalledReader("/dashboard/files", http.StatusOK)
	}
	server.startStalledReader("/dashboard/files", http.StatusServiceUnavailable)
	server.startStalledReader(protocol.ChainRoute, http.StatusOK)
}

func TestCacheYieldsItsSpaceToASpilledResponse(t *testing.T) {
	const spareBytes = spareSpaceDivisor * spilledBodyBytes
	server := startSpillingServerWithLimit(t, spilledBodyBytes, spilledBodyBytes)
	pieces, object := server.gateway.cache, content.Object{Size: spareBytes}
	for offset := int64(0); pieces.DiskBytes() <= spareBytes-spilledBodyBytes; offset += cache.PieceSize {
		reader, err := pieces.Open(object, offset, func(_ context.Context, piece content.Span, output io.Writer) error {
			_, err := output.Write(make([]byte, piece.Length+int64(content.ProofSize(object.Size, piece))))
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
		waitUntil(t, "the piece is cached", func() bool { return pieces.Contains(object, offset) })
		reader.Close()
	}
	server.startStalledReader(protocol.ChainRoute, http.StatusOK)
	if actual := pieces.DiskBytes(); actual > spareBytes-spilledBodyBytes {
		t.Errorf("cacheBytes=%d beside spilledBytes=%d, expected at most spareBytes=%d together", actual, spilledBodyBytes, spareBytes)
	}
}

func TestReaderOfASpilledResponseDoesNotYieldWhileItProgresses(t *testing.T) {
	const bodyBytes = 4 * spilledBodyBytes
	server := startSpillingServerWithLimit(t, 2*bodyBytes, bodyBytes)
	progressing := server.startStalledReader(protocol.ChainRoute, http.StatusOK)
	budget := server.gateway.connections.spills.budget
	budget.mutex.Lock()
	for socket, charge := range budget.charges {
		charge.progressTime = charge.progressTime.Add(-2 * budget.stallTimeout)
		budget.charges[socket] = charge
	}
	budget.mutex.Unlock()
	if _, err := io.CopyN(io.Discard, progressing, bodyBytes/2); err != nil {
		t.Fatal(err)
	}
	server.startStalledReader(protocol.ChainRoute, http.StatusOK)
	server.startStalledReader(protocol.ChainRoute, http.StatusServiceUnavailable)
	if isClosedEarly(t, progressing) {
		t.Error("the progressing reader was closed")
	}
}

func TestUnreadableSpillFileDoesNotEndAResponseNormally(t *testing.T) {
	server := startSpillingServer(t, func(config *Config) {
		config.Fallback = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = writer.Write(make([]byte, spilledBodyBytes))
			if err := writer.(*pacedResponseWriter).spilled.file.Truncate(spilledBodyBytes / 2); err != nil {
				t.Error(err)
			}
		})
	})
	if !isClosedEarly(t, server.startStalledReader(protocol.ChainRoute, http.StatusOK)) {
		t.Error("half of the body looked complete")
	}
}
