package dashboard

import (
	"fmt"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

const listingPageSize = 200

type breadcrumb struct{ Name, Path string }

// location is the part that the directory and the file page share.
type location struct {
	Path, Name  string
	Breadcrumbs []breadcrumb
}

type listingRow struct {
	manifest.Child
	Path        string
	Modified    time.Time
	HolderCount int
}

type listing struct {
	location
	Rows []listingRow
	// After starts this page and NextAfter the next one, if there is one.
	After, NextAfter string
}

type fileDetail struct {
	location
	Entry                           manifest.Entry
	Modified                        time.Time
	Holders, Claimants              []serverRow
	HolderCount, ClaimedHolderCount int
}

func newLocation(archivePath string) location {
	result := location{Path: archivePath, Name: path.Base(archivePath)}
	for end := range len(archivePath) {
		if archivePath[end] == '/' {
			result.Breadcrumbs = append(result.Breadcrumbs, breadcrumb{path.Base(archivePath[:end]), archivePath[:end]})
		}
	}
	return result
}

func (d *dashboard) buildFiles(current *page, query url.Values) error {
	archivePath, tree := strings.Trim(query.Get("path"), "/"), d.config.Ledger.Tree()
	var entry manifest.Entry
	isFile := false
	if archivePath != "" {
		if err := manifest.ValidatePath(archivePath); err != nil {
			return pageError{err, http.StatusBadRequest}
		}
		var err error
		entry, isFile, err = tree.Latest(archivePath)
		if err != nil {
			return err
		}
	}
	isDirectory, err := tree.IsDirectory(archivePath, manifest.NewestEpoch)
	switch current.Title = "/" + archivePath; {
	case err != nil:
		return err
	case isDirectory:
		current.Template = "listing"
		current.Data, err = d.buildListing(tree, archivePath, query.Get("after"))
	case isFile:
		current.Template, current.Data = "file", d.buildFileDetail(entry)
	default:
		err = pageError{fmt.Errorf("the archive has no file or directory %q", archivePath), http.StatusNotFound}
	}
	return err
}

func (d *dashboard) buildListing(tree manifest.Tree, directory, after string) (listing, error) {
	children, err := tree.List(directory, after, manifest.NewestEpoch, listingPageSize+1)
	data, snapshot := listing{location: newLocation(directory), After: after}, d.config.Snapshot()
	if len(children) > listingPageSize {
		children, data.NextAfter = children[:listingPageSize], children[listingPageSize-1].Name
	}
	for _, child := range children {
		row := listingRow{Child: child, Path: path.Join(directory, child.Name), Modified: time.Unix(child.Entry.ModifiedUnix, 0)}
		if !child.IsDirectory() {
			row.HolderCount = audit.CountOperators(snapshot.Holders(child.Entry.Object.ID, child.Entry.AddedEpoch))
		}
		data.Rows = append(data.Rows, row)
	}
	return data, err
}

func (d *dashboard) buildFileDetail(entry manifest.Entry) fileDetail {
	data := fileDetail{location: newLocation(entry.Path), Entry: entry, Modified: time.Unix(entry.ModifiedUnix, 0)}
	if entry.IsRetired() {
		return data
	}
	snapshot := d.config.Snapshot()
	holders, claimants := snapshot.Holders(entry.Object.ID, entry.AddedEpoch), snapshot.Claimants(entry.Object.ID)
	data.HolderCount, data.ClaimedHolderCount = audit.CountOperators(holders), audit.CountOperators(claimants)
	for _, status := range holders {
		data.Holders = append(data.Holders, newServerRow(snapshot, status))
	}
	for _, status := range claimants {
		if !slices.Contains(holders, status) && len(data.Claimants) < listingPageSize {
			data.Claimants = append(data.Claimants, newServerRow(snapshot, status))
		}
	}
	return data
}
