package receiver

import (
	"bytes"
	"log/slog"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/publicerror"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/inbound"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/relay"
)

// liveLedger is at epoch 0, and has every object.
type liveLedger struct{}

func (liveLedger) Current() *ledger.State { return &ledger.State{} }

func (liveLedger) LookupID(content.ID) (ledger.ObjectRecord, bool, error) {
	return ledger.ObjectRecord{}, true, nil
}

type fakeStorage struct {
	Storage
	isFull bool
}

func (s fakeStorage) IsFull() bool { return s.isFull }

func TestSlowJobEndsOnlyIfRepairCanDoBetter(t *testing.T) {
	const jobBytesPerSecond = 100_000
	for name, test := range map[string]struct {
		capBytesPerSecond, jobCount int64
		linkMbit                    int
		isFull, expectsEnd          bool
	}{
		"slow source":              {jobCount: 1, linkMbit: 50, expectsEnd: true},
		"slow source, no link":     {jobCount: 60, expectsEnd: true},
		"own cap":                  {jobCount: 1, capBytesPerSecond: jobBytesPerSecond},
		"many jobs on one link":    {jobCount: 60, linkMbit: 50},
		"slow source, full server": {jobCount: 1, linkMbit: 50, isFull: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			fetcher := &relay.Fetcher{Inbound: inbound.NewLimiter(test.capBytesPerSecond), GetLink: func() (string, int) { return "", test.linkMbit }}
			config, progress := &Config{Ledger: liveLedger{}, Storage: fakeStorage{isFull: test.isFull}, Fetcher: fetcher}, &relay.Progress{}
			ctx, stop := requireRepairRate(t.Context(), config, protocol.UploadOffer{LastValidEpoch: 9, Objects: make([]content.Object, 1)}, progress)
			defer stop()
			for range 60 {
				progress.ReceivedBytes.Add(jobBytesPerSecond)
				fetcher.ReceivedBytes.Add(test.jobCount * jobBytesPerSecond)
				time.Sleep(time.Second)
			}
			if hasEnded := ctx.Err() != nil; hasEnded != test.expectsEnd {
				t.Errorf("%s: hasEnded=%t, expected %t", name, hasEnded, test.expectsEnd)
			}
		})
	}
}

func TestOnlyAPollOfAKnownJobIsAdmitted(t *testing.T) {
	ended := &job{id: "known", done: make(chan struct{})}
	close(ended.done)
	table := &jobTable{ended: []*job{ended}}
	for id, expected := range map[string]bool{"known": true, "unknown": false} {
		isAdmitted := false
		_, err := table.pollJob(inbound.WithAdmissionHook(t.Context(), func() { isAdmitted = true }), id)
		if isAdmitted != expected || (err == nil) != expected {
			t.Errorf("id=%q has isAdmitted=%t, %v; expected %t", id, isAdmitted, err, expected)
		}
	}
}

func TestRefusalOfABusyServerIsPublicAndNoWarning(t *testing.T) {
	var log bytes.Buffer
	actual := publicerror.Describe(newUploadError(http.StatusServiceUnavailable, "server is busy"), slog.New(slog.NewTextHandler(&log, nil)))
	if actual != "server is busy" || log.Len() > 0 {
		t.Errorf("Describe = %q with log=%q, expected the refusal and no log", actual, log.String())
	}
}
