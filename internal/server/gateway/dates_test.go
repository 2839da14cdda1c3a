package gateway

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"
)

func (c *fakeCatalog) ScanVersions(_ context.Context, file File, afterEpoch uint64, visit func(File)) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for epoch := afterEpoch + 1; epoch <= file.AddedEpoch; epoch++ {
		if version := c.epochs[epoch][file.Path]; version.AddedEpoch == epoch {
			visit(version)
		}
	}
	return nil
}

func TestNoDateOfAnEarlierVersionValidatesALaterOne(t *testing.T) {
	catalog := newFakeCatalog()
	server := startServer(t, catalog)
	downloadTime := time.Now().UTC().Format(http.TimeFormat)
	var dates []string
	for index, offset := range []int64{0, 0, -1000, 2, 1000, 0} {
		expected := fmt.Sprint("version ", index)
		publish(catalog, "f", []byte(expected), server)
		catalog.editFile("f", func(file *File) { file.ModifiedUnix += offset })
		for _, earlier := range dates {
			for _, headers := range [][]string{{"If-Modified-Since", earlier}, {"If-Modified-Since", downloadTime}, {"If-Range", earlier, "Range", "bytes=3-"}} {
				if actual := server.fetch("GET", "/files/f", headers...); string(actual.body) != expected {
					t.Errorf("headers=%q: status=%d body=%q, expected %q", headers, actual.status, actual.body, expected)
				}
			}
			if actual := server.fetch("GET", "/files/f", "If-Unmodified-Since", earlier).status; actual != http.StatusPreconditionFailed {
				t.Errorf("%s, If-Unmodified-Since=%q: status=%d, expected 412", expected, earlier, actual)
			}
		}
		dates = append(dates, server.fetch("HEAD", "/files/f").header.Get("Last-Modified"))
		if actual := server.fetch("GET", "/files/f", "If-Modified-Since", dates[index]).status; actual != http.StatusNotModified {
			t.Errorf("%s with its own date: status=%d, expected 304", expected, actual)
		}
	}
	for _, current := range []*testServer{server, startServer(t, catalog)} {
		for _, index := range []int{3, 5, 0, 2} {
			actual := current.fetch("HEAD", fmt.Sprintf("/epochs/%d/files/f", index+1)).header.Get("Last-Modified")
			if actual != dates[index] {
				t.Errorf("pinned version %d: Last-Modified=%q, expected %q", index, actual, dates[index])
			}
		}
	}
}

// RFC 9110, section 8.8.2.1. A cache that stored a future date would never see a replacement.
func TestLastModifiedIsNeverInTheFuture(t *testing.T) {
	catalog := newFakeCatalog()
	server := startServer(t, catalog)
	publish(catalog, "f", []byte("first"), server)
	catalog.editFile("f", func(file *File) { file.ModifiedUnix = time.Now().AddDate(1, 0, 0).Unix() })
	date := server.fetch("HEAD", "/files/f").header.Get("Last-Modified")
	if actual, err := http.ParseTime(date); err != nil || actual.After(time.Now()) {
		t.Errorf("Last-Modified=%q, expected a time that is not in the future: %v", date, err)
	}
	publish(catalog, "f", []byte("other"), server)
	if actual := server.fetch("GET", "/files/f", "If-Modified-Since", date); string(actual.body) != "other" {
		t.Errorf("status=%d body=%q after a replacement, expected its bytes", actual.status, actual.body)
	}
}

func TestIsolatedServerValidatesOnlyTheExactDate(t *testing.T) {
	catalog := newFakeCatalog()
	server := startServer(t, catalog)
	publish(catalog, "f", []byte("first"), server)
	catalog.isIsolated.Store(true)
	exactDate, laterDate := server.fetch("HEAD", "/files/f").header.Get("Last-Modified"), time.Now().UTC().Format(http.TimeFormat)
	for _, target := range []string{"/files/f", "/epochs/1/files/f"} {
		for date, expected := range map[string]int{exactDate: http.StatusNotModified, laterDate: http.StatusOK} {
			if actual := server.fetch("GET", target, "If-Modified-Since", date).status; actual != expected {
				t.Errorf("GET %s with date=%q: status=%d, expected %d", target, date, actual, expected)
			}
		}
	}
}
