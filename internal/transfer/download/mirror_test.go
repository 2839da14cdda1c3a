package download

import (
	"bytes"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

type testObject struct {
	content.Object
	data, tree []byte
}

func newTestObject(size int) *testObject {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size), byte(size >> 8)}).Read(data)
	tree, _ := content.ComputeTree(data)
	return &testObject{Object: content.DescribeBytes(data), data: data, tree: tree}
}

// behavior sends a mock mirror's response, given the correct body.
type behavior func(writer http.ResponseWriter, request *http.Request, body []byte)

type mockMirror struct {
	Mirror
	server       *httptest.Server
	requestCount atomic.Int64
}

func (o *testObject) newHandler(t testing.TB, mirror *mockMirror, respond behavior) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == protocol.EpochRoute {
			respond(writer, request, []byte("{}")) // A probe fares as a read would.
			return
		}
		mirror.requestCount.Add(1)
		_, idText, _ := strings.Cut(request.URL.Path, ObjectsRoute)
		query, err := ParseObjectQuery(idText, request.URL.RawQuery)
		if err != nil {
			t.Errorf("ParseObjectQuery(%s): %v", request.URL, err)
			return
		}
		body, err := content.AppendProof(nil, bytes.NewReader(o.tree), o.Size, query.Span)
		if err != nil {
			t.Errorf("AppendProof(%+v): %v", query.Span, err)
		}
		respond(writer, request, append(body, o.data[query.Span.Offset:query.Span.End()]...))
	})
}

func (o *testObject) startMirror(t testing.TB, respond behavior) *mockMirror {
	mirror := new(mockMirror)
	mirror.server = httptest.NewServer(o.newHandler(t, mirror, respond))
	t.Cleanup(mirror.server.Close)
	mirror.Mirror = Mirror{ID: signing.GenerateKey().Public(), URL: mirror.server.URL, Verified: true}
	return mirror
}

// asUnverified makes the downloader try the mirror after the verified ones.
func (m *mockMirror) asUnverified() Mirror {
	mirror := m.Mirror
	mirror.Verified = false
	return mirror
}

func newTestDownloader(t testing.TB, options Options) *Downloader {
	downloader := New(options)
	t.Cleanup(downloader.Close)
	return downloader
}

func sendBody(writer http.ResponseWriter, _ *http.Request, body []byte) {
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, _ = writer.Write(body)
}

func sendChunked(writer http.ResponseWriter, _ *http.Request, body []byte) {
	writer.(http.Flusher).Flush()
	_, _ = writer.Write(body)
}

func flipLastByte(writer http.ResponseWriter, request *http.Request, body []byte) {
	body[len(body)-1] ^= 1
	sendBody(writer, request, body)
}

func flipFirstByte(writer http.ResponseWriter, request *http.Request, body []byte) {
	body[0] ^= 1
	sendBody(writer, request, body)
}

func shiftByOneGroup(writer http.ResponseWriter, request *http.Request, body []byte) {
	split := len(body) - min(content.GroupSize, len(body)/2)
	sendBody(writer, request, append(bytes.Clone(body[split:]), body[:split]...))
}

func sendAdvertisement(writer http.ResponseWriter, request *http.Request, _ []byte) {
	sendBody(writer, request, []byte("<html>advertisement</html>"))
}

func truncateBody(writer http.ResponseWriter, _ *http.Request, body []byte) {
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, _ = writer.Write(body[:len(body)/2])
}

func trickleBody(writer http.ResponseWriter, request *http.Request, body []byte) {
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	for index := 0; index < len(body) && request.Context().Err() == nil; index++ {
		_, _ = writer.Write(body[index : index+1])
		writer.(http.Flusher).Flush()
		time.Sleep(20 * time.Millisecond)
	}
}

func neverRespond(_ http.ResponseWriter, request *http.Request, _ []byte) { <-request.Context().Done() }

func sendStatus(status int, headers ...string) behavior {
	return func(writer http.ResponseWriter, _ *http.Request, _ []byte) {
		for index := 0; index < len(headers); index += 2 {
			writer.Header().Set(headers[index], headers[index+1])
		}
		http.Error(writer, "refused", status)
	}
}
