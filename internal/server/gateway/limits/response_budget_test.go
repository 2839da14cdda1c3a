package limits_test

import (
	"context"
	"errors"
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
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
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

func TestPausedZIPDoesNotYieldToListings(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	server := gatewaytest.StartServer(t, catalog)
	object := gatewaytest.Publish(catalog, "0", gatewaytest.GenerateData(4<<10), server)
	for index := range 5000 {
		catalog.Epochs[1][fmt.Sprint(index)] = lookup.File{Path: fmt.Sprint(index), Object: object}
	}
	body, table := server.StartStalledReader("/epochs/1/zip/", http.StatusOK), server.Gateway.Connections
	table.Responses().SetStallTimeout(time.Hour)
	table.Responses().BackdateProgress()
	for index, err := byte(0), error(nil); err == nil; index++ {
		err = table.NewIdleSocket(index).ChargeResponse(streamedListingBytes)
	}
	if gatewaytest.IsClosedEarly(t, body) {
		t.Error("the ZIP was cut short")
	}
}

func TestNoConnectionIsClosedUnlessThatMakesRoom(t *testing.T) {
	server := gatewaytest.StartServer(t, gatewaytest.NewCatalog())
	table, client := server.Gateway.Connections, server.DialFrom("127.0.0.1")
	for len(table.ListSockets()) == 0 {
		time.Sleep(time.Millisecond)
	}
	table.Responses().SetStallTimeout(time.Hour)
	require.NoError(t, table.ListSockets()[0].ChargeResponse(20<<10))
	table.Responses().BackdateProgress()
	for index, err := byte(0), error(nil); err == nil; index++ {
		err = table.NewIdleSocket(index).ChargeResponse(streamedListingBytes - 4<<10)
	}
	client.RequestAll("/other", http.StatusNotFound)
}

// Any other error would be logged as a warning for each request.
func TestChargeOnAClosedConnectionFailsAsACancellation(t *testing.T) {
	server := gatewaytest.StartServer(t, gatewaytest.NewCatalog())
	server.DialFrom("127.0.0.1").RequestAll("/other", http.StatusNotFound)
	socket := server.Gateway.Connections.ListSockets()[0]
	require.NoError(t, socket.Close())
	if err := socket.ChargeResponse(streamedListingBytes); !errors.Is(err, context.Canceled) {
		t.Errorf("ChargeResponse = %v, expected %v", err, context.Canceled)
	}
}
