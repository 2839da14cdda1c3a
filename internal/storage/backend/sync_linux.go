package backend

import (
	"errors"
	"fmt"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
)

// reportsSyncfsErrors is true from Linux 5.8. The syncfs of an earlier kernel succeeds after a failed write.
var reportsSyncfsErrors = sync.OnceValue(func() bool {
	var name unix.Utsname
	var major, minor int
	if unix.Uname(&name) == nil {
		_, _ = fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.%d", &major, &minor) // An unknown release counts as old.
	}
	return major > 5 || (major == 5 && minor >= 8)
})

func (osFileSystem) OpenVolume(path string) (File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if !durable.HasDurableSyncfs(file) || !reportsSyncfsErrors() {
		return nil, errors.Join(errors.ErrUnsupported, file.Close())
	}
	return volumeFile{file}, nil
}

type volumeFile struct{ *os.File }

func (f volumeFile) Sync() error { return durable.SyncVolume(f.File) }
