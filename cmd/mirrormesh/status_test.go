package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

// The text of an archive file cannot be searched for its ID: JSON has several spellings of one key.
func TestStatusStartsWithTheWholeArchiveID(t *testing.T) {
	f := newReaderFixture(t, 1)
	actual, _, _ := strings.Cut(f.run(exitSuccess, "status"), "\n")
	if expected := f.Source.Archive.ID.String(); !strings.HasSuffix(actual, " "+expected) {
		t.Errorf("the first line is %q, expected it to end with %s", actual, expected)
	}
}

func TestStatusStatesTheHealthAndTheProgressOfRepair(t *testing.T) {
	f := newReaderFixture(t, 1)
	f.Publish(map[string][]byte{"file": {1}})
	shard := content.Shard(content.DescribeBytes([]byte{1}).ID, f.Source.Genesis().Policy.ShardBits)
	atRisk := protocol.RepairReport{AtRiskFileCount: 99, Shards: []protocol.ShardReport{{Shard: shard, HolderCount: 3, FileCount: 1}}}
	for _, test := range []struct {
		report              protocol.RepairReport
		expected, forbidden string
	}{
		{protocol.RepairReport{IsStarting: true}, "not known yet", "0 files"},
		{atRisk, "and 98 more", "none running"},
		{protocol.RepairReport{}, "Every file is safe", "more"},
	} {
		f.RepairStatus = test.report
		if actual := f.run(exitSuccess, "status"); !strings.Contains(actual, test.expected) || strings.Contains(actual, test.forbidden) {
			t.Errorf("expected %q and not %q in:\n%s", test.expected, test.forbidden, actual)
		}
	}
}

func TestStatusNamesOnlyTheFilesAtRiskOfAShard(t *testing.T) {
	f := newReaderFixture(t, 4)
	files := map[string][]byte{"lost": {0}}
	for index := range 200 {
		files[fmt.Sprint("intact-", index)] = fmt.Append(nil, index)
	}
	f.Publish(files)
	id := content.DescribeBytes(files["lost"]).ID
	f.SetStatuses(func(status *audit.ServerStatus) { status.Audited.Missing = []content.ID{id} })
	shard := protocol.ShardReport{Shard: content.Shard(id, f.Source.Genesis().Policy.ShardBits), FileCount: 1}
	f.RepairStatus = protocol.RepairReport{AtRiskFileCount: 1, SafeHolderCount: 4, Shards: []protocol.ShardReport{shard}}
	if actual := f.run(exitSuccess, "status", "--json"); !strings.Contains(actual, `"lost"`) || strings.Contains(actual, "intact-") {
		t.Errorf("expected only the path \"lost\" in:\n%s", actual)
	}
}

func TestStatusWarnsOfAnUnreliableView(t *testing.T) {
	f := newReaderFixture(t, 1)
	if actual := f.run(exitSuccess, "status"); strings.Contains(actual, "Warning") {
		t.Errorf("unexpected warning in:\n%s", actual)
	}
	f.Servers[0].IsIsolated.Store(true)
	f.SetStatuses(func(status *audit.ServerStatus) { status.State = audit.Excluded })
	actual := f.run(exitSuccess, "status")
	for _, expected := range []string{"This mirror reaches too few voters", "This mirror is excluded", "view only: Every file is safe"} {
		if !strings.Contains(actual, expected) {
			t.Errorf("expected %q in:\n%s", expected, actual)
		}
	}
}

func TestStatusNamesTheOldVersionAtRisk(t *testing.T) {
	f := newReaderFixture(t, 1)
	f.Publish(map[string][]byte{"file": {1}})
	f.Publish(map[string][]byte{"file": {2}})
	shard := content.Shard(content.DescribeBytes([]byte{1}).ID, f.Source.Genesis().Policy.ShardBits)
	f.RepairStatus = protocol.RepairReport{AtRiskFileCount: 1, Shards: []protocol.ShardReport{{Shard: shard, FileCount: 2}}}
	if actual, expected := f.run(exitSuccess, "status"), "file (old version of epoch 1,"; !strings.Contains(actual, expected) {
		t.Errorf("expected %q in:\n%s", expected, actual)
	}
}
