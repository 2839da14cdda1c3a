package merge

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

var modelSeedCount = flag.Uint64("model-seeds", 50, "number of seeds of each model test")

// contentModel is what one history says about contents, whatever their paths.
type contentModel struct {
	// isSaved and isRetired are for its own epochs. Content is retired only if no version of it is readable.
	isReadable, isSaved, isRetired map[content.Object]bool
}

func newContentModel(b branch, baseEpoch uint64) contentModel {
	model := contentModel{map[content.Object]bool{}, map[content.Object]bool{}, map[content.Object]bool{}}
	entries := b.listEntries()
	for _, entry := range entries {
		if !entry.IsRetired() {
			model.isReadable[entry.Object] = true
			model.isSaved[entry.Object] = model.isSaved[entry.Object] || entry.AddedEpoch > baseEpoch
		}
	}
	for _, entry := range entries {
		if entry.RetiredEpoch > baseEpoch && !model.isReadable[entry.Object] {
			model.isRetired[entry.Object] = true
		}
	}
	return model
}

func (b branch) applyModelSteps(random *rand.Rand, stepCount int) branch {
	for range stepCount {
		path := []string{"a", "a/b", "c/d", "c/e"}[random.IntN(4)]
		_ = b.tryStep([]string{"-" + path, "!" + path, "<" + path, fmt.Sprint(path, "=", random.IntN(5))}[min(random.IntN(7), 3)]) // An invalid step changes nothing.
	}
	return b
}

func isOriginalFile(entry manifest.Entry) bool {
	return entry.IsLive() && !strings.HasPrefix(entry.Path, RecoveredDirectory)
}

// checkModel compares after, the result of merging lost into before, with what the histories say about each content.
func checkModel(before, after branch, lost []branch, baseEpoch uint64, isOverwritten bool) error {
	archive, result := newContentModel(before, baseEpoch), newContentModel(after, baseEpoch)
	models := []contentModel{archive}
	for _, history := range lost {
		models = append(models, newContentModel(history, baseEpoch))
	}
	for digit := range 5 {
		object := content.DescribeBytes(fmt.Append(nil, digit))
		isRetired := slices.ContainsFunc(models, func(model contentModel) bool { return model.isRetired[object] })
		isSaved := slices.ContainsFunc(models, func(model contentModel) bool { return model.isSaved[object] })
		// Histories that each retire some versions of a content can together retire all.
		endingCount := 0
		for _, history := range append([]branch{before}, lost...) {
			if slices.ContainsFunc(history.listEntries(), func(entry manifest.Entry) bool { return entry.Object == object && entry.RetiredEpoch > baseEpoch }) {
				endingCount++
			}
		}
		switch isReadable := result.isReadable[object]; {
		case isRetired && isReadable && !archive.isReadable[object]:
			return fmt.Errorf("retired content=%d is readable again", digit)
		case isRetired && isReadable && isOverwritten && !archive.isSaved[object]:
			return fmt.Errorf("retired content=%d is still readable", digit)
		case !isReadable && archive.isSaved[object]:
			return fmt.Errorf("content=%d, saved after the recovery, is unreadable", digit)
		case !isReadable && !isRetired && (isSaved || archive.isReadable[object]) && endingCount < 2:
			return fmt.Errorf("content=%d is lost", digit)
		}
	}
	for _, version := range before.listEntries() {
		if (!isOverwritten || version.AddedEpoch > baseEpoch) && !slices.Contains(after.listEntries(), version) {
			return fmt.Errorf("version=%+v has changed", version)
		}
	}
	return nil
}

// The merge of one or two lost histories is interrupted after each publication, and repeated.
func TestMergeAgreesWithTheModel(t *testing.T) {
	t.Parallel()
	for seed := range *modelSeedCount {
		random := rand.New(rand.NewPCG(seed, 2))
		base := newBranch(t, "z=9").applyModelSteps(random, 4)
		baseEpoch, lost := base.Header.Epoch, []branch{base.fork(0).applyModelSteps(random, 7)}
		if seed%4 == 0 {
			lost = slices.Insert(lost, 0, base.fork(100).applyModelSteps(random, 4))
		}
		var histories []History
		description := ""
		for _, history := range lost {
			histories, description = append(histories, history.toHistory(baseEpoch)), description+"; "+history.describe(selectAll)
		}
		before := base.fork(200).applyModelSteps(random, int(seed%3)*2)
		for _, choices := range []Choices{overwriteAll, {Keep: []string{""}}, {}} {
			plan, after := before.planMerge(choices, histories...), before.fork(0)
			if len(plan.Undecided) > 0 {
				require.Equal(t, "choiceCount of an undecided plan", len(choices.Overwrite)+len(choices.Keep), 0)
				continue
			}
			after.applyPlan(plan, math.MaxInt)
			err := checkModel(before, after, lost, baseEpoch, choices.Overwrite != nil)
			if isIdle := before.Tree.Root == base.Tree.Root; isIdle && len(lost) == 1 && choices.Overwrite != nil && after.describe(isOriginalFile) != lost[0].describe(isOriginalFile) {
				err = errors.New("the live files differ from those of the lost history")
			}
			for publicationCount, isComplete := 1, false; err == nil && !isComplete; publicationCount++ {
				repeated := before.fork(0)
				isComplete = repeated.applyPlan(plan, publicationCount)
				if visible := repeated.describe(manifest.Entry.IsLive); visible != before.describe(manifest.Entry.IsLive) && visible != after.describe(manifest.Entry.IsLive) {
					err = fmt.Errorf("live=%q after publicationCount=%d is part of the merge", visible, publicationCount)
				}
				next := repeated.planMerge(choices, histories...)
				if repeated.applyPlan(next, math.MaxInt); repeated.describe(selectAll) != after.describe(selectAll) || len(next.Undecided) > 0 {
					err = fmt.Errorf("a repetition after publicationCount=%d gives versions=%q undecided=%v", publicationCount, repeated.describe(selectAll), next.Undecided)
				}
			}
			if err != nil {
				t.Errorf("seed=%d choices=%q: %v\nbase: %s\nlost%s\nbefore: %s\nafter: %s", seed, choices, err, base.describe(selectAll), description, before.describe(selectAll), after.describe(selectAll))
			}
		}
	}
}

// A server with the start of a lost history merges first, and then one with all of it.
func TestMergeInTwoPartsAgreesWithTheModel(t *testing.T) {
	t.Parallel()
	for seed := range *modelSeedCount {
		random := rand.New(rand.NewPCG(seed, 3))
		base := newBranch(t, "z=9").applyModelSteps(random, 4)
		older := base.fork(0).applyModelSteps(random, 5)
		newer, before := older.fork(0).applyModelSteps(random, 5), base.fork(200)
		after := before.fork(0)
		after.merge(older, base.Header.Epoch, overwriteAll)
		between := after.describe(selectAll)
		after.merge(newer, older.Header.Epoch, overwriteAll)
		err := checkModel(before, after, []branch{newer}, base.Header.Epoch, true)
		if err != nil || after.describe(isOriginalFile) != newer.describe(isOriginalFile) {
			t.Errorf("seed=%d: err=%v\nbase: %s\nolder: %s\nnewer: %s\nbetween: %s\nafter: %s", seed, err, base.describe(selectAll), older.describe(selectAll), newer.describe(selectAll), between, after.describe(selectAll))
		}
	}
}
