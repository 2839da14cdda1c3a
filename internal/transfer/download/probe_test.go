package download

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

func TestProbeFindsAMirrorThatLiesOnlyToPlainClients(t *testing.T) {
	object := newTestObject(40_000)
	for _, test := range []struct {
		plainData []byte
		expected  error
	}{{object.data, nil}, {make([]byte, object.Size), ErrVerification}, {object.data[:20_000], ErrVerification}} {
		servePlain := func(writer http.ResponseWriter, request *http.Request) {
			http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(test.plainData))
		}
		routes := http.NewServeMux()
		routes.Handle(ObjectsRoute, object.newHandler(t, new(mockMirror), sendBody))
		routes.HandleFunc("/files/d/a%20b%3F", servePlain)
		routes.HandleFunc("/blake3/"+object.ID.String(), servePlain)
		server := httptest.NewServer(routes)
		t.Cleanup(server.Close)
		for _, query := range []ObjectQuery{
			{Object: object.Object, Span: content.Span{Length: object.Size}},
			{Object: object.Object, Span: content.Span{Offset: content.GroupSize, Length: content.GroupSize}, Path: "d/a b?"},
		} {
			if err := newTestDownloader(t, Options{}).Probe(t.Context(), Mirror{URL: server.URL}, query, true); !errors.Is(err, test.expected) {
				t.Errorf("Probe(%+v) = %v, expected %v", query.Span, err, test.expected)
			}
		}
	}
}
