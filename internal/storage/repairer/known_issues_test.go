package repairer

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

// A backup has followed a link out of an adopted tree, and the restored server has quarantined that file.
func TestKnownIssueMemberReadsASmallRestoredLink(t *testing.T) {
	f := newFixture(t, 20)
	objects := f.publish(40)
	object := objects[slices.IndexFunc(objects, func(object content.Object) bool { return f.getRank(f.getShard(object), 0) >= 7 })]
	privateBytes := bytes.Repeat([]byte{1}, int(object.Size))
	path := filepath.Join(f.dataDirectory, "quarantine", object.ID.String()[:2], object.ID.String())
	if os.MkdirAll(filepath.Dir(path), 0o755) != nil || os.WriteFile(path, privateBytes, 0o644) != nil {
		t.Fatalf("cannot write %s", path)
	}
	actual, _ := f.HandleReadDamaged(t.Context(), f.config.Server, object.ID[:])
	knownissue.ExpectFailure(t, !bytes.Equal(actual, privateBytes), "a member got byteCount=%d of a private file", len(actual))
}
