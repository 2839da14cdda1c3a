package manifest

import "slices"

// MarkRestorable reports, for every entry of one path in ascending order, whether a format 1
// replacement retired it and no later version of the path has been retired by a decision.
func MarkRestorable(history []Entry) []bool {
	isRestorable := make([]bool, len(history))
	var next Entry
	for index, entry := range slices.Backward(history) {
		if entry.isWithdrawn(next) {
			break
		}
		isRestorable[index], next = entry.IsRestorable(next), entry
	}
	return isRestorable
}

// isWithdrawn reports whether a decision retired e while it was live. next is its path's next entry, or zero.
func (e Entry) isWithdrawn(next Entry) bool {
	return e.IsRetired() && e.SupersededEpoch == 0 && e.RetiredEpoch != next.AddedEpoch
}

// ScanReplaced calls visit for each entry of t that a format 1 replacement retired: those of path, or of every path if it is "".
// withdrawn is the version whose retirement ended its restorability: entry or a later one. It is zero if [MarkRestorable] marks entry.
func (t Tree) ScanReplaced(path string, visit func(entry, withdrawn Entry)) error {
	var history []Entry
	endHistory := func() {
		var next, withdrawn Entry
		for _, entry := range slices.Backward(history) {
			if entry.isWithdrawn(next) {
				withdrawn = entry
			} else if entry.IsRestorable(next) {
				visit(entry, withdrawn)
			} else if entry.IsRetired() && entry.RetiredEpoch == entry.RestoredEpoch {
				visit(entry, entry)
			}
			next = entry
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
