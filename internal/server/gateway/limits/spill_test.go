package limits_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
	"weak"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/limits"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/cache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// startSpillingServer returns a server without response memory, whose Fallback writes parts.
func startSpillingServer(t *testing.T, configure func(*gateway.Config), parts ...[]byte) *gatewaytest.Server {
	server := gatewaytest.StartServer(t, gatewaytest.NewCatalog(), func(config *gateway.Config) {
		config.Fallback = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			for _, part := range parts {
				_, _ = writer.Write(part)
			}
		})
	}, configure)
	exhaustResponseBudget(server)
	return server
}

func TestLargeAnswersAreCompleteWhileOthersHoldAllResponseMemory(t *testing.T) {
	parts := [][]byte{gatewaytest.GenerateData(streamedListingBytes + 1), []byte("small"), gatewaytest.GenerateData(limits.SmallResponseBytes + 1)}
	server := startSpillingServer(t, func(*gateway.Config) {}, parts...)
	for _, target := range []string{protocol.SmallQueryRoute + "query", protocol.ChainRoute, "/dashboard/files"} {
		if actual := server.Fetch(http.MethodGet, target); actual.Status != http.StatusOK || !bytes.Equal(actual.Body, slices.Concat(parts...)) {
			t.Errorf("GET %s: status=%d byteCount=%d, expected the parts in order", target, actual.Status, len(actual.Body))
		}
		if status := server.Fetch(http.MethodHead, target).Status; status != http.StatusOK {
			t.Errorf("HEAD %s: status=%d, expected 200", target, status)
		}
	}
	server.Stop()
	entries, err := os.ReadDir(filepath.Join(server.Directory, "cache"))
	if spilledBytes := server.Gateway.Connections.SpillBudget().GetTotalBytes(); err != nil || len(entries) > 0 || spilledBytes > 0 {
		t.Errorf("entries=%v error=%v spilledBytes=%d, expected no remaining file or charge", entries, err, spilledBytes)
	}
}

func TestS3PageIsFullWhileOthersHoldAllResponseMemory(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	for index := range maxKeyCount {
		path := fmt.Sprintf("%s%04d", strings.Repeat("n", 200), index)
		catalog.Epochs[0][path] = lookup.File{Path: path}
	}
	server := gatewaytest.StartServer(t, catalog)
	exhaustResponseBudget(server)
	if keys, _ := server.FetchKeys(url.Values{"list-type": {"2"}}); len(keys) != maxKeyCount {
		t.Errorf("keyCount=%d, expected %d", len(keys), maxKeyCount)
	}
}

func TestSpilledResponseKeepsNoCopyInMemory(t *testing.T) {
	written := make(chan weak.Pointer[byte], 1)
	server := startSpillingServer(t, func(config *gateway.Config) {
		config.Fallback = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			data := make([]byte, 16<<20) // A socket's buffers hold less.
			written <- weak.Make(&data[0])
			_, _ = writer.Write(data)
		})
	})
	server.StartStalledReader(protocol.ChainRoute, http.StatusOK)
	pointer := <-written
	runtime.GC()
	if pointer.Value() != nil {
		t.Error("the body is reachable while its reader is stalled")
	}
}

func TestSpilledResponsesStayWithinTheSpareSpace(t *testing.T) {
	const bodyBytes, spareBytes = 8 << 20, 2 * limits.SpareSpaceDivisor * (8 << 20) // Two bodies fit.
	expected := gatewaytest.GenerateData(bodyBytes)
	server := startSpillingServer(t, func(config *gateway.Config) { config.Cache.GetSpareBytes = func() int64 { return spareBytes } }, expected)
	spills := server.Gateway.Connections.Spills()
	setStallTimeout := server.Gateway.Connections.SpillBudget().SetStallTimeout
	setStallTimeout(time.Hour)
	first, second := server.StartStalledReader(protocol.ChainRoute, http.StatusOK), server.StartStalledReader(protocol.ChainRoute, http.StatusOK)
	server.StartStalledReader(protocol.ChainRoute, http.StatusServiceUnavailable)
	if actual := spills.GetCacheSpareBytes(); actual != spareBytes-2*bodyBytes {
		t.Errorf("cacheSpareBytes=%d, expected %d", actual, spareBytes-2*bodyBytes)
	}
	setStallTimeout(0)
	if actual, err := io.ReadAll(server.StartStalledReader(protocol.ChainRoute, http.StatusOK)); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("byteCount=%d error=%v, expected the body", len(actual), err)
	}
	if gatewaytest.IsClosedEarly(t, first) == gatewaytest.IsClosedEarly(t, second) {
		t.Error("expected exactly one stalled reader to be closed")
	}
}

