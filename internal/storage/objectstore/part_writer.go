package objectstore

import (
	"fmt"
	"io"
	"path/filepath"
	"sync"
)

// partWriters has each open partWriter of this process, by the name of its temporary file.
var partWriters sync.Map

// partWriter writes the temporary file of a large object, until the store that a reload opens takes it as a [Part].
type partWriter struct {
	mutex     sync.Mutex
	file      io.Writer
	isRevoked bool
}

// registerPartWriter returns a writer whose file the caller sets, and the function to call after its last write.
func registerPartWriter(path string) (writer *partWriter, unregister func()) {
	writer = &partWriter{}
	partWriters.Store(filepath.Base(path), writer)
	return writer, func() { partWriters.Delete(filepath.Base(path)) }
}

// revokePartWriter returns once no partWriter can change the file at path.
func revokePartWriter(path string) {
	if value, found := partWriters.Load(filepath.Base(path)); found {
		writer := value.(*partWriter)
		writer.mutex.Lock()
		defer writer.mutex.Unlock()
		writer.isRevoked = true
	}
}

func (w *partWriter) Write(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isRevoked {
		return 0, fmt.Errorf("%w by a reload", ErrCancelled)
	}
	return w.file.Write(data)
}
