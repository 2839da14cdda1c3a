package node

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/history"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/usage"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/events"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/metering"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/repairer"
)

const (
	historyDirectory = "history"
	// samplesPerAttestation is how often the event log samples the mesh in an attestation interval.
	samplesPerAttestation = 3
)

// newMeter returns the download counts, and adds their routes.
func newMeter(n *node, s *Services) *metering.Meter {
	createHistoryDirectory(n.config.DataDirectory)
	meter := metering.New(metering.Config{Directory: filepath.Join(n.config.DataDirectory, historyDirectory), Ledger: s.Ledger, Now: s.Gossip.Now, Logger: n.logger})
	metering.HandleAuditReads(s.Network, meter, s.policy.AuditInterval, s.catalog.FindOperator)
	s.routes.Handle("GET "+usage.Route, metering.NewHandler(meter, n.key.Public(), func() int64 { return s.Holdings.Usage().AvailableBytes }))
	return meter
}

// buildEventLog adds its route.
func buildEventLog(n *node, s *Services, buildStatus func() (protocol.StatusReport, error)) *events.Viewer {
	s.events = events.NewRecorder(events.RecorderConfig{
		Path: filepath.Join(n.config.DataDirectory, historyDirectory, "events.jsonl"), Self: n.key.Public(), Interval: s.policy.AttestationInterval / samplesPerAttestation,
		OnEvent: n.eventHook.Report, Logger: n.logger,
		Observe: func() (history.Observation, error) {
			snapshot := s.Auditor.Snapshot()
			status, err := buildStatus()
			return history.Observation{
				UnixMilli: s.Gossip.Now().UnixMilli(), CertifiedMilli: s.Ledger.Current().Header.Time().UnixMilli(),
				IsIsolated: repairer.IsIsolated(snapshot, &s.policy),
				Servers:    audit.DescribeServers(snapshot, snapshot.Servers...), Consensus: status.Consensus, Repair: status.Repair,
			}, err
		},
	})
	s.routes.Handle("GET "+history.Route, s.events)
	return &events.Viewer{Recorder: s.events, Snapshot: s.Auditor.Snapshot, Policy: s.policy, HTTPClient: n.httpClient}
}

// createHistoryDirectory reports whether the directory exists. The writers of its files log a failure.
func createHistoryDirectory(dataDirectory string) bool {
	err := os.Mkdir(filepath.Join(dataDirectory, historyDirectory), 0o755)
	return err == nil || errors.Is(err, fs.ErrExist)
}

// retryHistoryDirectory is for a disk that was full at the start. It stops at the first success: after an unmount it would write to another disk.
func retryHistoryDirectory(ctx context.Context, dataDirectory string) error {
	for !createHistoryDirectory(dataDirectory) && ctx.Err() == nil {
		select {
		case <-time.After(time.Minute):
		case <-ctx.Done():
		}
	}
	<-ctx.Done()
	return nil
}