func TestFailedOrStalledSpillIsARefusal(t *testing.T) {
	body := gatewaytest.GenerateData(streamedListingBytes)
	failing := startSpillingServer(t, func(config *gateway.Config) { config.Cache.Directory = filepath.Join(t.TempDir(), "absent", "cache") }, body)
	stalled := startSpillingServer(t, func(*gateway.Config) {}, body)
	stalled.Gateway.Connections.StallSpillWrites()
	for _, server := range []*gatewaytest.Server{failing, stalled} {
		server.ExpectStatus(protocol.ChainRoute, http.StatusServiceUnavailable)
		if spilledBytes := server.Gateway.Connections.SpillBudget().GetTotalBytes(); spilledBytes > 0 {
			t.Errorf("spilledBytes=%d, expected 0", spilledBytes)
		}
	}
}

// spilledBodyBytes exceeds a socket's buffers.
const spilledBodyBytes = 8 << 20

// startSpillingServerWithLimit returns a server whose temporary files may hold limitBytes, and whose stalled readers do not yield.
func startSpillingServerWithLimit(t *testing.T, limitBytes, bodyBytes int64) *gatewaytest.Server {
	server := startSpillingServer(t, func(config *gateway.Config) {
		config.Cache.GetSpareBytes = func() int64 { return limits.SpareSpaceDivisor * limitBytes }
	}, make([]byte, bodyBytes))
	budget := server.Gateway.Connections.SpillBudget()
	budget.SetStallTimeout(time.Hour)
	return server
}

func TestSpilledPagesLeaveSpaceForTheAnswersThatCommandsNeed(t *testing.T) {
	server := startSpillingServerWithLimit(t, limits.SpillReserveDivisor*spilledBodyBytes, spilledBodyBytes)
	for range limits.SpillReserveDivisor - 1 {
		server.StartStalledReader("/dashboard/files", http.StatusOK)
	}
	server.StartStalledReader("/dashboard/files", http.StatusServiceUnavailable)
	server.StartStalledReader(protocol.ChainRoute, http.StatusOK)
}

func TestCacheYieldsItsSpaceToASpilledResponse(t *testing.T) {
	const spareBytes = limits.SpareSpaceDivisor * spilledBodyBytes
	server := startSpillingServerWithLimit(t, spilledBodyBytes, spilledBodyBytes)
	pieces, object := server.Gateway.Reader.Cache(), content.Object{Size: spareBytes}
	for offset := int64(0); pieces.DiskBytes() <= spareBytes-spilledBodyBytes; offset += cache.PieceSize {
		reader, err := pieces.Open(object, offset, func(_ context.Context, piece content.Span, output io.Writer) error {
			_, err := output.Write(make([]byte, piece.Length+int64(content.ProofSize(object.Size, piece))))
			return err
		})
		require.NoError(t, err)
		require.WaitUntil(t, time.Minute, "the piece is cached", func() bool { return pieces.Contains(object, offset) })
		reader.Close()
	}
	server.StartStalledReader(protocol.ChainRoute, http.StatusOK)
	if actual := pieces.DiskBytes(); actual > spareBytes-spilledBodyBytes {
		t.Errorf("cacheBytes=%d beside spilledBytes=%d, expected at most spareBytes=%d together", actual, spilledBodyBytes, spareBytes)
	}
}

func TestReaderOfASpilledResponseDoesNotYieldWhileItProgresses(t *testing.T) {
	const bodyBytes = 4 * spilledBodyBytes
	server := startSpillingServerWithLimit(t, 2*bodyBytes, bodyBytes)
	progressing := server.StartStalledReader(protocol.ChainRoute, http.StatusOK)
	budget := server.Gateway.Connections.SpillBudget()
	budget.BackdateProgress()
	if _, err := io.CopyN(io.Discard, progressing, bodyBytes/2); err != nil {
		t.Fatal(err)
	}
	server.StartStalledReader(protocol.ChainRoute, http.StatusOK)
	server.StartStalledReader(protocol.ChainRoute, http.StatusServiceUnavailable)
	if gatewaytest.IsClosedEarly(t, progressing) {
		t.Error("the progressing reader was closed")
	}
}

func TestUnreadableSpillFileDoesNotEndAResponseNormally(t *testing.T) {
	server := startSpillingServer(t, func(config *gateway.Config) {
		config.Fallback = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = writer.Write(make([]byte, spilledBodyBytes))
			spilled := (*os.File)(reflect.ValueOf(writer).Elem().FieldByName("spilled").FieldByName("File").UnsafePointer())
			if err := spilled.Truncate(spilledBodyBytes / 2); err != nil {
				t.Error(err)
			}
		})
	})
	if !gatewaytest.IsClosedEarly(t, server.StartStalledReader(protocol.ChainRoute, http.StatusOK)) {
		t.Error("half of the body looked complete")
	}
}
