//go:build !race

package client_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

func TestPublicationWithoutRoomForItsFilterIsStaged(t *testing.T) {
	t.Parallel()
	var filterBytes atomic.Int64
	mesh, _, publisher := startWritableMesh(t, func(mesh *apitest.Mesh, serverIndex int, change changeset.Change) protocol.ChangeResult {
		if publication, _ := change.Files.Publication.DecodeUnverified(); publication.Precondition != nil {
			filterBytes.Store(int64(len(publication.Precondition.Filter.Bits)))
		}
		return certifyChange(mesh, serverIndex, change)
	})
	const unchangedCount = 16_500
	var files []client.SourceFile
	var operations []changeset.Operation
	for _, path := range formatPaths("a/%d", unchangedCount) {
		files, operations = append(files, newSourceFile(path, storedText)), append(operations, changesettest.Add(path, []byte(storedText)))
	}
	mesh.Source.Apply(operations...)
	// These operations have 3 MiB less about 30 KiB.
	for _, path := range formatPaths("z/"+strings.Repeat("x", 3990)+"%04d", 752) {
		files = append(files, newSourceFile(path, storedText))
	}
	publisher.Timeout = 5 * time.Minute
	if _, err := publisher.Publish(t.Context(), files, client.PublishOptions{}); err != nil || filterBytes.Load() < 4*unchangedCount {
		t.Errorf("Publish = %v with filterBytes=%d, expected at least 4 for each of unchangedCount=%d", err, filterBytes.Load(), unchangedCount)
	}
}
