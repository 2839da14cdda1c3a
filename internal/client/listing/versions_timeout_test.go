package listing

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

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/renewal"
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
func openDelayedClient(t *testing.T, delays delayedLocationsTransport) *session.Client {
	t.Helper()
	archive := &trustfile.File{}
	for host := range delays {
		archive.ServerURLs = append(archive.ServerURLs, "http://"+host)
	}
	c, err := session.New(archive, model.Options{DialContext: func(context.Context, string, string) (net.Conn, error) { return nil, errors.ErrUnsupported }})
	require.NoError(t, err)
	t.Cleanup(func() { _ = c.Close() })
	c.HTTPClient.Transport = delays
	c.Genesis.Policy.EpochInterval = time.Hour
	c.Freshness.UseState(func(state *renewal.State) { state.RecordCertificate(time.Now(), time.Now().Add(time.Hour)) })
	return c
}

func TestPausedServerDelaysAVersionSearchOnce(t *testing.T) {
	const queryCount = 10
	const duplicateQueryCount = 2 * queryCount // FindDuplicates requests twice as many locations for each ID.
	files := make([]model.File, queryCount*protocol.MaxVersionsQueryIDCount)
	for index := range files {
		files[index] = model.File{Size: 1, BLAKE3: identity.Hash{byte(index), byte(index >> 8)}}
	}
	findDuplicates := func(ctx context.Context, c *session.Client, files []model.File) ([]model.File, error) {
		return FindDuplicates(ctx, c, files, "")
	}
	for name, testCase := range map[string]struct {
		search                                func(context.Context, *session.Client, []model.File) ([]model.File, error)
		secondDelay, minDuration, maxDuration time.Duration
	}{
		"LocateContents":                         {LocateContents, time.Millisecond, 0, 3 * session.FurtherAnswerTimeout},
		"LocateContents with two paused servers": {LocateContents, time.Hour, 0, 4 * session.FurtherAnswerTimeout},
		"FindDuplicates":                         {findDuplicates, time.Millisecond, 0, 3 * session.FurtherAnswerTimeout},
		"FindDuplicates with two paused servers": {findDuplicates, time.Hour, 0, 4 * session.FurtherAnswerTimeout},
		"LocateContents waits for two answers":   {LocateContents, 2 * time.Second, queryCount * 2 * time.Second, queryCount * session.FurtherAnswerTimeout},
		"FindDuplicates waits for two answers":   {findDuplicates, 2 * time.Second, duplicateQueryCount * 2 * time.Second, duplicateQueryCount * session.FurtherAnswerTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := openDelayedClient(t, delayedLocationsTransport{"first.invalid": time.Millisecond, "second.invalid": testCase.secondDelay, "paused.invalid": time.Hour})
			startTime := time.Now()
			_, err := testCase.search(t.Context(), c, files)
			if duration := time.Since(startTime); err != nil || duration < testCase.minDuration || duration >= testCase.maxDuration {
				t.Errorf("%s: err=%v duration=%v, expected %v to %v", name, err, duration, testCase.minDuration, testCase.maxDuration)
			}
		})
	}
}
