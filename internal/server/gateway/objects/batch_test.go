package objects_test

import (
	"encoding/binary"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/blocklist"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/bandwidth"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// testBatch builds a request and its expected response.
type testBatch struct {
	download.BatchQuery
	statuses, bodies []byte
}

func (b *testBatch) addSpan(object content.Object, span content.Span, status int, body []byte) {
	b.Spans = append(b.Spans, download.ObjectSpan{Object: object, Span: span})
	b.statuses, b.bodies = binary.BigEndian.AppendUint16(b.statuses, uint16(status)), append(b.bodies, body...)
}

func (b *testBatch) addObject(object content.Object, status int, body []byte) {
	b.addSpan(object, content.Span{Length: object.Size}, status, body)
}

func (b *testBatch) expectResponse(server *gatewaytest.Server) {
	server.T.Helper()
	server.ExpectBody(string(b.AppendTarget(nil)), slices.Concat(b.statuses, b.bodies))
}

func TestBatchGivesEachSpanTheAnswerOfItsOwnRequest(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	server := gatewaytest.StartServer(t, catalog)
	blocked, _ := blocklist.Parse([]string{"blocked"})
	server.Gateway.Reader.SetBlocked(blocked)
	var batch testBatch
	for _, size := range []int{1, 30_000, 30_001, 30_002, 200_000, 5} {
		data := gatewaytest.GenerateData(size)
		batch.addObject(gatewaytest.Publish(catalog, strconv.Itoa(size), data, server), http.StatusOK, data)
	}
	large, span := gatewaytest.GenerateData(3<<20), content.Span{Offset: 1 << 20, Length: 2 * content.GroupSize}
	object := gatewaytest.Publish(catalog, "large", large, server)
	batch.addObject(catalog.Commit("elsewhere", []byte("elsewhere")), http.StatusNotFound, nil)
	batch.addObject(gatewaytest.Publish(catalog, "blocked", []byte("blocked"), server), http.StatusUnavailableForLegalReasons, nil)
	batch.addSpan(object, span, http.StatusOK, gatewaytest.EncodeSpan(large, span))
	batch.addObject(gatewaytest.Publish(catalog, "retired", []byte("retired"), server), http.StatusGone, nil)
	catalog.Commit("retired", nil)
	for _, text := range []string{"uncertified", "uncertified too"} {
		batch.addObject(gatewaytest.Publish(gatewaytest.NewCatalog(), "f", []byte(text), server), http.StatusNotFound, nil)
	}
	batch.addObject(content.Object{ID: object.ID, Size: 7}, http.StatusBadRequest, nil)
	batch.expectResponse(server)
	server.ExpectStatus(download.BatchRoute+"?spans=AAAA", http.StatusBadRequest)
}

func TestLaggingHolderServesABatchOfNewFiles(t *testing.T) {
	newest := gatewaytest.NewCatalog()
	holder := gatewaytest.StartServer(t, searchingCatalog{gatewaytest.LaggingCatalog{Catalog: gatewaytest.NewCatalog(), Newest: newest}})
	var batch testBatch
	for _, path := range []string{"a", "b", "c"} {
		batch.addObject(gatewaytest.Publish(newest, path, []byte(path), holder), http.StatusOK, []byte(path))
	}
	batch.expectResponse(holder)
}

func TestOnlyTheTokenOfItsOwnSpansLetsABatchReadStagedObjects(t *testing.T) {
	catalog, member := gatewaytest.NewCatalog(), signing.GenerateKey()
	catalog.HasStaged.Store(true)
	server := gatewaytest.StartServer(t, catalog, acceptTokensOf(member, signing.GenerateKey()))
	var signed, other testBatch
	for _, text := range []string{"a", "b", "c"} {
		object := gatewaytest.Publish(gatewaytest.NewCatalog(), "f", []byte(text), server)
		if other.addObject(object, http.StatusNotFound, nil); text != "c" {
			signed.addObject(object, http.StatusOK, []byte(text))
		}
	}
	signed.Token = signed.DescribeForToken().SignToken(download.PurposeRepair, member, signing.Hash{}, server.ID)
	other.Token = signed.Token
	signed.expectResponse(server)
	other.expectResponse(server)
}

func TestBatchCountsTowardTheMonthlyCap(t *testing.T) {
	catalog, data := gatewaytest.NewCatalog(), gatewaytest.GenerateData(30_000)
	server := gatewaytest.StartServer(t, catalog, func(config *gateway.Config) {
		config.Bandwidth = bandwidth.New(bandwidth.Config{BytesPerMonth: 100_000, UsageFile: filepath.Join(t.TempDir(), "usage")})
	})
	var batch testBatch
	for range 2 {
		batch.addObject(gatewaytest.Publish(catalog, "f", data, server), http.StatusOK, data)
	}
	batch.expectResponse(server)
	server.ExpectStatus(string(batch.AppendTarget(nil)), http.StatusTooManyRequests)
}
