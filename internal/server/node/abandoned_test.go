package node

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

func TestRestoredVersionIsNoLostRetirement(t *testing.T) {
	retired := manifest.Entry{Path: "file", Object: content.DescribeBytes(nil), AddedEpoch: 1, RetiredEpoch: 2, Reason: "replaced"}
	restored := manifest.Entry{Path: "file", Object: retired.Object, AddedEpoch: 1, SupersededEpoch: 2, RestoredEpoch: 5}
	archive := buildTree(t, restored)
	if change, err := findLostChange(archive, buildTree(t, retired), retired); err != nil || change.Change != "" {
		t.Errorf("findLostChange = %+v, %v; expected no change", change, err)
	}
	restored.RetiredEpoch, restored.Reason = 7, "withdrawn"
	if change, err := findLostChange(archive, buildTree(t, restored), restored); err != nil || change.Change != "retired" {
		t.Errorf("findLostChange = %+v, %v; expected the retirement after the restore", change, err)
	}
}

func buildTree(t *testing.T, entry manifest.Entry) manifest.Tree {
	delta, err := manifest.Tree{}.Update([]manifest.Entry{entry})
	if err != nil {
		t.Fatal(err)
	}
	return manifest.Tree{Root: delta.Root, Source: manifest.PageSet{delta.Root: delta.NewPages[0]}}
}
