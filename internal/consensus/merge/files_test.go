package merge

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

var testArchive = membershiptest.New(1, 1)

// branch is one history. Voters' rules judge every operation on it.
type branch struct {
	*testing.T
	*changesettest.MemoryState
}

func (b branch) tryApply(operations ...changeset.Operation) error {
	return b.tryPublication(changeset.Publication{Operations: operations})
}

func (b branch) tryPublication(publication changeset.Publication) error {
	result, rejections, err := b.Build([]changeset.Change{changesettest.SignAt(testArchive, b.Members, b.Header.Epoch, publication)}, 1)
	if err != nil || len(rejections) > 0 {
		return fmt.Errorf("operations=%+v: rejections=%v err=%w", publication.Operations, rejections, err)
	}
	b.Advance(result)
	return nil
}

// tryStep applies "PATH=CONTENT", "-PATH" for a deletion, or "!PATH" for a retirement of the newest version, as one epoch.
func (b branch) tryStep(step string) error {
	switch path, data, _ := strings.Cut(step, "="); step[0] {
	case '-':
		return b.tryApply(changesettest.Delete(b.Tree, path[1:]))
	case '!':
		return b.tryApply(changesettest.Retire(b.Tree, path[1:], "test"))
	default:
		return b.tryApply(changesettest.Put(b.Tree, path, []byte(data)))
	}
}

func (b branch) applySteps(steps string) branch {
	for step := range strings.FieldsSeq(steps) {
		require.NoError(b, b.tryStep(step))
	}
	return b
}

// fork returns a copy of b that skips skippedEpochCount epochs, as a recovery does. The two share their pages.
func (b branch) fork(skippedEpochCount uint64) branch {
	copied := *b.MemoryState
	copied.Header.Epoch += skippedEpochCount
	return branch{b.T, &copied}
}

var overwriteAll = Choices{Overwrite: []string{""}}

// merge changes nothing while an operation is undecided.
func (b branch) merge(lost branch, afterEpoch uint64, choices Choices) FilePlan {
	for range 4 {
		plan, err := PlanFiles(lost.Tree, b.Tree, b.Table, afterEpoch, choices)
		switch {
		case err != nil:
		case plan.IsDone() || len(plan.Undecided) > 0:
			return plan
		case len(plan.Removals) > 0:
			err = b.tryApply(plan.Removals...)
		default:
			err = b.tryPublication(changeset.Publication{Operations: plan.Additions, MergedHashes: changeset.SortHashes(changeset.ListMergeMarks(plan.Additions))})
		}
		require.NoError(b, err)
	}
	b.Fatal("the merge needs more than three steps")
	return FilePlan{}
}

func (b branch) listEntries() (entries []manifest.Entry) {
	if err := b.Tree.Scan("", manifest.Key{}, func(entry manifest.Entry) bool { entries = append(entries, entry); return true }); err != nil {
		b.Fatal(err)
	}
	return entries
}

// describe lists each version as "PATH=CONTENT", after "-" if it is superseded and "!" if it is retired. Contents are digits.
func (b branch) describe(isSelected func(manifest.Entry) bool) string {
	var words []string
	for _, entry := range b.listEntries() {
		digit := slices.IndexFunc(strings.Split("0123456789", ""), func(data string) bool { return content.DescribeBytes([]byte(data)) == entry.Object })
		state := ""
		if entry.IsRetired() {
			state = "!"
		} else if !entry.IsLive() {
			state = "-"
		}
		if isSelected(entry) {
			words = append(words, fmt.Sprintf("%s%s=%d", state, entry.Path, digit))
		}
	}
	return strings.Join(words, " ")
}

func selectAll(manifest.Entry) bool { return true }

func newBranch(t *testing.T, steps string) branch {
	return branch{t, changesettest.NewMemoryState(testArchive.Genesis)}.applySteps(steps)
}

