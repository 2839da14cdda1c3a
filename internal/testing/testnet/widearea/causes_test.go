package widearea

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

func TestLatencyIsSplitAlongThePieceThatArrivedLast(t *testing.T) {
	r := &run{startTime: time.Unix(1e9, 0), faults: faultPlan{{Server: 0, Kind: faultPause, End: time.Hour}}}
	r.state.Servers = make([]testnet.Server, 2)
	for index, host := range []string{"paused", "near"} {
		r.state.Servers[index].PublicURL, r.state.Servers[index].Region = "http://"+host, testnet.RegionNames[0]
	}
	r.serverIndexes = r.indexServers()
	at := func(seconds time.Duration) time.Time { return r.startTime.Add(seconds * time.Second) }
	paused, near := &schedule.Mirror{URL: "http://paused"}, &schedule.Mirror{URL: "http://near"}
	actual := r.splitLatency(0, at(0), at(36), []schedule.RequestTrace{
		{Mirror: near, IsLookup: true, EndedAt: at(1)},
		{Mirror: near, QueuedAt: at(1), AdmittedAt: at(1), StartedAt: at(1), EndedAt: at(2), IsComplete: true},
		{
			Mirror: near, PieceIndex: 1, QueuedAt: at(1), AdmittedAt: at(3), StartedAt: at(6), SentAt: at(10), RespondedAt: at(15),
			ReportedWait: 6 * time.Second, EndedAt: at(28), IsComplete: true,
		},
		{Mirror: paused, PieceIndex: 1, QueuedAt: at(1), AdmittedAt: at(3), StartedAt: at(3), EndedAt: at(28)},
	})
	expected := causeTimes{causeLookup: 1, causeWindow: 2, causeOffline: 3, causeSetup: 4, causeRoundTrip: 5, causeQueue: 6, causeTransfer: 7, causeProcess: 8}
	for part, name := range causeNames {
		if actual[part] != expected[part]*time.Second {
			t.Errorf("%s = %v, expected %v", name, actual[part], expected[part]*time.Second)
		}
	}
}
