package gateway

import (
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

func (s *testServer) hasResponseCharge(clientAddress net.Addr) bool {
	budget := s.gateway.connections.responses
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	for socket := range budget.charges {
		if socket.RemoteAddr().String() == clientAddress.String() {
			return true
		}
	}
	return false
}

// exhaustResponseBudget charges all of the budget to clients that never stall.
func (s *testServer) exhaustResponseBudget() {
	table := s.gateway.connections
	table.responses.mutex.Lock()
	table.responses.stallTimeout = time.Hour
	table.responses.mutex.Unlock()
	for index, err := byte(0), error(nil); err == nil; index++ {
		reader := &clientSocket{table: table, client: netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, 0, index}), 32)}
		reader.mayUseReserve.Store(true)
		err = reader.chargeResponse(streamedListingBytes)
	}
	table.responses.mutex.Lock()
	defer table.responses.mutex.Unlock()
	if table.responses.totalBytes != maxLargeResponseBytes {
		s.t.Fatalf("totalBytes=%d, expected %d", table.responses.totalBytes, maxLargeResponseBytes)
	}
}

func TestListingsAreCompleteWhileOthersHoldAllResponseMemory(t *testing.T) {
	catalog := newFakeCatalog()
	var paths []string
	for index := range 300 {
		paths = append(paths, fmt.Sprintf("%04d-a", index), fmt.Sprintf("%04d/a", index), fmt.Sprintf("%04d0", index))
	}
	for _, path := range paths {
		catalog.epochs[0][path] = File{Path: path}
	}
	expected := startServer(t, catalog).fetch(http.MethodGet, "/files/").body
	server := startServer(t, catalog, func(config *Config) { config.Cache.Directory = "" }) // No page is spilled.
	server.exhaustResponseBudget()
	server.expectBody("/files/", expected)

	var actual []string
	for parameters, isTruncated := (url.Values{"list-type": {"2"}}), true; isTruncated; {
		keys, page := server.fetchKeys(parameters)
		actual, isTruncated = append(actual, keys...), page.IsTruncated
		parameters.Set("continuation-token", page.NextContinuationToken)
	}
	if !slices.Equal(actual, paths) {
		t.Errorf("the S3 listing has keyCount=%d, expected the %d paths", len(actual), len(paths))
	}
}

func TestKnownIssueSteadyReadersRefuseALargeAnswerOnAFullDisk(t *testing.T) {
	server := startServer(t, newFakeCatalog(), func(config *Config) {
		config.Cache.GetSpareBytes = func() int64 { return 0 }
		config.Fallback = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = writer.Write(make([]byte, streamedListingBytes))
		})
	})
	server.exhaustResponseBudget()
	status := server.fetch(http.MethodGet, protocol.ChainRoute).status
	knownissue.ExpectFailure(t, status == http.StatusOK, "status=%d while 64 clients each read one large answer", status)
}
