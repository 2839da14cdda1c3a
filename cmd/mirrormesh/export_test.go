package main

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

func TestExportPointsToAVerifiedServer(t *testing.T) {
	f := newReaderFixture(t, 3)
	f.Publish(map[string][]byte{"file": {1}})
	f.SetStatuses(func(status *audit.ServerStatus) {
		status.State = []audit.State{audit.Removed, audit.Unverified, audit.Verified}[status.Index]
	})
	f.checkContains(f.run(exitSuccess, "export", "pooch"), f.Servers[2].URL+"/sha256/")
	f.checkContains(f.run(exitSuccess, "export", "pooch", "--server", f.Servers[0].URL), f.Servers[2].URL+"/sha256/")

	f.SetStatuses(func(status *audit.ServerStatus) { status.State = audit.Unverified })
	f.checkContains(f.run(exitUnavailable, "export", "pooch"), "--url")
	f.checkContains(f.run(exitSuccess, "export", "pooch", "--url", "https://example.org"), "https://example.org/sha256/")
	f.run(exitSuccess, "export", "sha256sum")
}

func TestExportPrefersTheCertifiedAddress(t *testing.T) {
	f := newReaderFixture(t, 1)
	f.Publish(map[string][]byte{"file": {1}})
	change := membership.SignedChange{Change: membership.Change{Kind: membership.SetAddress, Address: "https://data.example.org", LastValidEpoch: 100}}
	signed := change.Endorse(f.Source.Archive.ID, f.Source.Archive.AdminKey)
	f.Source.Advance(changeset.Change{Membership: &signed})
	f.checkContains(f.run(exitSuccess, "export", "datalad"), ",https://data.example.org/sha256/")
}
