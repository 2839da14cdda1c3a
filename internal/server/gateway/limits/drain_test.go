package limits

import (
	"context"
	"log/slog"
	"math"
	"os"
	"regexp"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

const downloadDuration = 10 * time.Minute

func TestShutdownWaitsForALongDownload(t *testing.T) {
	if waited := measureShutdownWait(t, math.MaxInt64); waited < downloadDuration {
		t.Errorf("the shutdown waited %v for downloadDuration=%v", waited, downloadDuration)
	}
}

func TestKnownIssueSystemdUnitCutsALongDownload(t *testing.T) {
	unit, err := os.ReadFile("../../../../packaging/mirrormesh.service")
	stopTimeout := time.Duration(math.MaxInt64)
	if match := regexp.MustCompile(`(?m)^ExecStart=.* --stop-timeout (\S+)`).FindSubmatch(unit); match != nil {
		stopTimeout, err = time.ParseDuration(string(match[1]))
	}
	require.NoError(t, err)
	waited := measureShutdownWait(t, stopTimeout)
	knownissue.ExpectFailure(t, waited >= downloadDuration, "the shutdown waited %v for downloadDuration=%v", waited, downloadDuration)
}

// measureShutdownWait returns the virtual time for which a stop waits for a download of downloadDuration.
func measureShutdownWait(t *testing.T, stopTimeout time.Duration) (waited time.Duration) {
	table := NewTable(nil)
	socket := new(Socket)
	table.add(socket)
	synctest.Test(t, func(t *testing.T) {
		download, cancel := context.WithTimeout(t.Context(), downloadDuration)
		defer cancel()
		go func() {
			for {
				_ = socket.recordTransfer(nil)
				select {
				case <-download.Done():
					return
				case <-time.After(time.Second):
				}
			}
		}()
		synctest.Wait()
		startedAt := time.Now()
		ctx, cancelWait := context.WithTimeout(t.Context(), stopTimeout)
		defer cancelWait()
		table.WaitForRequests(ctx, slog.New(slog.DiscardHandler))
		waited = time.Since(startedAt)
	})
	return waited
}
