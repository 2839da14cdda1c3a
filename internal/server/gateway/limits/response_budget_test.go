package limits_test

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/limits"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

// streamedListingBytes is the charge of a long listing, and maxKeyCount the size of a full S3 page.
const streamedListingBytes, maxKeyCount = 512 << 10, 1000

// exhaustResponseBudget charges all of the budget to clients that never stall.
func exhaustResponseBudget(s *gatewaytest.Server) {
	table := s.Gateway.Connections
	table.Responses().SetStallTimeout(time.Hour)
	for index, err := byte(0), error(nil); err == nil; index++ {
		reader := table.NewIdleSocket(index)
		reader.MayUseReserve.Store(true)
		err = reader.ChargeResponse(streamedListingBytes)
	}
	if table.Responses().GetTotalBytes() != limits.MaxLargeResponseBytes {
		s.T.Fatalf("totalBytes=%d, expected %d", table.Responses().GetTotalBytes(), limits.MaxLargeResponseBytes)
	}
}

func TestListingsAreCompleteWhileOthersHoldAllResponseMemory(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	var paths []string
	for index := range 300 {
		paths = append(paths, fmt.Sprintf("%04d-a", index), fmt.Sprintf("%04d/a", index), fmt.Sprintf("%04d0", index))
	}
	for _, path := range paths {
		catalog.Epochs[0][path] = lookup.File{Path: path}
	}
	expected := gatewaytest.StartServer(t, catalog).Fetch(http.MethodGet, "/files/").Body
	server := gatewaytest.StartServer(t, catalog, func(config *gateway.Config) { config.Cache.Directory = "" }) // No page is spilled.
	exhaustResponseBudget(server)
	server.ExpectBody("/files/", expected)

	var actual []string
	for parameters, isTruncated := (url.Values{"list-type": {"2"}}), true; isTruncated; {
		keys, page := server.FetchKeys(parameters)
		actual, isTruncated = append(actual, keys...), page.IsTruncated
		parameters.Set("continuation-token", page.NextContinuationToken)
	}
	if !slices.Equal(actual, paths) {
		t.Errorf("the S3 listing has keyCount=%d, expected the %d paths", len(actual), len(paths))
	}
}

func TestKnownIssueSteadyReadersRefuseALargeAnswerOnAFullDisk(t *testing.T) {
	server := gatewaytest.StartServer(t, gatewaytest.NewCatalog(), func(config *gateway.Config) {
		config.Cache.GetSpareBytes = func() int64 { return 0 }
		config.Fallback = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = writer.Write(make([]byte, streamedListingBytes))
		})
	})
	exhaustResponseBudget(server)
	status := server.Fetch(http.MethodGet, protocol.ChainRoute).Status
	knownissue.ExpectFailure(t, status == http.StatusOK, "status=%d while 64 clients each read one large answer", status)
}
