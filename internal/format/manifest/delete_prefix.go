package manifest

import (
	"fmt"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// DeletePrefix is [Table.Update] for the deletion of every row whose key starts with prefix, which is not empty. It reads
// only the leaves at both ends. It lists the subtrees between them in DeletedPages, and not in ObsoletePages.
func (t Table) DeletePrefix(prefix string) (Delta, error) {
	if Tree(t).isEmpty() {
		return Delta{}, nil
	}
	deletion := &prefixDeletion{treeBuilder: newTreeBuilder(Tree(t), tablePage), prefix: prefix}
	root, err := loadRoot(Tree(t), tablePage)
	if err == nil {
		err = deletion.filterPage(root)
	}
	if err != nil {
		return Delta{}, fmt.Errorf("delete prefix=%.80q from table %s: %w", prefix, t.Root, err)
	}
	delta, err := deletion.finish()
	delta.DeletedPages = deletion.deletedPages
	return delta, err
}

type prefixDeletion struct {
	*treeBuilder
	prefix       string
	deletedPages []signing.Hash
}

// compareKey returns -1, 0 or 1 as record index of page is before, in or after the range. A nil page is after it.
func (d *prefixDeletion) compareKey(page *Page, index int) int {
	if page == nil {
		return 1
	}
	path := page.key(index).Path
	return strings.Compare(path[:min(len(path), len(d.prefix))], d.prefix)
}

// filterPage pushes the contents of current that are outside the range.
func (d *prefixDeletion) filterPage(current node) error {
	d.obsolete[current.hash] = true
	for index := range current.count() {
		start, end := d.compareKey(current.Page, index), d.compareKey(current.limit, current.limitIndex)
		if index+1 < current.count() {
			end = d.compareKey(current.Page, index+1)
		}
		var err error
		switch {
		case current.level == 0 && start == 0:
		case current.level == 0, (start > 0 || end < 0) && !hasRecords(d.open[:current.level]):
			d.push(current.level, current.record(index))
		case start == 0 && end == 0:
			err = d.deleteSubtree(current, index)
		default:
			var child node
			if child, err = d.tree.loadChild(current, index); err == nil {
				err = d.filterPage(child)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *prefixDeletion) deleteSubtree(parent node, index int) error {
	_, _, value := parent.split(index)
	if d.deletedPages = append(d.deletedPages, value.readHash()); parent.level == 1 {
		return nil
	}
	child, err := d.tree.loadChild(parent, index)
	for index := 0; err == nil && index < child.count(); index++ {
		err = d.deleteSubtree(child, index)
	}
	return err
}
