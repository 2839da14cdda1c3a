package dashboard

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
)

func TestAFileThatOnlyAdoptersHoldIsAtRisk(t *testing.T) {
	f := newFixture(t, 9, 9)
	f.snapshot.Time = f.ledger.Current().Header.Time().Add(time.Hour)
	f.checkPage(t, filesPage+"surveys/results.csv", "!This file is at risk")
	for _, status := range f.snapshot.Servers {
		status.ShardFlags = attestation.ShardFlags{Linked: status.Claimed.Shards}
	}
	f.checkPage(t, filesPage+"surveys/results.csv", "This file is at risk")
	f.checkPage(t, filesPage+"surveys/", ">at risk<")
}
