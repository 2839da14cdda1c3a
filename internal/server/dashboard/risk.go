package dashboard

import (
	"errors"
	"net/url"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api"
)

// riskPageSize bounds the distinct files of a page, and their duplicates.
const riskPageSize = 500

// maxDuplicateScanDuration keeps a page that refreshes itself within the budget of scans.
const maxDuplicateScanDuration = time.Second

// riskVersion names one version of a path.
type riskVersion struct {
	Path string
	// VersionEpoch is the added epoch of an old version, and 0 for the current one.
	VersionEpoch uint64
}

type riskRow struct {
	riskVersion
	holderTotal
	// Duplicates are the other readable versions with the same content.
	Duplicates []riskVersion

	id content.ID
}

// riskList names files at risk, fewest holders first, and counts those that follow.
type riskList struct {
	Rows         []riskRow
	OmittedCount int64
	// HasUnscannedPaths means that the scan for duplicates did not reach the paths from NextFrom on.
	HasUnscannedPaths bool
	NextFrom          string
}

// listFilesAtRisk returns up to limit files from the one with firstIndex on.
func (d *dashboard) listFilesAtRisk(current *page, report protocol.RepairReport, firstIndex, limit int) (list riskList, err error) {
	// These are relative to the first file of each shard in turn.
	start, end := int64(firstIndex), int64(firstIndex+limit)
	for _, shard := range report.Shards {
		if end <= 0 {
			break
		}
		if start < shard.FileCount {
			records, err := api.ListObjectsAtRisk(d.config.Ledger, current.resolver, shard, report.SafeHolderCount, int(min(end, shard.FileCount)))
			if err != nil {
				return list, err
			}
			for _, record := range records[min(max(0, start), int64(len(records))):] {
				list.Rows = append(list.Rows, riskRow{
					riskVersion: riskVersion{record.Path, record.VersionEpoch}, id: record.Object.ID,
					holderTotal: countHolders(current, record.Object.ID, record.AddedEpoch),
				})
			}
		}
		start, end = start-shard.FileCount, end-shard.FileCount
	}
	list.OmittedCount = max(0, report.AtRiskFileCount-int64(firstIndex+len(list.Rows)))
	return list, nil
}

// addDuplicates scans tree from the path from, since the ledger indexes only one path of each object.
func (l *riskList) addDuplicates(tree manifest.Tree, from string, deadline time.Time) error {
	rowsByID, duplicateCount, previousPath := map[content.ID]*riskRow{}, 0, ""
	for index := range l.Rows {
		rowsByID[l.Rows[index].id] = &l.Rows[index]
	}
	return tree.Scan("", manifest.Key{Path: from}, func(entry manifest.Entry) bool {
		if previousPath != "" && entry.Path != previousPath && (duplicateCount >= riskPageSize || time.Now().After(deadline)) {
			l.HasUnscannedPaths, l.NextFrom = true, entry.Path
			return false
		}
		previousPath = entry.Path
		version := riskVersion{Path: entry.Path}
		if !entry.IsLive() {
			version.VersionEpoch = entry.AddedEpoch
		}
		if row := rowsByID[entry.Object.ID]; row != nil && !entry.IsRetired() && version != row.riskVersion {
			row.Duplicates = append(row.Duplicates, version)
			duplicateCount++
		}
		return true
	})
}

func (d *dashboard) buildRisk(current *page, query url.Values) error {
	current.Status.Repair = d.config.RepairStatus()
	pages, err := parsePage(query)
	if err != nil {
		return err
	}
	list, err := d.listFilesAtRisk(current, current.Status.Repair, (pages.Number-1)*riskPageSize, riskPageSize)
	pages.setItemCount(current.Status.Repair.AtRiskFileCount, riskPageSize)
	if err == nil && len(list.Rows) > 0 {
		err = d.runScan(func(start time.Time) error {
			return list.addDuplicates(d.getUncachedTree(), query.Get("from"), start.Add(maxDuplicateScanDuration))
		})
	}
	if errors.Is(err, errBusy) {
		list.HasUnscannedPaths, list.NextFrom, err = true, query.Get("from"), nil
	}
	current.Template, current.Title, current.Data = "risk", "Files at risk", struct {
		Risk  riskList
		Pages pagination
	}{list, pages}
	return err
}
