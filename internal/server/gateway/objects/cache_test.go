package objects_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/cache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

func TestServerWithoutTheObjectFetchesOnlyForASpreadRead(t *testing.T) {
	catalog, data := gatewaytest.NewCatalog(), gatewaytest.GenerateData(2*cache.PieceSize+12345)
	holder, server := gatewaytest.StartServer(t, catalog), gatewaytest.StartServer(t, catalog)
	object := gatewaytest.Publish(catalog, "f", data, holder)
	released := make(chan struct{})
	catalog.Holders = []download.Mirror{startGatedMirror(holder, func(request *http.Request) {
		if request.URL.Query().Has("spread") {
			t.Errorf("the fetch %s may loop", request.URL)
		}
		select {
		case <-released:
		case <-request.Context().Done():
		}
	})}
	span := content.AlignSpan(object.Size, cache.PieceSize+100_000, 50_000)
	server.ExpectStatus(gatewaytest.FormatSpanTarget(object, span, 0), http.StatusNotFound)

	response, err := (&http.Client{Transport: server.Transport, Timeout: time.Minute}).Get(server.URL + gatewaytest.FormatSpanTarget(object, span, 1))
	close(released)
	if err != nil {
		t.Fatalf("no header before the holder answered: %v", err)
	}
	defer func() { _ = response.Body.Close() }()
	actual, err := io.ReadAll(response.Body)
	if err != nil || !bytes.Equal(actual, gatewaytest.EncodeSpan(data, span)) || response.Header.Get(download.FetchingHeader) != "1" {
		t.Fatalf("header=%v with %d bytes, %v; expected a fetched span", response.Header, len(actual), err)
	}
	for offset := int64(0); offset < object.Size; offset += cache.PieceSize {
		piece := cache.FindPiece(object.Size, offset)
		server.ExpectBody(gatewaytest.FormatSpanTarget(object, piece, 1), gatewaytest.EncodeSpan(data, piece))
	}

	catalog.SetMirrors()
	cached := server.Fetch("GET", gatewaytest.FormatSpanTarget(object, span, 0))
	if !bytes.Equal(cached.Body, gatewaytest.EncodeSpan(data, span)) || cached.Header.Get(download.FetchingHeader) != "" || !server.Gateway.Objects.HasSpan(object, span) {
		t.Errorf("status=%d header=%v, expected the span from the cache", cached.Status, cached.Header)
	}
	server.ExpectBody("/files/f", data)
	server.ExpectStatus(gatewaytest.FormatSpanTarget(object, content.AlignSpan(object.Size, cache.PieceSize-1, 2), 1), http.StatusNotFound)
}

// startGatedMirror returns another address of holder, which calls beforeResponse for each request.
func startGatedMirror(holder *gatewaytest.Server, beforeResponse func(*http.Request)) download.Mirror {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		beforeResponse(request)
		holder.Gateway.ServeHTTP(writer, request)
	}))
	holder.T.Cleanup(server.Close)
	return download.Mirror{ID: signing.GenerateKey().Public(), URL: server.URL, Verified: true}
}
