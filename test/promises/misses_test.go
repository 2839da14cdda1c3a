package promises

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/history"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/history/recorder"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

// A freshness certificate decides the answer for a saved file only while the server lacks the file's epoch.
// On loopback that ends before the publisher's acknowledgment, unless the server's disk is slow.
func TestCertificateOfALaggingServerHidesNoSavedFile(t *testing.T) {
	const probeCount = 5
	network := startNetwork(t, testnet.Topology{Seed: *seed, OperatorCount: 7, ServerCount: 11, Acceleration: 2}, "")
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	defer cancel()
	slowNames := testnet.Names(network.State().Select(func(server testnet.Server) bool { return !server.Voter }))
	// The first impairment restarts a server, which would take minutes with a slow disk. This one has no effect.
	require.NoError(t, network.Impair("none", slowNames...))
	require.NoError(t, testnet.WaitUntilReady(ctx, network.State().Servers))
	finishedCount, probesDone := 0, make(chan struct{})
	recording := startRecording(t, network, "record.jsonl", recorder.Options{
		Seed: *seed, ReadsPerSecond: 1, WritesPerSecond: 0.001, FileCount: 1, ObserverCount: 1,
		OnMissProbe: func() {
			finishedCount++
			if finishedCount == probeCount {
				close(probesDone)
			}
		},
	})
	require.NoError(t, network.Impair("slow-disk", slowNames...))
	select {
	case <-probesDone:
	case <-ctx.Done():
		t.Errorf("fewer than probeCount=%d miss probes finished: %v", probeCount, ctx.Err())
	}
	require.NoError(t, network.Impair("", slowNames...))
	record, _ := recording.stopAndRequireNoViolation(t)
	readCount := countLaggingReads(record)
	t.Logf("readCount=%d at lagging servers", readCount)
	if readCount == 0 {
		t.Error("no miss probe read from a server that lacked the file's epoch")
	}
}

// countLaggingReads counts the plain reads of a probe's path whose server still showed an earlier epoch afterwards.
func countLaggingReads(record history.Record) (readCount int) {
	epochs := map[string]uint64{}
	for _, event := range record.Events {
		if write := event.Write; write != nil && strings.Contains(write.Path, "/missed-") {
			epochs[write.Path] = write.Epoch
		}
		if read := event.Read; read != nil && read.Client == "" && read.Version == 0 && slices.ContainsFunc(record.Events, func(later history.Event) bool {
			return later.Status != nil && later.Start >= event.Start && later.Status.Epoch < epochs[read.Path] && slices.Contains(later.Status.Servers, read.Server)
		}) {
			readCount++
		}
	}
	return readCount
}
