package manifest

import (
	"errors"
	"fmt"
	"slices"
)

// ErrNotDescendant is wrapped by the error of [Tree.CheckDescent] for a tree of another history.
var ErrNotDescendant = errors.New("the manifest has another history")

// CheckDescent checks that t differs from ancestor, the manifest of epoch, only by changes after epoch.
// It reads only pages that one of the trees lacks, and those above them.
func (t Tree) CheckDescent(ancestor Tree, epoch uint64) error {
	ancestorCount, keptCount := 0, 0
	err := ancestor.visitLeavesNotIn(t, func(leaf *Page) error { ancestorCount += leaf.count(); return nil })
	if err != nil {
		return err
	}
	err = t.visitLeavesNotIn(ancestor, func(leaf *Page) error {
		for index := 0; leaf.summary.FirstEpoch <= epoch && index < leaf.count(); index++ {
			_, addedEpoch, value := leaf.split(index)
			if addedEpoch > epoch {
				continue
			}
			entry := value.readEntryValue(leaf.key(index))
			earlier, _, err := ancestor.Lookup(entry.Path, addedEpoch)
			if err != nil {
				return err
			}
			if !entry.descendsFrom(earlier, epoch) {
				return fmt.Errorf("%w: path=%.200q addedEpoch=%d differs in epoch=%d", ErrNotDescendant, entry.Path, addedEpoch, epoch)
			}
			keptCount++
		}
		return nil
	})
	if err == nil && keptCount != ancestorCount {
		err = fmt.Errorf("%w: it lacks %d entries of epoch=%d", ErrNotDescendant, ancestorCount-keptCount, epoch)
	}
	return err
}

func (t Tree) visitLeavesNotIn(other Tree, visit func(leaf *Page) error) error {
	hashes, err := t.FindPagesNotIn(other)
	if err != nil {
		return err
	}
	for chunk := range slices.Chunk(hashes, readAheadBatchCount) {
		pages, err := LoadPages(t.Source, chunk)
		for index := 0; index < len(chunk) && err == nil; index++ {
			if err = checkPageHash(pages[index], chunk[index]); err == nil && pages[index].level == 0 {
				err = visit(pages[index])
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// descendsFrom reports whether changes after epoch can turn earlier into e.
func (e Entry) descendsFrom(earlier Entry, epoch uint64) bool {
	reverted := e.RevertToEpoch(epoch)
	if e.RestoredEpoch > epoch && reverted.IsRetired() {
		reverted.Reason = earlier.Reason
	}
	if e.PurgedEpoch > epoch {
		reverted.PurgedEpoch = earlier.PurgedEpoch // A purge can be repeated.
	}
	return reverted == earlier
}

// RevertToEpoch returns e without the changes after epoch, which is at least e.AddedEpoch. Two overwritten
// values become zero: the Reason that a restore cleared, and the PurgedEpoch before a repeated purge.
func (e Entry) RevertToEpoch(epoch uint64) Entry {
	if e.RestoredEpoch > epoch {
		// The version was retired from its replacement until it was restored.
		e.RetiredEpoch, e.RetiredBy, e.Reason = e.SupersededEpoch, 0, ""
		e.SupersededEpoch, e.RestoredEpoch = 0, 0
	}
	if e.RetiredEpoch > epoch {
		e.RetiredEpoch, e.RetiredBy, e.Reason = 0, 0, ""
	}
	if e.SupersededEpoch > epoch {
		e.SupersededEpoch, e.SupersededBy = 0, 0
	}
	if e.PurgedEpoch > epoch {
		e.PurgedEpoch = 0
	}
	return e
}