func TestMergeRepeatsOnlyUnopposedChanges(t *testing.T) {
	for _, test := range []struct {
		name, lost, kept, expected string
		conflictCount              int
	}{
		{"addition", "b=1", "c=2", "a=0 b=1 c=2", 0},
		{"replacement", "a=1", "", "-a=0 a=1", 0},
		{"deletion", "-a", "", "-a=0", 0},
		{"retirement", "!a", "", "!a=0", 0},
		{"retirement of a replaced version", "!a", "a=2", "!a=0 a=2", 1},
		{"retirement and a new version", "!a a=1", "", "!a=0 a=1", 0},
		{"retirement and the same content", "!a a=0", "", "!a=0 a=0", 0},
		{"retired addition", "b=1 !b", "", "a=0", 0},
		{"retired addition, saved again", "b=1 !b", "b=1", "a=0 b=1", 1},
		{"superseded addition", "b=1 b=2", "", "a=0 b=2 recovered/epoch-2/b=1", 0},
		{"same change", "a=1", "a=1", "-a=0 a=1", 0},
		{"same change, then retired", "b=1", "b=1 !b", "a=0 !b=1", 0},
		{"addition of a path that was added and deleted", "b=1", "b=2 -b", "a=0 -b=2 recovered/epoch-2/b=1", 1},
		{"addition of a path that was added and retired", "b=1", "b=2 !b", "a=0 !b=2 recovered/epoch-2/b=1", 1},
		{"two replacements", "a=1", "a=2", "-a=0 a=2 recovered/epoch-2/a=1", 1},
		{"replacement of a retired file", "a=1", "!a", "!a=0 recovered/epoch-2/a=1", 1},
		{"deletion of a replaced file", "-a", "a=2", "-a=0 a=2", 1},
		{"file becomes a directory", "-a a/b=1", "", "-a=0 a/b=1", 0},
		{"file against a directory", "b=1", "b/c=2", "a=0 b/c=2 recovered/epoch-2/b=1", 1},
		{"file named recovered", "a=1", "a=2 recovered=3", "-a=0 a=2 recovered=3 recovered-2/epoch-2/a=1", 1},
		{"lost file named recovered", "a=1 recovered=3", "a=2", "-a=0 a=2 recovered=3 recovered-2/epoch-2/a=1", 1},
		{"file at the path of the copy", "a=1", "a=2 recovered/epoch-2/a=3", "-a=0 a=2 recovered-2/epoch-2/a=1 recovered/epoch-2/a=3", 1},
		{"directory against a file", "b/c=1", "b=2", "a=0 b=2 recovered/epoch-2/b/c=1", 1},
	} {
		for afterEpoch := range uint64(2) { // The last shared epoch may be unknown.
			t.Run(fmt.Sprintf("%s/afterEpoch=%d", test.name, afterEpoch), func(t *testing.T) {
				base := newBranch(t, "a=0")
				lost, archive := base.fork(0).applySteps(test.lost), base.fork(100).applySteps(test.kept)
				conflicts := archive.merge(lost, afterEpoch, overwriteAll).Conflicts
				if actual := archive.describe(selectAll); actual != test.expected || len(conflicts) != test.conflictCount {
					t.Errorf("versions=%q conflicts=%+v, expected %q and conflictCount=%d", actual, conflicts, test.expected, test.conflictCount)
				}
			})
		}
	}
}

func TestMergeOfANewerHolderRetiresWhatAnOlderOneRestored(t *testing.T) {
	base := newBranch(t, "a=0")
	older := base.fork(0).applySteps("b=1 a=2 c=4")
	newer, archive := older.fork(0).applySteps("!b !a !c"), base.fork(100).applySteps("a=3 c=4")
	archive.merge(older, 1, overwriteAll)
	archive.merge(newer, older.Header.Epoch, overwriteAll)
	if actual, expected := archive.describe(selectAll), "-a=0 a=3 !b=1 c=4 !recovered/epoch-3/a=2"; actual != expected {
		t.Errorf("versions=%q, expected %q", actual, expected)
	}
}

func TestMergeOfANewerHolderAddsWhatAnOlderOneDeleted(t *testing.T) {
	older := newBranch(t, "a=0")
	archive := older.fork(100)
	for _, step := range []string{"b=1", "-b", "b=2"} {
		newer := older.fork(0).applySteps(step)
		archive.merge(newer, older.Header.Epoch, overwriteAll)
		older = newer
	}
	if actual, expected := archive.describe(selectAll), "a=0 -b=1 b=2"; actual != expected {
		t.Errorf("versions=%q, expected %q", actual, expected)
	}
}

// A lost file in a directory that was published again would mix two versions of it.
func TestMergeAddsNothingToAKeptDirectory(t *testing.T) {
	base := newBranch(t, "d/a=0")
	lost, archive := base.fork(0).applySteps("d/a=1 d/b=1 e=1"), base.fork(100).applySteps("d/a=2")
	conflicts := archive.merge(lost, base.Header.Epoch, Choices{Overwrite: []string{""}, Keep: []string{"d"}}).Conflicts
	expected := "-d/a=0 d/a=2 e=1 recovered/epoch-2/d/a=1 recovered/epoch-3/d/b=1"
	if actual := archive.describe(selectAll); actual != expected || len(conflicts) != 2 {
		t.Errorf("versions=%q conflicts=%+v, expected %q and conflictCount=2", actual, conflicts, expected)
	}
}

