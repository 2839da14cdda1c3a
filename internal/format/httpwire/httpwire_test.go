package httpwire_test

import (
	"bufio"
	"net/http"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/httpwire"
)

var isRequestAccepted = map[string]bool{
	"GET /files/a%20b?epoch=1 HTTP/1.1\r\nhost: h\r\nRange:  bytes=1-\t\r\nrange: 5\r\n\r\n": true,
	"HEAD // HTTP/1.1\r\nHost: [::1]:80\r\nConnection: Keep-Alive\r\n\r\n":                   true,
	"GET / HTTP/1.1\r\nHost: h\r\n folded\r\n\r\n":                                           false,
	"GET / HTTP/1.1\nHost: h\n\n":                                                            false,
	"GET / HTTP/1.0\r\nHost: h\r\n\r\n":                                                      false,
	"GET / / HTTP/1.1\r\nHost: h\r\n\r\n":                                                    false,
	"GET /%zz HTTP/1.1\r\nHost: h\r\n\r\n":                                                   false,
	"GET http://h/ HTTP/1.1\r\nHost: h\r\n\r\n":                                              false,
	"GET / HTTP/1.1\r\n\r\n":                                                                 false,
	"GET / HTTP/1.1\r\nHost: a b\r\n\r\n":                                                    false,
	"GET / HTTP/1.1\r\nHost: h\r\nHost: h\r\n\r\n":                                           false,
	"GET / HTTP/1.1\r\nHost: h\r\nContent-Length: 5\r\n\r\n":                                 false,
	"GET / HTTP/1.1\r\nHost: h\r\nContent-Length : 5\r\n\r\n":                                false,
	"GET / HTTP/1.1\r\nHost: h\r\nA: b\rContent-Length: 5\r\n\r\n":                           false,
	"GET / HTTP/1.1\r\nHost: h\r\nTRANSFER-encoding: chunked\r\n\r\n":                        false,
	"GET / HTTP/1.1\r\nHost: h\r\nConnection: close\r\n\r\n":                                 false,
	"GET / HTTP/1.1\r\nHost: h\r\nExpect: 100-continue\r\n\r\n":                              false,
	"POST / HTTP/1.1\r\nHost: h\r\n\r\n":                                                     false,
}

var isResponseAccepted = map[string]bool{
	"HTTP/1.1 200 OK\r\ncontent-length: 5\r\nRetry-After:1 \r\n\r\n":      true,
	"HTTP/1.1 404\r\nContent-Length: 0\r\nConnection: keep-alive\r\n\r\n": true,
	"HTTP/1.1 200 OK\r\n\r\n":                                                    false,
	"HTTP/1.0 200 OK\r\nContent-Length: 5\r\n\r\n":                               false,
	"HTTP/1.1 103 Early Hints\r\nContent-Length: 5\r\n\r\n":                      false,
	"HTTP/1.1 304 Not Modified\r\nContent-Length: 5\r\n\r\n":                     false,
	"HTTP/1.1 200 OK\r\nContent-Length: +5\r\n\r\n":                              false,
	"HTTP/1.1 200 OK\r\nContent-Length: 5\r\nContent-Length: 6\r\n\r\n":          false,
	"HTTP/1.1 200 OK\r\nContent-Length: 5\r\nConnection: close\r\n\r\n":          false,
	"HTTP/1.1 200 OK\r\nContent-Length: 5\r\nTransfer-Encoding: chunked\r\n\r\n": false,
}

func TestOnlyOrdinaryHeadersAreAccepted(t *testing.T) {
	for header, expected := range isRequestAccepted {
		if actual := new(httpwire.Request).Parse(header); actual != expected {
			t.Errorf("Request.Parse(%q) = %v, expected %v", header, actual, expected)
		}
		if actual := httpwire.FindHeaderEnd([]byte(header + "GET")); actual != len(header) {
			t.Errorf("FindHeaderEnd(%q) = %d, expected %d", header, actual, len(header))
		}
		if actual := httpwire.FindHeaderEnd([]byte(header[:len(header)-1])); actual != 0 {
			t.Errorf("FindHeaderEnd(%q without its last byte) = %d, expected 0", header, actual)
		}
	}
	for header, expected := range isResponseAccepted {
		if actual := new(httpwire.Response).Parse(header); actual != expected {
			t.Errorf("Response.Parse(%q) = %v, expected %v", header, actual, expected)
		}
	}
}

// fuzzHeaders calls compare with the header of each input, and a reader of that header.
func fuzzHeaders(f *testing.F, seeds map[string]bool, compare func(t *testing.T, header string, reader *bufio.Reader)) {
	for header := range seeds {
		f.Add(header)
	}
	f.Fuzz(func(t *testing.T, input string) {
		header := input[:httpwire.FindHeaderEnd([]byte(input))]
		compare(t, header, bufio.NewReaderSize(strings.NewReader(header), len(header)))
	})
}

func compareFields(t *testing.T, actual *httpwire.Fields, expected http.Header) {
	t.Helper()
	// net/http derives this field from Pragma.
	expected.Del("Cache-Control")
	for name, values := range expected {
		if actual.Get(name) != strings.Join(values, ", ") {
			t.Errorf("field %s = %q, expected %q", name, actual.Get(name), values)
		}
	}
}

func FuzzRequestAgreesWithNetHTTP(f *testing.F) {
	fuzzHeaders(f, isRequestAccepted, func(t *testing.T, header string, reader *bufio.Reader) {
		var actual httpwire.Request
		if !actual.Parse(header) {
			return
		}
		expected, err := http.ReadRequest(reader)
		if err != nil {
			t.Fatalf("net/http rejects an accepted request: %v", err)
		}
		if reader.Buffered() > 0 || expected.Body != http.NoBody || expected.Close {
			t.Error("net/http ends the request or the connection elsewhere")
		}
		if actual.Path != expected.URL.Path || actual.RawQuery != expected.URL.RawQuery || actual.IsHead != (expected.Method == http.MethodHead) {
			t.Errorf("Parse = %+v, expected %+v", actual, expected)
		}
		compareFields(t, &actual.Fields, expected.Header)
	})
}

func FuzzResponseAgreesWithNetHTTP(f *testing.F) {
	fuzzHeaders(f, isResponseAccepted, func(t *testing.T, header string, reader *bufio.Reader) {
		var actual httpwire.Response
		if !actual.Parse(header) {
			return
		}
		expected, err := http.ReadResponse(reader, nil)
		if err != nil {
			t.Fatalf("net/http rejects an accepted response: %v", err)
		}
		defer func() { _ = expected.Body.Close() }()
		hasBody := expected.Body != http.NoBody
		if reader.Buffered() > 0 || expected.Close || actual.ContentLength != expected.ContentLength || hasBody != (actual.ContentLength > 0) || actual.Status != expected.StatusCode {
			t.Errorf("Parse = %+v, expected %+v", actual, expected)
		}
		compareFields(t, &actual.Fields, expected.Header)
	})
}
