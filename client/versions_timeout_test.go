package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// delayedLocationsTransport answers each request with an empty list of locations, after the delay of its host.
type delayedLocationsTransport map[string]time.Duration

func (delays delayedLocationsTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if err := wakeup.Sleep(request.Context(), delays[request.URL.Host]); err != nil {
		return nil, err
	}
	body := signing.Encode([]protocol.Location{})
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(body)), ContentLength: int64(len(body))}, nil
}

// openDelayedClient returns a client of the hosts in delays, with a confirmed checkpoint.
func openDelayedClient(t *testing.T, delays delayedLocationsTransport) *Client {
	t.Helper()
	archive := &Archive{}
	for host := range delays {
		archive.file.ServerURLs = append(archive.file.ServerURLs, "http://"+host)
	}
	c, err := New(archive, Options{DialContext: func(context.Context, string, string) (net.Conn, error) { return nil, errors.ErrUnsupported }})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	c.httpClient.Transport = delays
	c.genesis.Policy.EpochInterval = time.Hour
	c.freshness.state.RecordCertificate(time.Now(), time.Now().Add(time.Hour))
	return c
}

func TestPausedServerDelaysAVersionSearchOnce(t *testing.T) {
	const queryCount = 10
	const duplicateQueryCount = 2 * queryCount // FindDuplicates requests twice as many locations for each ID.
	files := make([]File, queryCount*protocol.MaxVersionsQueryIDCount)
	for index := range files {
		files[index] = File{Size: 1, BLAKE3: Hash{byte(index), byte(index >> 8)}}
	}
	findDuplicates := func(c *Client, ctx context.Context, files []File) ([]File, error) {
		return c.FindDuplicates(ctx, files, "")
	}
	for name, testCase := range map[string]struct {
		search                                func(*Client, context.Context, []File) ([]File, error)
		secondDelay, minDuration, maxDuration time.Duration
	}{
		"LocateContents":                         {(*Client).LocateContents, time.Millisecond, 0, 3 * furtherAnswerTimeout},
		"LocateContents with two paused servers": {(*Client).LocateContents, time.Hour, 0, 4 * furtherAnswerTimeout},
		"FindDuplicates":                         {findDuplicates, time.Millisecond, 0, 3 * furtherAnswerTimeout},
		"FindDuplicates with two paused servers": {findDuplicates, time.Hour, 0, 4 * furtherAnswerTimeout},
		"LocateContents waits for two answers":   {(*Client).LocateContents, 2 * time.Second, queryCount * 2 * time.Second, queryCount * furtherAnswerTimeout},
		"FindDuplicates waits for two answers":   {findDuplicates, 2 * time.Second, duplicateQueryCount * 2 * time.Second, duplicateQueryCount * furtherAnswerTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := openDelayedClient(t, delayedLocationsTransport{"first.invalid": time.Millisecond, "second.invalid": testCase.secondDelay, "paused.invalid": time.Hour})
			startTime := time.Now()
			_, err := testCase.search(c, t.Context(), files)
			if duration := time.Since(startTime); err != nil || duration < testCase.minDuration || duration >= testCase.maxDuration {
				t.Errorf("%s: err=%v duration=%v, expected %v to %v", name, err, duration, testCase.minDuration, testCase.maxDuration)
			}
		})
	}
}
