package plain_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
)

func TestNoDateOfAnEarlierVersionValidatesALaterOne(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	server := gatewaytest.StartServer(t, catalog)
	downloadTime := time.Now().UTC().Format(http.TimeFormat)
	var dates []string
	for index, offset := range []int64{0, 0, -1000, 2, 1000, 0} {
		expected := fmt.Sprint("version ", index)
		gatewaytest.Publish(catalog, "f", []byte(expected), server)
		catalog.EditFile("f", func(file *lookup.File) { file.ModifiedUnix += offset })
		for _, earlier := range dates {
			for _, headers := range [][]string{{"If-Modified-Since", earlier}, {"If-Modified-Since", downloadTime}, {"If-Range", earlier, "Range", "bytes=3-"}} {
				if actual := server.Fetch("GET", "/files/f", headers...); string(actual.Body) != expected {
					t.Errorf("headers=%q: status=%d body=%q, expected %q", headers, actual.Status, actual.Body, expected)
				}
			}
			if actual := server.Fetch("GET", "/files/f", "If-Unmodified-Since", earlier).Status; actual != http.StatusPreconditionFailed {
				t.Errorf("%s, If-Unmodified-Since=%q: status=%d, expected 412", expected, earlier, actual)
			}
		}
		dates = append(dates, server.Fetch("HEAD", "/files/f").Header.Get("Last-Modified"))
		if actual := server.Fetch("GET", "/files/f", "If-Modified-Since", dates[index]).Status; actual != http.StatusNotModified {
			t.Errorf("%s with its own date: status=%d, expected 304", expected, actual)
		}
	}
	for _, current := range []*gatewaytest.Server{server, gatewaytest.StartServer(t, catalog)} {
		for _, index := range []int{3, 5, 0, 2} {
			actual := current.Fetch("HEAD", fmt.Sprintf("/epochs/%d/files/f", index+1)).Header.Get("Last-Modified")
			if actual != dates[index] {
				t.Errorf("pinned version %d: Last-Modified=%q, expected %q", index, actual, dates[index])
			}
		}
	}
}

// RFC 9110, section 8.8.2.1. A cache that stored a future date would never see a replacement.
func TestLastModifiedIsNeverInTheFuture(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	server := gatewaytest.StartServer(t, catalog)
	gatewaytest.Publish(catalog, "f", []byte("first"), server)
	catalog.EditFile("f", func(file *lookup.File) { file.ModifiedUnix = time.Now().AddDate(1, 0, 0).Unix() })
	date := server.Fetch("HEAD", "/files/f").Header.Get("Last-Modified")
	if actual, err := http.ParseTime(date); err != nil || actual.After(time.Now()) {
		t.Errorf("Last-Modified=%q, expected a time that is not in the future: %v", date, err)
	}
	gatewaytest.Publish(catalog, "f", []byte("other"), server)
	if actual := server.Fetch("GET", "/files/f", "If-Modified-Since", date); string(actual.Body) != "other" {
		t.Errorf("status=%d body=%q after a replacement, expected its bytes", actual.Status, actual.Body)
	}
}

func TestIsolatedServerValidatesOnlyTheExactDate(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	server := gatewaytest.StartServer(t, catalog)
	gatewaytest.Publish(catalog, "f", []byte("first"), server)
	catalog.IsIsolated.Store(true)
	exactDate, laterDate := server.Fetch("HEAD", "/files/f").Header.Get("Last-Modified"), time.Now().UTC().Format(http.TimeFormat)
	for _, target := range []string{"/files/f", "/epochs/1/files/f"} {
		for date, expected := range map[string]int{exactDate: http.StatusNotModified, laterDate: http.StatusOK} {
			if actual := server.Fetch("GET", target, "If-Modified-Since", date).Status; actual != expected {
				t.Errorf("GET %s with date=%q: status=%d, expected %d", target, date, actual, expected)
			}
		}
	}
}
