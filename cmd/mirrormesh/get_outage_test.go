package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

func TestGetWithFewJobsEndsWhenNoServerAnswers(t *testing.T) {
	f := newReaderFixture(t, 1)
	files := map[string][]byte{}
	for index := range 50 {
		files[fmt.Sprint("set/", index)] = []byte{byte(index)}
	}
	f.Publish(files)
	var isDown atomic.Bool
	f.Servers[0].SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if apitest.IsObjectRequest(request) || request.URL.Path == download.BatchRoute || isDown.Load() {
			isDown.Store(true)
			panic(http.ErrAbortHandler)
		}
		honest.ServeHTTP(writer, request)
	})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for range 30 { // The failure races with the request of the next file.
		isDown.Store(false)
		if actual := runCommandLine(ctx, []string{"get", "-r", "set", "-j", "1"}, io.Discard, io.Discard); actual != exitUnavailable || ctx.Err() != nil {
			t.Fatalf("exitCode=%d with context error %v, expected %d before the timeout", actual, ctx.Err(), exitUnavailable)
		}
	}
}

func TestGetOfARangeOutlastsAnOutage(t *testing.T) {
	f := newReaderFixture(t, 1)
	data := make([]byte, 3*download.PieceSize)
	for index := range data {
		data[index] = byte(index % 251)
	}
	f.Publish(map[string][]byte{"file": data})
	// Only the first piece is served until the outage ends.
	getOutageEnd := sync.OnceValue(func() time.Time { return time.Now().Add(3 * time.Second) })
	f.Servers[0].SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		query, err := download.ParseObjectQuery(strings.TrimPrefix(request.URL.Path, download.ObjectsRoute), request.URL.RawQuery)
		isLaterPiece := request.URL.Path == download.BatchRoute || (err == nil && query.Span.End() > download.PieceSize)
		if isLaterPiece && time.Now().Before(getOutageEnd()) {
			panic(http.ErrAbortHandler)
		}
		honest.ServeHTTP(writer, request)
	})
	if actual := f.run(exitSuccess, "get", "file", "--range", "5-", "-o", "-"); !bytes.Equal([]byte(actual), data[5:]) {
		t.Errorf("get printed other bytes than the range: length=%d, expected %d", len(actual), len(data)-5)
	}
}
