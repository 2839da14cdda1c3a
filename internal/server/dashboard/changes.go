package dashboard

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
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
	// Publisher is empty for a purge, and for a change before format 4.
	Publisher       string
	publisherNumber uint16
}

// changeCursor is a position in the list of changes, which is ordered by descending epoch and then by key.
type changeCursor struct {
	Epoch uint64
	// SkippedCount changes of Epoch precede the position.
	SkippedCount int
}

type changes struct {
	Directory string
	Rows      []changeRow
	// Next starts the next page, and is nil on the last.
	Next *changeCursor
}

func (d *dashboard) buildChanges(current *page, query url.Values) error {
	state := d.config.Ledger.Current()
	epoch, err := current.selectEpoch(state)
	if err != nil {
		return err
	}
	skippedCount, err := strconv.Atoi(cmp.Or(query.Get("skip"), "0"))
	if err != nil || skippedCount < 0 {
		return pageError{fmt.Errorf("skip=%.40q must be a whole number", query.Get("skip")), http.StatusBadRequest}
	}
	data := changes{Directory: strings.Trim(query.Get("path"), "/")}
	scanner := changeScanner{tree: state.Tree, prefix: manifest.FormatPrefix(data.Directory), start: changeCursor{min(epoch, state.Header.Epoch), skippedCount}}
	listPage := func(start time.Time) (err error) {
		scanner.deadline = start.Add(maxScanDuration)
		data.Rows, data.Next, err = scanner.listPage()
		return err
	}
	if scanner.start == (changeCursor{Epoch: state.Header.Epoch}) {
		err = listPage(time.Now())
	} else { // A later page reads the changes of all pages before it.
		scanner.tree = d.getUncachedTree()
		err = d.runScan(listPage)
	}
	if err == nil && len(data.Rows) == 0 && data.Directory != "" && epoch == manifest.NewestEpoch && skippedCount == 0 {
		return pageError{fmt.Errorf("the archive has never had a directory %q", data.Directory), http.StatusNotFound}
	}
	for index, row := range data.Rows {
		data.Rows[index].Epoch = d.dateEpoch(row.Epoch.Number)
		if publisher, ok := state.Members.GetPublisher(row.publisherNumber); ok {
			data.Rows[index].Publisher = publisher.String()
		}
	}
	current.Template, current.Title, current.Data = "changes", "Recent changes", data
	return err
}

// changeScanner lists the changes under prefix from start on.
type changeScanner struct {
	tree     manifest.Tree
	prefix   string
	start    changeCursor
	deadline time.Time
}

// listPage finds the page's earliest epoch by bisection, so the cost does not grow with the size of the manifest.
func (s changeScanner) listPage() (rows []changeRow, next *changeCursor, err error) {
	firstEpoch, lastEpoch := uint64(0), s.start.Epoch
	for firstEpoch < lastEpoch { // firstEpoch becomes the lowest with at most changePageSize changes after it.
		middleEpoch := firstEpoch + (lastEpoch-firstEpoch)/2
		later, err := s.scanEpochs(middleEpoch+1, s.start.Epoch, changePageSize+1)
		switch {
		case err != nil:
			return nil, nil, err
		case len(later) > changePageSize:
			firstEpoch = middleEpoch + 1
		default:
			lastEpoch, rows = middleEpoch, later
		}
	}
	slices.SortStableFunc(rows, func(a, b changeRow) int { return cmp.Compare(b.Epoch.Number, a.Epoch.Number) })
	if firstEpoch == 0 {
		return rows, nil, nil
	}
	earlier, err := s.scanEpochs(firstEpoch, firstEpoch, changePageSize-len(rows))
	next = &changeCursor{firstEpoch, len(earlier)}
	if firstEpoch == s.start.Epoch {
		next.SkippedCount += s.start.SkippedCount
	}
	return append(rows, earlier...), next, err
}

var errChangeScanTimeout = pageError{
	fmt.Errorf("these changes were not reached within %v; open the changes of a directory, or run \"mirrormesh diff N M\"", maxScanDuration), http.StatusServiceUnavailable,
}

// scanEpochs returns, in key order, the first limit changes of the epochs from firstEpoch to lastEpoch.
func (s changeScanner) scanEpochs(firstEpoch, lastEpoch uint64, limit int) (rows []changeRow, err error) {
	var previous, current manifest.Entry
	skippedCount, isTimedOut := 0, false
	advanceWindow := func(next manifest.Entry) bool {
		for _, row := range listChanges(previous, current, next) {
			switch epoch := row.Epoch.Number; {
			case epoch < firstEpoch || epoch > lastEpoch:
			case epoch == s.start.Epoch && skippedCount < s.start.SkippedCount:
				skippedCount++
			case len(rows) < limit:
				rows = append(rows, row)
			}
		}
		previous, current, isTimedOut = current, next, time.Now().After(s.deadline)
		return len(rows) < limit && !isTimedOut
	}
	err = s.tree.ScanChanged(s.prefix, manifest.Key{}, firstEpoch-1, advanceWindow)
	if isTimedOut {
		return nil, errChangeScanTimeout
	}
	advanceWindow(manifest.Entry{})
	return rows, err
}

// listChanges returns the events of entry, given its neighbors in key order. A replacement is one event, of the new version.
func listChanges(previous, entry, next manifest.Entry) (rows []changeRow) {
	addRow := func(kind string, epoch uint64, publisherNumber uint16) {
		if epoch != 0 {
			rows = append(rows, changeRow{Entry: entry, Kind: kind, Epoch: datedEpoch{Number: epoch}, publisherNumber: publisherNumber})
		}
	}
	if entry.Key() == (manifest.Key{Path: previous.Path, AddedEpoch: previous.SupersededEpoch}) {
		addRow("replaced", entry.AddedEpoch, entry.AddedBy)
	} else {
		addRow("added", entry.AddedEpoch, entry.AddedBy)
	}
	if next.Key() != (manifest.Key{Path: entry.Path, AddedEpoch: entry.SupersededEpoch}) {
		addRow("deleted", entry.SupersededEpoch, entry.SupersededBy)
	}
	subject := ""
	if entry.SupersededEpoch != 0 || next.Key() == (manifest.Key{Path: entry.Path, AddedEpoch: entry.RetiredEpoch}) {
		subject = "old version "
	}
	addRow(subject+"restored", entry.RestoredEpoch, 0)
	addRow(subject+"retired", entry.RetiredEpoch, entry.RetiredBy)
	addRow(subject+"purged", entry.PurgedEpoch, 0)
	return rows
}
