package sitecache

import (
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// outageMarker is an empty file that exists from a restart that did not come until the gateway's next answer. With it the
// other processes of a user tell a stopped gateway from a restarting one. A failure of the file costs only that wait.
type outageMarker struct {
	// path is empty without a state directory.
	path string
	// isCleared means that this process has removed the file, and has seen no outage since.
	isCleared atomic.Bool
}

func newOutageMarker(stateDirectory, url string) *outageMarker {
	if stateDirectory == "" {
		return new(outageMarker)
	}
	return &outageMarker{path: filepath.Join(stateDirectory, "site-outage-"+signing.HashBytes("site-outage/1", []byte(url)).String()[:32])}
}

func (m *outageMarker) isSet() bool {
	m.isCleared.Store(false)
	_, err := os.Lstat(m.path)
	return err == nil
}

func (m *outageMarker) set() {
	if m.path != "" && os.MkdirAll(filepath.Dir(m.path), 0o700) == nil {
		_ = os.WriteFile(m.path, nil, 0o600)
	}
	m.isCleared.Store(false)
}

func (m *outageMarker) clear() {
	if m.path != "" && !m.isCleared.Swap(true) {
		_ = os.Remove(m.path)
	}
}
