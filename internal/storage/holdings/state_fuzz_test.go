package holdings_test

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/holdings"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore/objectstoretest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// FuzzStateFile gives the state a valid checksum, so that the input reaches the decoder.
func FuzzStateFile(f *testing.F) {
	const stateName = "holdings.state"
	h := newHarness(f).start()
	h.publish(3, 100)
	h.stop()
	store, err := objectstore.Open(h.config.DataDirectory, objectstore.Options{})
	require.ErrorIs(f, err, nil)
	seed, err := store.LoadRecord(stateName)
	require.ErrorIs(f, err, nil)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		config := h.config
		config.DataDirectory, config.FileSystem = objectstoretest.Directory, objectstoretest.NewDisk()
		store, err := objectstore.Open(config.DataDirectory, objectstore.Options{FileSystem: config.FileSystem})
		require.ErrorIs(t, err, nil)
		require.ErrorIs(t, store.SaveRecord(stateName, data), nil)
		service, err := holdings.New(config)
		if string(data) == string(seed) {
			require.ErrorIs(t, err, nil)
		} else if err != nil {
			return
		}
		inventory := service.Inventory()
		statement := attestation.Statement{Sequence: 1, Epoch: inventory.Epoch, Inventory: inventory}
		_, err = attestation.Sign(h.archive.ServerKeys[0], config.ArchiveID, statement)
		require.ErrorIs(t, err, nil)
	})
}
