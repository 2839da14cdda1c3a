package repairer

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

type fixedMirrorDownloader struct {
	*download.Downloader
	url string
}

func (d fixedMirrorDownloader) Read(ctx context.Context, request download.Request, output io.Writer) (download.Result, error) {
	request.Mirrors, request.Locator = []download.Mirror{{URL: d.url, Verified: true}}, nil
	return d.Downloader.Read(ctx, request, output)
}

// encodeResponse returns the body of a read of whole objects.
func encodeResponse(request *http.Request, contents map[content.ID][]byte) (body []byte) {
	if query, err := download.ParseObjectQuery(strings.TrimPrefix(request.URL.Path, download.ObjectsRoute), request.URL.RawQuery); err == nil {
		return gatewaytest.EncodeSpan(contents[query.Object.ID], query.Span)
	}
	batch, _ := download.ParseBatchQuery(request.URL.RawQuery)
	body = bytes.Repeat([]byte{0, http.StatusOK}, len(batch.Spans))
	for _, requested := range batch.Spans {
		body = append(body, contents[requested.Object.ID]...)
	}
	return body
}

func TestSlowLinkIsNoStallWithTheRealDownloader(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 4)
	f.stallTimeout = 2 * time.Second // The link needs 4 s for the files that are fetched together.
	link := rate.NewLimiter(1_000_000, content.GroupSize)
	var files [][]byte
	for index := range 16 {
		files = append(files, bytes.Repeat([]byte{byte(index)}, 250<<10))
	}
	objects := f.describe(0, files...)
	mirror := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var body []byte
		f.edit(func() { body = encodeResponse(request, f.contents) })
		writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
		for len(body) > 0 && link.WaitN(request.Context(), min(len(body), content.GroupSize)) == nil {
			count, _ := writer.Write(body[:min(len(body), content.GroupSize)])
			writer.(http.Flusher).Flush()
			body = body[count:]
		}
	}))
	defer mirror.Close()
	f.config.Downloader = fixedMirrorDownloader{download.New(download.Options{}), mirror.URL}
	failed, err := f.pullInRealTime(t.Context(), task{}, objects)
	if actual := f.countStored(objects); actual != len(objects) {
		t.Errorf("storedCount=%d failedShardCount=%d err=%v, expected %d stored", actual, len(failed), err, len(objects))
	}
}
