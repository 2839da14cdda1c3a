package voter

import (
	"log/slog"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// ReadStateEpoch returns the epoch in which key last voted according to dataDirectory, or 0.
func ReadStateEpoch(dataDirectory string, archiveID signing.Hash, key signing.PublicKey) (uint64, error) {
	_, state, err := openStateStore(vfs.Default, filepath.Join(dataDirectory, StateDirectoryName), archiveID, key, slog.New(slog.DiscardHandler))
	return state.Epoch, err
}