func (b branch) applyRandomSteps(random *rand.Rand, stepCount int) branch {
	for range stepCount {
		path := []string{"a", "a/b", "c"}[random.IntN(3)]
		_ = b.tryStep([]string{"-" + path, "!" + path, fmt.Sprint(path, "=", random.IntN(4))}[min(random.IntN(5), 2)]) // An invalid step changes nothing.
	}
	return b
}

// A publication that confirms a file as unchanged leaves no trace once its fence has expired.
func TestMergeEndsAVersionOnlyByChoice(t *testing.T) {
	const unchanged = "d/a=0 d/b=0 d/c=0 d2=0"
	for _, test := range []struct {
		choices        Choices
		undecidedCount int
		expected       string
	}{
		{Choices{}, 4, unchanged},
		{Choices{Overwrite: []string{"d"}}, 1, unchanged},
		{Choices{Keep: []string{""}}, 0, unchanged + " e=1 recovered/epoch-5/d/a=1"},
		{Choices{Overwrite: []string{""}, Keep: []string{"d"}}, 0, "d/a=0 d/b=0 d/c=0 -d2=0 e=1 recovered/epoch-5/d/a=1"},
		{Choices{Overwrite: []string{"d"}, Keep: []string{"", "d/b"}}, 0, "-d/a=0 d/a=1 d/b=0 !d/c=0 d2=0 e=1"},
	} {
		base := newBranch(t, unchanged)
		lost, archive := base.fork(0).applySteps("d/a=1 -d/b !d/c -d2 e=1"), base.fork(100)
		plan := archive.merge(lost, base.Header.Epoch, test.choices)
		if actual := archive.describe(selectAll); actual != test.expected || len(plan.Undecided) != test.undecidedCount || plan.IsDone() != (test.undecidedCount == 0) {
			t.Errorf("choices=%q: versions=%q undecided=%+v, expected %q and undecidedCount=%d", test.choices, actual, plan.Undecided, test.expected, test.undecidedCount)
		}
	}
}

func TestChoicesMustNamePathsOfTheArchiveOnce(t *testing.T) {
	archive := newBranch(t, "directory/a=0 deleted=0 -deleted")
	for path, isValid := range map[string]bool{"": true, "directory": true, "deleted": true, "direct": false, "directory/b": false, "directory/a": false} {
		if err := (Choices{Overwrite: []string{"directory/a"}, Keep: []string{path}}).Validate(archive.Tree); (err == nil) != isValid {
			t.Errorf("path=%q: Validate = %v, expected isValid=%t", path, err, isValid)
		}
	}
}

func TestMergeOfRandomHistoriesLosesNoVersion(t *testing.T) {
	for index := range uint64(1800) {
		seed, choices := index/3, []Choices{overwriteAll, {Keep: []string{""}}, {}}[index%3]
		random := rand.New(rand.NewPCG(seed, 0))
		base := newBranch(t, "").applyRandomSteps(random, 3)
		lost, archive := base.fork(0).applyRandomSteps(random, 6), base.fork(100).applyRandomSteps(random, int(seed%3)*2)
		isIdle, before := archive.Header.Epoch == base.Header.Epoch+100, archive.listEntries()
		plan := archive.merge(lost, base.Header.Epoch, choices)
		after := archive.listEntries()
		for _, version := range before {
			if choices.Overwrite == nil && !slices.Contains(after, version) {
				t.Errorf("seed=%d choices=%q: version=%+v has ended", seed, choices, version)
			}
			if version.AddedEpoch > 100 && !version.IsRetired() && slices.ContainsFunc(after, func(entry manifest.Entry) bool { return entry.Key() == version.Key() && entry.IsRetired() }) {
				t.Errorf("seed=%d: version=%+v, saved after the recovery, is retired", seed, version)
			}
		}
		for _, version := range lost.listEntries() {
			if !version.IsRetired() && !isAccountedFor(version, before, after) && len(plan.Undecided) == 0 {
				t.Errorf("seed=%d: version=%+v of lost=%q is missing from archive=%q", seed, version, lost.describe(selectAll), archive.describe(selectAll))
			}
		}
		isOriginal := func(entry manifest.Entry) bool {
			return entry.IsLive() && !strings.HasPrefix(entry.Path, RecoveredDirectory)
		}
		if actual, expected := archive.describe(isOriginal), lost.describe(isOriginal); isIdle && choices.Overwrite != nil && actual != expected {
			t.Errorf("seed=%d: live=%q, expected %q of lost=%q", seed, actual, expected, lost.describe(selectAll))
		}
	}
}

