package main

import (
	"io"
	"net/http"
	"sync"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func TestRetireIncludesAFileThatIsPublishedAfterItsPlan(t *testing.T) {
	f := newOwnerFixture(t)
	publishLate := sync.OnceFunc(func() { f.Publish(map[string][]byte{"directory/late": {3}}) })
	f.Servers[0].SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if request.URL.Path != protocol.ChangesRoute {
			honest.ServeHTTP(writer, request)
			return
		}
		body, _ := io.ReadAll(request.Body)
		change, _ := signing.Decode[changeset.Change](body)
		publishLate()
		_, _ = writer.Write(signing.Encode(protocol.ChangeResult{Epoch: f.Source.Advance(change).Header.Epoch}))
	})
	output := f.run(exitSuccess, "retire", "directory", "-r", "--all-versions", "--key", "publisher.key", "--reason", "test", "--json")
	f.checkContains(output, `"file_count": 2`)
	f.run(exitRetired, "get", "directory/late", "-o", "-")
}
