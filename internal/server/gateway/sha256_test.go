package gateway

import (
	"net/http"
	"testing"
)

// Holders check an entry's SHA-256, but a publisher and enough cheating holders can certify a false one.
func TestWholeReadBySHA256FailsIfTheEntryIsFalse(t *testing.T) {
	catalog := newFakeCatalog()
	holder, other := startServer(t, catalog), startServer(t, catalog)
	catalog.setMirrors(holder)
	for _, size := range testSizes {
		publish(catalog, "f", generateData(size), holder)
		file := catalog.editFile("f", func(file *File) { file.Object.SHA256[0] ^= 1 })
		for _, server := range []*testServer{holder, other} {
			for _, headers := range [][]string{nil, {"Range", "bytes=0-"}} {
				actual := server.fetch("GET", "/sha256/"+file.Object.SHA256.String(), headers...)
				if actual.status < http.StatusBadRequest && actual.readError == nil {
					t.Errorf("size=%d headers=%q: status=%d with a complete body, expected a failure", size, headers, actual.status)
				}
			}
		}
	}
}

// editFile changes the newest version of path in place.
func (c *fakeCatalog) editFile(path string, edit func(*File)) File {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	files := c.epochs[len(c.epochs)-1]
	file := files[path]
	edit(&file)
	files[path] = file
	return file
}
