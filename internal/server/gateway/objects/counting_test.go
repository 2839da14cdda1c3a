package objects_test

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/usage"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

func TestFirstPartIsCountedForAtMostTheRestOfItsPiece(t *testing.T) {
	const partBytes = content.GroupSize
	var countedBytes atomic.Int64
	catalog := gatewaytest.NewCatalog()
	server := gatewaytest.StartServer(t, catalog, func(config *gateway.Config) {
		config.Usage = func(_ string, counts usage.Counts) { countedBytes.Add(counts.ByteCount) }
	})
	query := download.ObjectQuery{Object: gatewaytest.Publish(catalog, "f", gatewaytest.GenerateData(2<<20), server), Span: content.Span{Offset: partBytes, Length: partBytes}}
	for header, expected := range map[string]int64{"1032192": 1<<20 - partBytes, "1032193": partBytes, "": partBytes, "0": partBytes, "-1": partBytes, "all": partBytes} {
		response := server.Fetch(http.MethodGet, string(query.AppendTarget(nil)), usage.CountedBytesHeader, header)
		if actual := countedBytes.Swap(0); response.Status != http.StatusOK || actual != expected {
			t.Errorf("header=%q: status=%d countedBytes=%d, expected %d", header, response.Status, actual, expected)
		}
	}
}
