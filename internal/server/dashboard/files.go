package dashboard

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/description"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
)

const listingPageSize = 200

type breadcrumb struct {
	Name, Path string
	// IsDeleted means that the directory has no current file, and so no page.
	IsDeleted bool
}

// location is the part that the directory and the file page share.
type location struct {
	Path, Name  string
	Breadcrumbs []breadcrumb
}

type listingRow struct {
	manifest.Child
	Path     string
	Modified time.Time
	holderTotal
	IsNew bool
}

type listing struct {
	location
	Rows []listingRow
	// After starts this page and NextAfter the next one, if there is one.
	After, NextAfter string
	Epoch            uint64
	IsDataSet        bool
}

func newLocation(archivePath string) location {
	result := location{Path: archivePath, Name: path.Base(archivePath)}
	for end := range len(archivePath) {
		if archivePath[end] == '/' {
			result.Breadcrumbs = append(result.Breadcrumbs, breadcrumb{Name: path.Base(archivePath[:end]), Path: archivePath[:end]})
		}
	}
	return result
}

// selectEpoch returns the N of ?epoch=N, which state has, or NewestEpoch.
func (p *page) selectEpoch(state *ledger.State) (uint64, error) {
	switch version, err := lookup.ParseVersion(p.rawQuery); {
	case err != nil:
		return 0, pageError{err, http.StatusBadRequest}
	case version.Tag != "":
		return 0, pageError{fmt.Errorf("tag=%q is not supported here: use epoch=N, or /files/PATH?tag=NAME", version.Tag), http.StatusBadRequest}
	case version.IsLatest():
		return manifest.NewestEpoch, nil
	case version.Epoch > state.Header.Epoch:
		return 0, pageError{fmt.Errorf("epoch=%d is unknown: the newest is %d", version.Epoch, state.Header.Epoch), http.StatusNotFound}
	default:
		return version.Epoch, nil
	}
}

func (d *dashboard) buildFiles(current *page, query url.Values) error {
	state := d.config.Ledger.Current()
	archivePath, tree := strings.Trim(query.Get("path"), "/"), state.Tree
	epoch, err := current.selectEpoch(state)
	if err != nil {
		return err
	}
	if state.Members.BaseEpochs.IsSkipped(epoch, state.Header.Epoch) {
		return pageError{fmt.Errorf("a recovery has skipped epoch %d", epoch), http.StatusGone}
	}
	var entry manifest.Entry
	isFile := false
	if archivePath != "" {
		if err := manifest.ValidatePath(archivePath); err != nil {
			return pageError{err, http.StatusBadRequest}
		}
		entry, isFile, err = tree.Lookup(archivePath, epoch)
		if err != nil {
			return err
		}
	}
	isDirectory, err := tree.IsDirectory(archivePath, manifest.NewestEpoch)
	switch current.Title = "/" + archivePath; {
	case err != nil:
		return err
	case isDirectory && !query.Has("epoch"):
		current.Template = "listing"
		current.Data, err = d.buildListing(current, state, archivePath, query.Get("after"))
	case isFile:
		current.Template = "file"
		current.Data, err = d.buildFileDetail(current, tree, entry)
	case query.Has("epoch"):
		err = pageError{fmt.Errorf("the archive had no file %q by epoch %d", archivePath, epoch), http.StatusNotFound}
	default:
		err = explainMissingDirectory(d.config.Ledger, tree, archivePath)
	}
	return err
}

func explainMissingDirectory(source *ledger.Ledger, tree manifest.Tree, directory string) error {
	retired, err := source.FindRetiredPath(tree, directory, manifest.NewestEpoch)
	if retired.IsRetired() {
		return pageError{fmt.Errorf("the directory %q has no file left: %q was retired in epoch %d: %s", directory, retired.Path, retired.RetiredEpoch, retired.Reason), http.StatusGone}
	}
	return cmp.Or[error](err, pageError{fmt.Errorf("the archive has no file or directory %q", directory), http.StatusNotFound})
}

func (d *dashboard) buildListing(current *page, state *ledger.State, directory, after string) (listing, error) {
	children, err := state.Tree.List(directory, after, manifest.NewestEpoch, listingPageSize+1)
	data := listing{location: newLocation(directory), After: after, Epoch: state.Header.Epoch}
	data.IsDataSet = slices.ContainsFunc(description.Names, func(name string) bool {
		entry, isFound, _ := state.Tree.Latest(manifest.FormatPrefix(directory) + name) // After a failure, the page only lacks a link.
		return isFound && entry.IsLive()
	})
	if len(children) > listingPageSize {
		children, data.NextAfter = children[:listingPageSize], children[listingPageSize-1].Name
	}
	for _, child := range children {
		row := listingRow{Child: child, Path: path.Join(directory, child.Name), Modified: time.Unix(child.Entry.ModifiedUnix, 0)}
		if !child.IsDirectory() {
			row.holderTotal = countHolders(current, child.Entry.Object.ID, d.findObjectEpoch(child.Entry))
			row.IsNew = row.HolderCount < current.Status.Repair.HolderTarget && d.isNew(current.Now, child.Entry)
		}
		data.Rows = append(data.Rows, row)
	}
	return data, err
}
