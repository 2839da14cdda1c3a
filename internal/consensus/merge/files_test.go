package merge

import (
	"cmp"
	"fmt"
	"math"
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
	// baseEpoch is the last one that a fork shares with the branch that it first left.
	baseEpoch uint64
	// mayBeHalfMerged is that field of its [History].
	mayBeHalfMerged bool
}

func (b branch) tryApply(operations ...changeset.Operation) error {
	return b.tryPublication(changeset.Publication{Operations: operations})
}

// StorePages implements [changeset.PageStore].
func (b branch) StorePages(pages []*manifest.Page) error {
	for _, page := range pages {
		b.Tree.Source.(manifest.PageSet).Add(page)
	}
	return nil
}

func (b branch) tryPublication(publication changeset.Publication) error {
	b.Pages = b
	result, rejections, err := b.Build([]changeset.Change{changesettest.SignAt(testArchive, b.Members, b.Header.Epoch, publication)}, 1)
	if err != nil || len(rejections) > 0 {
		return fmt.Errorf("operations=%+v: rejections=%v err=%w", publication.Operations, rejections, err)
	}
	b.Advance(result)
	return nil
}

// tryStep applies "PATH=CONTENT", "-PATH" for a deletion, or "!PATH" and "<PATH" for a retirement of the newest and the oldest readable version, as one epoch.
func (b branch) tryStep(step string) error {
	switch path, data, _ := strings.Cut(step, "="); step[0] {
	case '-':
		return b.tryApply(changesettest.Delete(b.Tree, path[1:]))
	case '!':
		return b.tryApply(changesettest.Retire(b.Tree, path[1:], "test"))
	case '<':
		first := new(treeReader).readHistory(b.Tree, path[1:]).find(func(entry manifest.Entry) bool { return !entry.IsRetired() })
		return b.tryApply(changesettest.RetireVersion(first, "test"))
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
	return branch{b.T, &copied, cmp.Or(b.baseEpoch, b.Header.Epoch), false}
}

var overwriteAll = Choices{Overwrite: []string{""}}

func (b branch) toHistory(afterEpoch uint64) History {
	return History{Tree: b.Tree, Table: b.Table, HeaderHash: b.Header.Hash(), SharedEpoch: min(b.baseEpoch, afterEpoch), AfterEpoch: afterEpoch, MayBeHalfMerged: b.mayBeHalfMerged}
}

func (b branch) planMerge(choices Choices, lost ...History) FilePlan {
	plan, err := PlanFiles(b.toHistory(0), lost, choices)
	require.NoError(b, err)
	return plan
}

// applyPlan certifies at most publicationCount publications of plan, as the command does, and reports whether those were all.
func (b branch) applyPlan(files FilePlan, publicationCount int) bool {
	for plan := (Plan{FilePlan: files}); ; {
		step, getRest, exists := plan.SplitFirstStep()
		if !exists {
			return true
		}
		publications := []changeset.Publication{{MergedHashes: step.Hashes}}
		if len(step.Operations) > 0 {
			commit := &changeset.StageChange{Action: changeset.StageCommit, Name: "merge"}
			for _, operation := range step.Operations {
				commit.Contents.AddOperation(operation)
			}
			batch := changeset.Publication{Operations: step.Operations, Stage: &changeset.StageChange{Action: changeset.StageBatch, Name: "merge"}}
			publications = []changeset.Publication{batch, {Stage: commit, MergedHashes: step.Hashes}}
		}
		for _, publication := range publications {
			if publicationCount--; publicationCount < 0 {
				return false
			}
			require.NoError(b, b.tryPublication(publication))
		}
		plan = getRest(b.Header.Epoch)
	}
}

// merge changes nothing while an operation is undecided.
func (b branch) merge(lost branch, afterEpoch uint64, choices Choices) FilePlan {
	plan := b.planMerge(choices, lost.toHistory(afterEpoch))
	if len(plan.Undecided) == 0 {
		b.applyPlan(plan, math.MaxInt)
	}
	return plan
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
	return branch{T: t, MemoryState: changesettest.NewMemoryState(testArchive.Genesis)}.applySteps(steps)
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
		{"replacement of a path that was changed back", "a=1", "a=2 a=0", "-a=0 -a=2 a=0 recovered/epoch-2/a=1", 1},
		{"retirement and a new version of a deleted path", "!a a=1", "-a", "!a=0 recovered/epoch-3/a=1", 1},
		{"retirement and a new version of a retired path", "!a a=1", "!a", "!a=0 recovered/epoch-3/a=1", 1},
		{"retired file becomes a directory", "!a a/b=1", "", "!a=0 a/b=1", 0},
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
		if actual := archive.describe(selectAll); actual != test.expected || len(plan.Undecided) != test.undecidedCount {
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
		plan, err := PlanFiles(History{Tree: buildTree(t, restored, live)}, []History{{Tree: buildTree(t, lost, live)}}, overwriteAll)
		if err != nil || len(plan.Operations) != expectedCount || (expectedCount > 0 && plan.Operations[0].Kind != changeset.Retire) {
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

// A publication that finds its files unchanged leaves only a fence, which expires.
func TestKnownIssueMergeCannotNameAConfirmedFile(t *testing.T) {
	base := newBranch(t, "d/a=0 e/a=0")
	lost, archive := base.fork(0).applySteps("d/a=1 e/a=1"), base.fork(100)
	confirmed := &changeset.Precondition{Epoch: archive.Header.Epoch, Ranges: []manifest.PathRange{manifest.NewDirectoryRange("d")}}
	require.NoError(t, archive.tryPublication(changeset.Publication{Precondition: confirmed}))
	undecided := archive.planMerge(Choices{}, lost.toHistory(base.Header.Epoch)).Undecided
	knownissue.ExpectFailure(t, len(undecided) != 2 || undecided[0].Change != undecided[1].Change, "undecided=%v, of which only d/a was confirmed", undecided)
}

func TestAdditionToAChangedDirectoryNeedsAChoice(t *testing.T) {
	for _, test := range []struct {
		choices        Choices
		kept, expected string
	}{
		{Choices{}, "d/a=2", "-d/a=0 d/a=2 d/z=0"},
		{Choices{}, "-d/a", "-d/a=0 d/z=0"},
		{Choices{}, "e/a=2", "d/a=0 d/new/b=1 d/z=0 e/a=2 f/b=1"},
		{Choices{Keep: []string{""}}, "d/a=2", "-d/a=0 d/a=2 d/z=0 f/b=1 recovered/epoch-3/d/new/b=1"},
		{overwriteAll, "d/a=2", "-d/a=0 d/a=2 d/new/b=1 d/z=0 f/b=1"},
	} {
		base := newBranch(t, "d/a=0 d/z=0")
		lost, archive := base.fork(0).applySteps("d/new/b=1 f/b=1"), base.fork(100).applySteps(test.kept)
		archive.merge(lost, base.Header.Epoch, test.choices)
		if actual := archive.describe(selectAll); actual != test.expected {
			t.Errorf("choices=%q kept=%q: versions=%q, expected %q", test.choices, test.kept, actual, test.expected)
		}
	}
}

func TestRetiredContentStaysRetiredAtEveryPath(t *testing.T) {
	for _, test := range []struct{ name, lost, kept, expected string }{
		{"another path", "b=0", "!a", "!a=0"},
		{"superseded", "b=0 b=1", "!a", "!a=0 b=1"},
		{"retired and saved again", "!a a=0", "!a", "!a=0"},
		{"saved again by the archive", "b=0", "!a c=0", "!a=0 b=0 c=0"},
		{"move", "b=0 !a", "", "!a=0 b=0"},
	} {
		base := newBranch(t, "a=0")
		lost, archive := base.fork(0).applySteps(test.lost), base.fork(100).applySteps(test.kept)
		archive.merge(lost, base.Header.Epoch, overwriteAll)
		if actual := archive.describe(selectAll); actual != test.expected {
			t.Errorf("%s: versions=%q, expected %q", test.name, actual, test.expected)
		}
	}
}

// The first release of format 4 certified the retirements of a merge, and could then fail.
func TestMergeCompletesAFailedMergeOfAnEarlierRelease(t *testing.T) {
	for lostSteps, expected := range map[string]string{"!a a=0": "!a=0 a=0", "b=0 !a": "!a=0 b=0"} {
		base := newBranch(t, "a=0")
		lost, archive := base.fork(0).applySteps(lostSteps), base.fork(100)
		archive.applySteps("!a")
		lost.mayBeHalfMerged = true
		require.Equal(t, "undecidedCount without a choice", len(archive.merge(lost, base.Header.Epoch, Choices{}).Undecided), 1)
		archive.merge(lost, base.Header.Epoch, overwriteAll)
		require.Equal(t, "versions", archive.describe(selectAll), expected)
	}
}

func TestMergeRetiresWhatAnEarlierReleaseHasMerged(t *testing.T) {
	base := newBranch(t, "a=0")
	lost, archive := base.fork(0).applySteps("b=1 !b"), base.fork(100)
	additions := []changeset.Operation{changesettest.Add("b", []byte("1"))}
	require.NoError(t, archive.tryPublication(changeset.Publication{Operations: additions, MergedHashes: changeset.ListMergeMarks(additions)}))
	archive.merge(lost, base.Header.Epoch+1, overwriteAll)
	require.Equal(t, "versions", archive.describe(selectAll), "a=0 !b=1")
}

func TestLostReplacementOfFormat1RetiresNothing(t *testing.T) {
	first := manifest.Entry{Path: "file", Object: content.DescribeBytes([]byte("1")), AddedEpoch: 1}
	replaced := first
	replaced.RetiredEpoch, replaced.Reason = 2, "replaced"
	lost := History{Tree: buildTree(t, replaced, manifest.Entry{Path: "file", Object: content.DescribeBytes([]byte("2")), AddedEpoch: 2}), SharedEpoch: 1, AfterEpoch: 1}
	plan, err := PlanFiles(History{Tree: buildTree(t, first)}, []History{lost}, overwriteAll)
	if err != nil || len(plan.Operations) != 1 || plan.Operations[0].Kind != changeset.Replace || len(plan.LaterRetirements) > 0 {
		t.Errorf("PlanFiles = %+v, %v; expected one replacement", plan, err)
	}
}

func TestOmittedReplacementStillRetires(t *testing.T) {
	base := newBranch(t, "a=0")
	lost, archive := base.fork(0).applySteps("!a a=1 b=2"), base.fork(100)
	plan := archive.planMerge(overwriteAll, lost.toHistory(base.Header.Epoch))
	archive.applyPlan(plan.OmitObjects(func(object content.Object) bool { return object == content.DescribeBytes([]byte("1")) }), math.MaxInt)
	require.Equal(t, "versions", archive.describe(selectAll), "!a=0 b=2")
}

func TestSkippedFilesReturnFromAServerThatStoresThem(t *testing.T) {
	for kept, expected := range map[string]string{
		"":              "-a=0 a=1 b=3 c=4 recovered/epoch-3/b=2",
		"a=5 d=3 !d -c": "-a=0 a=5 -c=4 !d=3 recovered/epoch-2/a=1 recovered/epoch-3/b=2",
	} {
		base := newBranch(t, "a=0")
		lost, archive := base.fork(0).applySteps("a=1 b=2 b=3 c=4"), base.fork(100)
		plan := archive.planMerge(overwriteAll, lost.toHistory(base.Header.Epoch))
		archive.applyPlan(plan.OmitObjects(func(object content.Object) bool { return object != content.DescribeBytes([]byte("4")) }), math.MaxInt)
		archive.applySteps(kept)
		for range 2 {
			history := lost.toHistory(lost.Header.Epoch)
			skipped, err := ListSkipped(history, archive.toHistory(0), func(content.Object) (bool, error) { return true, nil })
			require.NoError(t, err)
			history.Skipped = skipped
			archive.applyPlan(archive.planMerge(overwriteAll, history), math.MaxInt)
			require.Equal(t, "versions", archive.describe(selectAll), expected)
		}
	}
}

func TestHeadersFollowTheLastOperation(t *testing.T) {
	base := newBranch(t, "a=0")
	plan := Plan{FilePlan: base.fork(100).planMerge(overwriteAll, base.fork(0).applySteps("!a a=1").toHistory(base.Header.Epoch))}
	for number := range changeset.MaxMergedHashCount + 1 {
		plan.HeaderHashes = append(plan.HeaderHashes, hashCommit(number+2))
	}
	var counts [][2]int
	for step, getRest, exists := plan.SplitFirstStep(); exists; step, getRest, exists = getRest(200).SplitFirstStep() {
		counts = append(counts, [2]int{len(step.Operations), len(step.Hashes)})
	}
	if expected := [][2]int{{1, 2}, {1, changeset.MaxMergedHashCount}, {0, 2}}; !slices.Equal(counts, expected) {
		t.Errorf("operation and hash counts=%v, expected %v", counts, expected)
	}
}
