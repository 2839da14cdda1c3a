package dashboard

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

const changePageSize = 100

// datedEpoch is an epoch with the time of its header, which is zero if this server lacks the certificate.
type datedEpoch struct {
	Number uint64
	Time   time.Time
}

func (e datedEpoch) String() string {
	if e.Time.IsZero() {
		return fmt.Sprintf("epoch %d", e.Number)
	}
	return fmt.Sprintf("epoch %d, %s", e.Number, formatTime(e.Time))
}

func (d *dashboard) dateEpoch(number uint64) datedEpoch {
	certified, err := d.config.Ledger.Certificate(number)
	if err != nil || number == 0 {
		return datedEpoch{Number: number}
	}
	return datedEpoch{number, certified.Header.Time()}
}

type changeRow struct {
	manifest.Entry
	Kind  string
	Epoch datedEpoch
}

type changes struct {
	Directory string
	Rows      []changeRow
	IsCut     bool
}

func (d *dashboard) buildChanges(current *page, query url.Values) error {
	data := changes{Directory: strings.Trim(query.Get("path"), "/")}
	state := d.config.Ledger.Current()
	entries, firstEpoch, err := listLatestEntries(state.Header.Epoch, state.Tree, manifest.FormatPrefix(data.Directory))
	rows := listChanges(entries)
	slices.SortStableFunc(rows, func(a, b changeRow) int { return cmp.Compare(b.Epoch.Number, a.Epoch.Number) })
	for _, row := range rows {
		if len(data.Rows) == changePageSize || row.Epoch.Number < firstEpoch {
			break
		}
		row.Epoch = d.dateEpoch(row.Epoch.Number)
		data.Rows = append(data.Rows, row)
	}
	data.IsCut = firstEpoch > 0 || len(data.Rows) < len(rows)
	current.Template, current.Title, current.Data = "changes", "Recent changes", data
	return err
}

// listLatestEntries returns, in key order, every entry under prefix that changed after firstEpoch,
// and some that changed in it. firstEpoch is the lowest with at most changePageSize entries after it.
// It is found by bisection, so the cost does not grow with the size of the manifest.
func listLatestEntries(lastEpoch uint64, tree manifest.Tree, prefix string) (entries []manifest.Entry, firstEpoch uint64, err error) {
	for firstEpoch < lastEpoch {
		middleEpoch := firstEpoch + (lastEpoch-firstEpoch)/2
		later, err := scanChanged(tree, prefix, middleEpoch, changePageSize+1)
		switch {
		case err != nil:
			return nil, 0, err
		case len(later) > changePageSize:
			firstEpoch = middleEpoch + 1
		default:
			lastEpoch, entries = middleEpoch, later
		}
	}
	if firstEpoch == 0 {
		return entries, 0, nil
	}
	earlier, err := scanChanged(tree, prefix, firstEpoch-1, 4*changePageSize)
	entries = append(entries, earlier...)
	slices.SortFunc(entries, func(a, b manifest.Entry) int { return a.Key().Compare(b.Key()) })
	return slices.Compact(entries), firstEpoch, err
}

func scanChanged(tree manifest.Tree, prefix string, afterEpoch uint64, limit int) (entries []manifest.Entry, err error) {
	err = tree.ScanChanged(prefix, manifest.Key{}, afterEpoch, func(entry manifest.Entry) bool {
		entries = append(entries, entry)
		return len(entries) < limit
	})
	return entries, err
}

// listChanges returns the events of entries, which are in key order. A replacement is one event, of the new version.
func listChanges(entries []manifest.Entry) (rows []changeRow) {
	isReplacedByNext := func(index int) bool {
		return index >= 0 && index+1 < len(entries) && entries[index+1].Key() == manifest.Key{Path: entries[index].Path, AddedEpoch: entries[index].SupersededEpoch}
	}
	for index, entry := range entries {
		addRow := func(kind string, epoch uint64) {
			if epoch != 0 {
				rows = append(rows, changeRow{entry, kind, datedEpoch{Number: epoch}})
			}
		}
		if isReplacedByNext(index - 1) {
			addRow("replaced", entry.AddedEpoch)
		} else {
			addRow("added", entry.AddedEpoch)
		}
		if !isReplacedByNext(index) {
			addRow("deleted", entry.SupersededEpoch)
		}
		addRow("restored", entry.RestoredEpoch)
		addRow("retired", entry.RetiredEpoch)
		addRow("purged", entry.PurgedEpoch)
	}
	return rows
}
