package manifest

import "slices"

// MarkRestorable reports, for every entry of one path in ascending order, whether a format 1
// replacement retired it and no later version of the path has been retired by a decision.
func MarkRestorable(history []Entry) []bool {
	isRestorable := make([]bool, len(history))
	var next Entry
	for index, entry := range slices.Backward(history) {
		if entry.IsRetired() && entry.SupersededEpoch == 0 && entry.RetiredEpoch != next.AddedEpoch {
			break
		}
		isRestorable[index], next = entry.IsRestorable(next), entry
	}
	return isRestorable
}

// ScanRestorable calls visit for each entry of t that [MarkRestorable] marks: those of path, or of every path if it is "".
func (t Tree) ScanRestorable(path string, visit func(Entry)) error {
	var history []Entry
	endHistory := func() {
		for index, isRestorable := range MarkRestorable(history) {
			if isRestorable {
				visit(history[index])
			}
		}
		history = history[:0]
	}
	err := t.Scan(path, Key{}, func(entry Entry) bool {
		if len(history) > 0 && entry.Path != history[0].Path {
			endHistory()
		}
		history = append(history, entry)
		return path == "" || entry.Path == path
	})
	if err == nil {
		endHistory()
	}
	return err
}
