package session

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
)

// slowAnswer is a transport whose only response has remainingBytes, of which 1 KiB arrives in each interval.
type slowAnswer struct {
	ctx            context.Context
	interval       time.Duration
	remainingBytes int
}

func (a *slowAnswer) RoundTrip(request *http.Request) (*http.Response, error) {
	a.ctx = request.Context()
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(a), ContentLength: int64(a.remainingBytes)}, nil
}

func (a *slowAnswer) Read(data []byte) (int, error) {
	if a.remainingBytes == 0 {
		return 0, io.EOF
	}
	if wakeup.Sleep(a.ctx, a.interval) != nil {
		return 0, context.Cause(a.ctx)
	}
	count := min(len(data), a.remainingBytes, 1<<10)
	a.remainingBytes -= count
	return count, nil
}

func TestCallTimesOutOnlyWithoutProgress(t *testing.T) {
	for interval, expected := range map[time.Duration]error{time.Second / 8: nil, time.Second: os.ErrDeadlineExceeded} {
		synctest.Test(t, func(t *testing.T) {
			c := &Client{HTTPClient: &http.Client{Transport: &slowAnswer{interval: interval, remainingBytes: 1 << 20}}}
			if _, err := c.CallServer(t.Context(), "http://server.invalid", http.MethodGet, "/", nil, 1<<20); !errors.Is(err, expected) {
				t.Errorf("interval=%v: err=%v, expected %v", interval, err, expected)
			}
		})
	}
}

func TestIdleUploadConnectionsAreBounded(t *testing.T) {
	if actual := newHTTPClient(model.Options{}, nil).Transport.(*http.Transport).MaxIdleConns; actual < 1 || actual > 2048 {
		t.Errorf("MaxIdleConns=%d, expected 1 to 2048", actual)
	}
}
