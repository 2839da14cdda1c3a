package ledger_test

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

const maxCachedPageCount = 12

// deleteDirectory saves 3,000 files under "data", and deletes them.
func deleteDirectory(l *ledgertest.Ledger) (addedEpoch, deletedEpoch uint64) {
	operations := listPuts(l, "", 3000)
	addedEpoch = l.Apply(operations...).Header.Epoch
	for index, operation := range operations {
		operations[index] = changesettest.Delete(l.Tree(), operation.Path)
	}
	return addedEpoch, l.Apply(operations...).Header.Epoch
}

func TestKnownIssueFirstSearchOfADeletedDirectoryReadsItsHistory(t *testing.T) {
	l := ledgertest.Open(t, archive)
	deleteDirectory(l)
	pages := manifest.NewRecorder(l.Pages())
	_, err := l.FindRetiredPath(manifest.Tree{Root: l.Tree().Root, Source: pages}, "data", manifest.NewestEpoch)
	require.NoError(t, err)
	knownissue.ExpectFailure(t, len(pages.Pages()) <= maxCachedPageCount, "pageCount=%d", len(pages.Pages()))
}

func TestSearchOfADeletedDirectoryIsRepeatedOnlyAfterAChangeInIt(t *testing.T) {
	l := ledgertest.Open(t, archive)
	addedEpoch, deletedEpoch := deleteDirectory(l)
	for _, step := range []struct {
		name      string
		operation func() changeset.Operation
		epoch     uint64
		isCached  bool
	}{
		{"first", nil, manifest.NewestEpoch, false},
		{"repeated", nil, manifest.NewestEpoch, true},
		{"change elsewhere", func() changeset.Operation { return changesettest.Add("other", nil) }, manifest.NewestEpoch, true},
		{"epoch of the deletion", nil, deletedEpoch, true},
		{"addition", func() changeset.Operation { return changesettest.Add("data/z", nil) }, deletedEpoch, false},
		{"repeated earlier epoch", nil, deletedEpoch, true},
		{"retirement", func() changeset.Operation { return changesettest.Retire(l.Tree(), "data/z", "test") }, manifest.NewestEpoch, false},
		{"repeated retirement", nil, manifest.NewestEpoch, true},
		{"before the retirement", nil, deletedEpoch, false},
		{"before the directory", nil, addedEpoch - 1, true},
	} {
		if step.operation != nil {
			l.Apply(step.operation())
		}
		expected, err := manifest.FindRetiredPathInTree(l.Tree(), "data", step.epoch)
		require.NoError(t, err)
		pages := manifest.NewRecorder(l.Pages())
		actual, err := l.FindRetiredPath(manifest.Tree{Root: l.Tree().Root, Source: pages}, "data", step.epoch)
		if pageCount := len(pages.Pages()); err != nil || actual != expected || (pageCount <= maxCachedPageCount) != step.isCached {
			t.Errorf("%s: entry=%+v err=%v pageCount=%d, expected %+v and isCached=%t", step.name, actual, err, pageCount, expected, step.isCached)
		}
	}
}
