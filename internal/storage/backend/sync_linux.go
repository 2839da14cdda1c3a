package backend

import (
	"errors"
	"os"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
)

func (osFileSystem) OpenVolume(path string) (File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if !durable.HasDurableSyncfs(file) || !durable.ReportsSyncfsErrors() {
		return nil, errors.Join(errors.ErrUnsupported, file.Close())
	}
	return volumeFile{file}, nil
}

type volumeFile struct{ *os.File }

func (f volumeFile) Sync() error { return durable.SyncVolume(f.File) }
