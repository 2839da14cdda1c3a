package manifest

// RangeScan calls visit, in key order and until it returns false, for every entry in ranges, tombstones included.
// It may omit those that were added after the epoch of its caller.
type RangeScan func(ranges []PathRange, visit func(Entry) bool) error

// FindRetiredPath decides whether path, under which no file was live in epoch, was retired or absent then. It returns the
// version of the first path, itself or under it, that was retired, and otherwise the zero Entry. A deleted path does
// not count, whatever became of its versions. Nothing counts under a path that a live file had taken, or for the root.
func FindRetiredPath(scan RangeScan, path string, epoch uint64) (Entry, error) {
	if path == "" {
		return Entry{}, nil
	}
	var last Entry // The result of a lookup of its path in epoch, once the scan has passed that path.
	err := scan([]PathRange{NewPathRange(path, path), NewDirectoryRange(path)}, func(entry Entry) bool {
		if entry.Path != last.Path && last.AvailabilityAt(epoch) != Absent {
			return false
		}
		if entry.AddedEpoch <= epoch {
			last = entry
		}
		return true
	})
	if err != nil || last.AvailabilityAt(epoch) == Absent || last.IsLiveAt(epoch) {
		return Entry{}, err
	}
	return last, nil
}

// FindRetiredPathInTree is [FindRetiredPath] that reads no page of tree whose entries were all added after epoch.
func FindRetiredPathInTree(tree Tree, path string, epoch uint64) (Entry, error) {
	return FindRetiredPath(func(ranges []PathRange, visit func(Entry) bool) error {
		scan := tree.newScanner("", Key{}, func(s Summary) bool { return s.FirstEpoch <= epoch })
		scan.ranges = ranges
		return scan.run(visit)
	}, path, epoch)
}
