package dashboard

import (
	"cmp"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/repair"
)

const versionPageSize = 20

type versionRow struct {
	manifest.Entry
	Added, Superseded, Retired datedEpoch
	holderTotal
}

// holderTotal counts the audited holders of a file. IsLowerBound means that a further server may hold it.
type holderTotal struct {
	HolderCount  int
	IsLowerBound bool
}

type fileDetail struct {
	location
	Entry    versionRow
	Modified time.Time
	// IsNew means that the first audits of the file are not due yet.
	IsNew              bool
	CitationBase       string
	Holders, Claimants []serverRow
	ClaimedHolderCount int
	// Versions is newest first. OlderEpoch, if not 0, is that of the version after the last.
	Versions   []versionRow
	OlderEpoch uint64
}

func (d *dashboard) newVersionRow(current *page, entry manifest.Entry) versionRow {
	return versionRow{
		Entry: entry, Added: d.dateEpoch(entry.AddedEpoch), Superseded: d.dateEpoch(entry.SupersededEpoch),
		Retired: d.dateEpoch(entry.RetiredEpoch), holderTotal: countHolders(current, entry.Object.ID, d.findObjectEpoch(entry)),
	}
}

// findObjectEpoch returns the epoch by which inventories name the bytes of entry. It precedes the entry's after a rename.
func (d *dashboard) findObjectEpoch(entry manifest.Entry) uint64 {
	if record, exists, err := d.config.Ledger.LookupID(entry.Object.ID); err == nil && exists && record.IsLive() {
		return record.AddedEpoch
	}
	return entry.StoredEpoch()
}

func countHolders(current *page, id content.ID, addedEpoch uint64) (total holderTotal) {
	total.HolderCount, total.IsLowerBound = repair.CountFileHolders(current.resolver, id, addedEpoch, current.Status.Repair.SafeHolderCount)
	return total
}

// isNew reports whether receipts still stand in for the audits of entry.
func (d *dashboard) isNew(now time.Time, entry manifest.Entry) bool {
	policy := d.resolvePolicy()
	return now.Sub(d.dateEpoch(entry.StoredEpoch()).Time) < policy.ReceiptGracePeriod+repair.ComputeAuditDelay(d.config.Ledger.Current().Members, &policy)
}

func (d *dashboard) buildFileDetail(current *page, tree manifest.Tree, entry manifest.Entry) (fileDetail, error) {
	snapshot := current.snapshot
	data := fileDetail{
		location: newLocation(entry.Path), Entry: d.newVersionRow(current, entry), Modified: time.Unix(entry.ModifiedUnix, 0),
		IsNew: d.isNew(current.Now, entry), CitationBase: cmp.Or(snapshot.Members.Address, current.DownloadURL),
	}
	for index, parent := range data.Breadcrumbs {
		isDirectory, err := tree.IsDirectory(parent.Path, manifest.NewestEpoch)
		if err != nil {
			return data, err
		}
		data.Breadcrumbs[index].IsDeleted = !isDirectory
	}
	objectEpoch := d.findObjectEpoch(entry)
	holders, _ := current.resolver.FindHolders(entry.Object.ID, objectEpoch)
	claimants := current.resolver.FindClaimants(entry.Object.ID, objectEpoch)
	data.ClaimedHolderCount = audit.CountOperators(claimants)
	for _, status := range holders {
		data.Holders = append(data.Holders, newServerRow(current, status))
	}
	for _, status := range claimants {
		if !slices.Contains(holders, status) && len(data.Claimants) < listingPageSize {
			data.Claimants = append(data.Claimants, newServerRow(current, status))
		}
	}
	// The list starts at the newest version, unless entry would then not be in it.
	versions, err := listVersions(tree, entry.Path, manifest.NewestEpoch)
	if index := slices.Index(versions, entry); err == nil && (index < 0 || index == versionPageSize) {
		versions, err = listVersions(tree, entry.Path, entry.AddedEpoch)
	}
	if len(versions) > versionPageSize {
		versions, data.OlderEpoch = versions[:versionPageSize], versions[versionPageSize].AddedEpoch
	}
	for _, version := range versions {
		data.Versions = append(data.Versions, d.newVersionRow(current, version))
	}
	return data, err
}

// listVersions returns up to versionPageSize+1 versions of path that were added by lastEpoch, newest first.
func listVersions(tree manifest.Tree, path string, lastEpoch uint64) (versions []manifest.Entry, err error) {
	for len(versions) <= versionPageSize && lastEpoch > 0 {
		entry, isFound, err := tree.Lookup(path, lastEpoch)
		if err != nil || !isFound {
			return versions, err
		}
		versions = append(versions, entry)
		lastEpoch = entry.AddedEpoch - 1
	}
	return versions, nil
}
