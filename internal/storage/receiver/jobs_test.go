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
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

// liveLedger is at epoch 0, and has every object.
type liveLedger struct{}

func (liveLedger) Current() *ledger.State { return &ledger.State{} }

func (liveLedger) LookupID(content.ID) (ledger.ObjectRecord, bool, error) {
	return ledger.ObjectRecord{}, true, nil
}

func TestKnownIssueCappedHolderLosesItsJob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capBytesPerSecond = 100_000
		config, progress := &Config{Ledger: liveLedger{}, Fetcher: &relay.Fetcher{Inbound: inbound.NewLimiter(capBytesPerSecond)}}, &relay.Progress{}
		ctx, stop := requireRepairRate(t.Context(), config, protocol.UploadOffer{LastValidEpoch: 9, Objects: make([]content.Object, 1)}, progress)
		defer stop()
		for range 60 {
			progress.ReceivedBytes.Add(capBytesPerSecond)
			time.Sleep(time.Second)
		}
		knownissue.ExpectFailure(t, ctx.Err() == nil, "a job at the holder's own cap has ended: %v", ctx.Err())
	})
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