func buildTree(t *testing.T, entries ...manifest.Entry) manifest.Tree {
	pages := manifest.PageSet{}
	delta, err := manifest.Tree{Source: pages}.Update(entries)
	require.NoError(t, err)
	for _, page := range delta.NewPages {
		pages.Add(page)
	}
	return manifest.Tree{Root: delta.Root, Source: pages}
}

// Both histories have the format 1 replacement of epoch 2. Ledgers of that format may not know their last shared epoch.
func TestRestoredVersionIsNoLostRetirement(t *testing.T) {
	live := manifest.Entry{Path: "file", Object: content.DescribeBytes([]byte("new")), AddedEpoch: 2}
	replaced := manifest.Entry{Path: "file", Object: content.DescribeBytes(nil), AddedEpoch: 1, RetiredEpoch: 2, Reason: "replaced"}
	restored := manifest.Entry{Path: "file", Object: replaced.Object, AddedEpoch: 1, SupersededEpoch: 2, RestoredEpoch: 5}
	withdrawn := restored
	withdrawn.RetiredEpoch, withdrawn.Reason = 7, "withdrawn"
	for expectedCount, lost := range []manifest.Entry{replaced, withdrawn} {
		plan, err := PlanFiles(buildTree(t, lost, live), buildTree(t, restored, live), manifest.Table{}, 0, overwriteAll)
		if err != nil || len(plan.Removals) != expectedCount || len(plan.Additions) > 0 {
			t.Errorf("reason=%q: PlanFiles = %+v, %v; expected removalCount=%d", lost.Reason, plan, err, expectedCount)
		}
	}
}

func TestMergeOfRandomHistoriesChangesNothingInAKeptDirectory(t *testing.T) {
	isKept := func(entry manifest.Entry) bool { return entry.Path == "a" || entry.Path == "a/b" }
	choices := Choices{Overwrite: []string{""}, Keep: []string{"a"}}
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 1))
		base := newBranch(t, "").applyRandomSteps(random, 3)
		lost, archive := base.fork(0).applyRandomSteps(random, 6), base.fork(100).applyRandomSteps(random, int(seed%3)*2)
		expected, before := archive.describe(isKept), archive.listEntries()
		archive.merge(lost, base.Header.Epoch, choices)
		if actual := archive.describe(isKept); actual != expected {
			t.Errorf("seed=%d: kept versions=%q, expected %q", seed, actual, expected)
		}
		for _, version := range lost.listEntries() {
			if !version.IsRetired() && !isAccountedFor(version, before, archive.listEntries()) {
				t.Errorf("seed=%d: version=%+v is missing from archive=%q", seed, version, archive.describe(selectAll))
			}
		}
	}
}

// isAccountedFor reports whether the content of version is readable after a merge, or was retired between the recovery and that merge.
func isAccountedFor(version manifest.Entry, before, after []manifest.Entry) bool {
	return slices.ContainsFunc(after, func(entry manifest.Entry) bool { return entry.Object == version.Object && !entry.IsRetired() }) ||
		slices.ContainsFunc(before, func(entry manifest.Entry) bool { return entry.Object == version.Object && entry.RetiredEpoch > 100 })
}

// The case "retired addition" of TestMergeRepeatsOnlyUnopposedChanges changes with the fix.
func TestKnownIssueMergeForgetsARetiredAddition(t *testing.T) {
	base := newBranch(t, "a=0")
	lost, archive := base.fork(0).applySteps("b=1 !b"), base.fork(100)
	archive.merge(lost, base.Header.Epoch, overwriteAll)
	latest, isFound, err := archive.Tree.Latest("b")
	require.NoError(t, err)
	knownissue.ExpectFailure(t, isFound && latest.IsRetired(), "versions=%q after the merge of a retired path=b", archive.describe(selectAll))
}

func TestKnownIssueMergeAddsToARepublishedDirectory(t *testing.T) {
	base := newBranch(t, "d/a=0")
	lost, archive := base.fork(0).applySteps("d/a=1 d/b=1"), base.fork(100).applySteps("d/a=2")
	archive.merge(lost, base.Header.Epoch, Choices{Keep: []string{""}})
	actual := archive.describe(func(entry manifest.Entry) bool { return entry.IsLive() && strings.HasPrefix(entry.Path, "d/") })
	knownissue.ExpectFailure(t, actual == "d/a=2", "live versions=%q after a merge that keeps the root", actual)
}
