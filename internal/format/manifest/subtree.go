package manifest

// FindSubtree returns the page of tree at level whose range has path, or the root if that is no higher. It reads
// only the root and the pages above level. The result is zero if path precedes the whole tree.
func FindSubtree(tree Tree, path string, level int) (Reference, error) {
	parent, index, err := tree.findFloor(Key{path, NewestEpoch}, level+1)
	switch {
	case index < 0:
		return Reference{}, err
	case parent.level <= level:
		return parent.Reference(), nil
	default:
		return readChild(parent, index), nil
	}
}
