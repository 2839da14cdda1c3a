package holdings

import (
	"errors"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestConfiguredDiskIsForeignOnlyWhileBothKeysAreActive(t *testing.T) {
	archive := membershiptest.New(2, 2)
	first, second, inactive := archive.ServerKeys[0].Public(), archive.ServerKeys[1].Public(), archive.AdminKey.Public()
	store := ledgertest.Open(t, archive)
	buildMarker := func(key signing.PublicKey, dataDirectory string) backend.Marker {
		return newDiskOptions(Config{ArchiveID: archive.ID, DataDirectory: dataDirectory, Server: key, Ledger: store.Ledger}).Marker
	}
	for name, test := range map[string]struct {
		earlier, later backend.Marker
		expected       error
	}{
		"another server":         {buildMarker(first, "/data"), buildMarker(second, "/data"), backend.ErrUnmounted},
		"after a rotation":       {buildMarker(inactive, "/data"), buildMarker(first, "/data"), nil},
		"before its certificate": {buildMarker(first, "/data"), buildMarker(inactive, "/data"), nil},
		"another data directory": {buildMarker(inactive, "/other"), buildMarker(first, "/data"), backend.ErrUnmounted},
	} {
		directory := t.TempDir()
		require.NoError(t, backend.NewRemovable(backend.OS, directory, test.earlier, time.Minute).Mark(nil, false))
		if actual := backend.NewRemovable(backend.OS, directory, test.later, time.Minute).Probe(); !errors.Is(actual, test.expected) {
			t.Errorf("%s: Probe = %v, expected %v", name, actual, test.expected)
		}
	}
}

// The first server has marked the disk with its former key.
func TestDiskMarkedBeforeARotationStaysItsServers(t *testing.T) {
	archive, directory, rotatedKey := membershiptest.New(4, 4), t.TempDir(), membershiptest.DeriveKey("rotated")
	store := ledgertest.Open(t, archive)
	openDisk := func(key signing.PrivateKey) *backend.Removable {
		options := newDiskOptions(Config{ArchiveID: archive.ID, DataDirectory: "/data", Server: key.Public(), Ledger: store.Ledger})
		return backend.NewRemovable(backend.OS, directory, options.Marker, time.Minute)
	}
	require.NoError(t, openDisk(archive.ServerKeys[0]).Mark(nil, false))
	members := store.Current().Members
	former := members.Servers[0]
	operator, profile := members.Operators[former.OperatorIndex], former.Profile()
	profile.Key = rotatedKey.Public()
	change := membership.Change{Kind: membership.EditServers, Operator: operator.Name, Revision: operator.Revision, LastValidEpoch: 1,
		Keys: []signing.PublicKey{former.Key}, Servers: []membership.NewServer{profile}}
	store.Advance(changeset.Change{Membership: new(membership.SignedChange{Change: change}.Endorse(archive.ID, archive.OperatorKeys[0]))})

	require.NoError(t, openDisk(rotatedKey).Probe())
	require.ErrorIs(t, openDisk(archive.ServerKeys[1]).Probe(), backend.ErrUnmounted)
}
