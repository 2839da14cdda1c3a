package remote

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestRetryAfterIsTheLeastDelay(t *testing.T) {
	const date = "Mon, 02 Mar 2020 10:00:00 GMT"
	for text, expected := range map[string]time.Duration{"40": 40 * time.Second, "Mon, 02 Mar 2020 10:01:00 GMT": time.Minute, "Sun, 01 Mar 2020 10:00:00 GMT": 0, "soon": 0} {
		if actual, err := computeRetryDelay(1, http.Header{"Retry-After": {text}, "Date": {date}}); err != nil || actual != expected+firstRetryDelay {
			t.Errorf("Retry-After=%q: delay=%v, error=%v; expected %v", text, actual, err, expected+firstRetryDelay)
		}
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Retry-After", "86400")
		writer.WriteHeader(http.StatusTooManyRequests)
	}))
	defer server.Close()
	setEnvironment(t, "", "AWS_ENDPOINT_URL="+server.URL)
	bucket, err := OpenBucket(t.Context(), "s3://bucket", Options{})
	require.NoError(t, err)
	for _, store := range []Store{NewWeb(Options{}), bucket} {
		if _, err := Stat(t.Context(), store, "a", server.URL); err == nil || !strings.Contains(err.Error(), `Retry-After="86400"`) {
			t.Errorf("%T: error=%v, expected one that names Retry-After", store, err)
		}
	}
}

func TestOverloadIsNoFailureWhileOtherRequestsProgress(t *testing.T) {
	for _, hasProgress := range []bool{true, false} {
		web := NewWeb(Options{})
		var refusalCount atomic.Int64
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/limited" && refusalCount.Add(1) <= 2*maxAttemptCount {
				if hasProgress {
					_, _ = Stat(request.Context(), web, "other", "http://"+request.Host+"/other") // A failure shows below.
				}
				writer.WriteHeader(http.StatusServiceUnavailable)
			}
		}))
		if _, err := Stat(t.Context(), web, "limited", server.URL+"/limited"); (err == nil) != hasProgress {
			t.Errorf("hasProgress=%t: error=%v", hasProgress, err)
		}
		server.Close()
	}
}

func TestRedirectKeepsThePasswordOnlyForItsServer(t *testing.T) {
	first, err := url.Parse("http://reader:dummy@data.test/a")
	require.NoError(t, err)
	for target, expected := range map[string]bool{
		"http://data.test/b": true, "http://DATA.test:80/b": true, "https://data.test/b": true,
		"http://data.test:8080/b": false, "https://data.test:8443/b": false, "http://sub.data.test/b": false, "http://other.test/b": false,
	} {
		request := httptest.NewRequest(http.MethodGet, target, nil)
		require.NoError(t, checkRedirect(request, []*http.Request{{URL: first}}))
		if actual := request.URL.User != nil; actual != expected {
			t.Errorf("target=%q: hasPassword=%t, expected %t", target, actual, expected)
		}
	}
	earlier := []*http.Request{{URL: first}, httptest.NewRequest(http.MethodGet, "https://data.test/b", nil)}
	if err := checkRedirect(httptest.NewRequest(http.MethodGet, "http://data.test/c", nil), earlier); !errors.Is(err, errRedirect) {
		t.Errorf("error=%v, expected a refusal of the redirect from https to http", err)
	}
}

func TestReaderNeverJoinsTwoVersions(t *testing.T) {
	for laterTexts, expected := range map[string]string{"DATA": "", "DATA DATA data": "data"} {
		texts := strings.Fields(laterTexts)
		var requestCount atomic.Int64
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			index := int(requestCount.Add(1)) - 2
			if index < 0 {
				writer.Header().Set("ETag", `"data"`)
				writer.Header().Set("Content-Length", "4")
				_, _ = io.WriteString(writer, "da")
				return
			}
			text := texts[min(index, len(texts)-1)]
			writer.Header().Set("ETag", `"`+text+`"`)
			http.ServeContent(writer, request, "", time.Time{}, strings.NewReader(text))
		}))
		reader := NewReader(t.Context(), NewWeb(Options{}), "a", Object{Location: server.URL, Size: 4, Validators: Validators{ETag: `"data"`}})
		actual, err := io.ReadAll(reader)
		if string(actual) != expected || errors.Is(err, ErrChanged) != (expected == "") {
			t.Errorf("laterTexts=%q: text=%q, error=%v; expected %q", laterTexts, actual, err, expected)
		}
		require.NoError(t, reader.Close())
		server.Close()
	}
}
