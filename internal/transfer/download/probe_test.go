package download

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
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

// startPlainMirror returns a mirror that proves object, and answers plain reads with servePlain.
func startPlainMirror(t *testing.T, objects http.Handler, servePlain http.HandlerFunc) Mirror {
	routes := http.NewServeMux()
	routes.Handle(ObjectsRoute, objects)
	routes.Handle("/", servePlain)
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	return Mirror{URL: server.URL}
}

func TestProbeReportsOnlyRedirectsToTheSameObject(t *testing.T) {
	object := newTestObject(40_000)
	route := "/blake3/" + object.ID.String() + "?redirected"
	for name, test := range map[string]struct {
		location         string
		redirectedData   []byte
		isRedirectResult bool
	}{
		"same object":                 {"http://other.invalid" + route, object.data, true},
		"other object":                {"http://other.invalid/blake3/00?redirected", object.data, false},
		"lies to a redirected client": {"http://other.invalid" + route, make([]byte, object.Size), false},
	} {
		mirror := startPlainMirror(t, object.newHandler(t, new(mockMirror), sendBody), func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.RawQuery == "redirected" {
				_, _ = writer.Write(test.redirectedData)
			} else {
				http.Redirect(writer, request, test.location, http.StatusTemporaryRedirect)
			}
		})
		err := newTestDownloader(t, Options{}).Probe(t.Context(), mirror, ObjectQuery{Object: object.Object, Span: content.Span{Length: object.Size}}, true)
		redirect, isRedirect := errors.AsType[*RedirectError](err)
		if err == nil || isRedirect != test.isRedirectResult || (isRedirect && redirect.MirrorURL != "http://other.invalid") {
			t.Errorf("%s: err=%v, expected an error with isRedirect=%t", name, err, test.isRedirectResult)
		}
	}
}

func TestProbeReadsByIDAfterStatus414ForLongPathOnly(t *testing.T) {
	object, longPath := newTestObject(40_000), strings.Repeat("研究数据", 300)
	for name, test := range map[string]struct {
		path      string
		plainData []byte
		expected  error
	}{
		"long path":                 {longPath, object.data, nil},
		"long path and wrong bytes": {longPath, make([]byte, object.Size), ErrVerification},
		"long path with spaces":     {strings.Repeat("研 ", 690), object.data, nil},
		"short path":                {"short", object.data, ErrUnavailable},
	} {
		mirror := startPlainMirror(t, object.newHandler(t, new(mockMirror), sendBody), func(writer http.ResponseWriter, request *http.Request) {
			if strings.HasPrefix(request.URL.Path, "/files/") {
				writer.WriteHeader(http.StatusRequestURITooLong)
			} else {
				_, _ = writer.Write(test.plainData)
			}
		})
		query := ObjectQuery{Object: object.Object, Span: content.Span{Length: object.Size}, Path: test.path, Epoch: 1}
		if err := newTestDownloader(t, Options{}).Probe(t.Context(), mirror, query, true); !errors.Is(err, test.expected) {
			t.Errorf("%s: err=%v, expected %v", name, err, test.expected)
		}
	}
}

func TestProbeNamesThePathOnlyToExplainAFailedPlainRead(t *testing.T) {
	object := newTestObject(5000)
	objects := object.newHandler(t, new(mockMirror), func(writer http.ResponseWriter, request *http.Request, body []byte) {
		if request.URL.Query().Has("path") {
			sendStatus(http.StatusConflict, EpochHeader, "9")(writer, request, body)
		} else {
			sendBody(writer, request, body)
		}
	})
	mirror := startPlainMirror(t, objects, func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(make([]byte, object.Size)) })
	for _, test := range []struct {
		epoch    uint64
		isPlain  bool
		expected error
	}{{8, false, nil}, {8, true, ErrStale}, {9, true, ErrVerification}} {
		query := ObjectQuery{Object: object.Object, Span: content.Span{Length: object.Size}, Path: "a b&c", Epoch: test.epoch}
		if err := newTestDownloader(t, Options{}).Probe(t.Context(), mirror, query, test.isPlain); !errors.Is(err, test.expected) {
			t.Errorf("epoch=%d isPlain=%t: err=%v, expected %v", test.epoch, test.isPlain, err, test.expected)
		}
	}
}
