package datasets

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"html/template"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/description"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/httpwire"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/httpserver"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/zipstream"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/search"
)

// maxListedTagCount bounds the versions on a page.
const maxListedTagCount = 1000

// dataSetPage is one data set in one epoch.
type dataSetPage struct {
	description.Description
	lookup.Totals
	Directory string
	lookup.View
	// Tag is the name by which the request has selected Epoch, if any.
	Tag string
	// Retirement describes the file at RetiredPath.
	Retirement string
	// HasNewestPage is set if the directory is a data set in the newest epoch.
	HasNewestPage bool
	// Tags is newest first.
	Tags            []lookup.Tag
	OmittedTagCount int
	Readme          template.HTML
	// PartialReadme is the name of the README if Readme shows only its start.
	PartialReadme string
	// FilesLink leads to the directory in Epoch. It is "" if no mirror may be trusted.
	FilesLink string
	// PageURL is the absolute URL of the newest version, and VersionURL that of this one.
	PageURL, VersionURL string
	// ZIPURL is absolute, or "" if no ZIP is offered.
	ZIPURL           string
	Citation, BibTeX string
	LinkedData       map[string]any
}

// source is a description or a README of a data set.
type source struct {
	file lookup.File
	data []byte
	err  error
}

func (s *Site) buildDataSet(ctx context.Context, current *page) error {
	data := &dataSetPage{Directory: strings.TrimSuffix(current.request.PathValue("directory"), "/")}
	if err := manifest.ValidatePath(data.Directory); err != nil && data.Directory != "" {
		return httpserver.NewStatusError(http.StatusBadRequest, "%v", err)
	}
	if err := current.holdSlot(s.pages.Acquire(ctx)); err != nil {
		return err
	}
	if err := s.selectVersion(ctx, current, data); err != nil {
		return err
	}
	sources, err := s.findSources(ctx, current, data)
	if err == nil {
		err = data.ConvertMiss(s.completeDataSet(ctx, current, data, sources))
	}
	if errors.Is(err, lookup.ErrNotFound) && data.Directory == "" && !data.IsPinned {
		current.slots[0].Release()
		return s.buildSearch(ctx, current)
	}
	return err
}

// selectVersion applies ?epoch=N or ?tag=NAME, and lists the tags.
func (s *Site) selectVersion(ctx context.Context, current *page, data *dataSetPage) error {
	version, err := lookup.ParseVersion(current.request.URL.RawQuery)
	if err != nil {
		return err
	}
	if data.Tags, err = s.config.History.ListTags(ctx, data.Directory, current.Epoch); err != nil {
		return err
	}
	data.Tag = version.Tag
	if index := slices.IndexFunc(data.Tags, func(tag lookup.Tag) bool { return tag.Name == data.Tag }); index >= 0 {
		version.Epoch = data.Tags[index].Epoch
	} else if data.Tag != "" { // A directory above may have it.
		if version.Epoch, err = s.config.FindTag(ctx, data.Directory, data.Tag); err != nil {
			return err
		}
	}
	data.View, err = current.SelectEpoch(ctx, s.config.Catalog, version.Epoch)
	return err
}

// resolveSources returns the files of directory in epoch that have one of names. retirement is the error of a retired one.
func (s *Site) resolveSources(ctx context.Context, current *page, directory string, names []string, epoch uint64) (found []*source, retirement, _ error) {
	for _, name := range names {
		switch file, err := s.resolve(ctx, current, lookup.Reference{Path: manifest.FormatPrefix(directory) + name, Epoch: epoch}); {
		case err == nil:
			found = append(found, &source{file: file})
		case errors.Is(err, lookup.ErrRetired):
			retirement = err
		case !lookup.IsMiss(err):
			return nil, nil, err
		}
	}
	return found, retirement, nil
}

// findSources returns the descriptions and then the README. A version from before the first description has none.
func (s *Site) findSources(ctx context.Context, current *page, data *dataSetPage) ([]*source, error) {
	sources, retirement, err := s.resolveSources(ctx, current, data.Directory, description.Names, data.Epoch)
	newestSources := sources
	if err == nil && data.Epoch != current.Epoch {
		newestSources, _, err = s.resolveSources(ctx, current, data.Directory, description.Names, current.Epoch)
	}
	switch data.HasNewestPage = len(newestSources) > 0; {
	case err != nil:
		return nil, err
	case len(sources) == 0 && retirement != nil:
		return nil, data.ConvertMiss(retirement)
	case len(sources) == 0 && !data.HasNewestPage: // A later description would give this version a page.
		return nil, current.ConvertMiss(fmt.Errorf("data set %q: %w: no such directory has a %s", data.Directory, lookup.ErrNotFound, strings.Join(description.Names, " or a ")))
	}
	readmes, _, err := s.resolveSources(ctx, current, data.Directory, search.ReadmeNames, data.Epoch) // The totals count a retired one.
	return append(sources, readmes[:min(1, len(readmes))]...), err
}

// measureVersion sets the totals. It fails if the version has no readable file.
func (s *Site) measureVersion(ctx context.Context, current *page, data *dataSetPage) (err error) {
	if data.Totals, err = s.config.History.MeasureDirectory(ctx, data.Directory, data.View); err != nil {
		return err
	}
	if data.FileCount == 0 {
		return fmt.Errorf("directory=%q: %w in epoch=%d", data.Directory, lookup.ErrNotFound, data.Epoch)
	}
	if data.RetiredCount == 0 {
		return nil
	}
	_, err = s.resolve(ctx, current, lookup.Reference{Path: data.RetiredPath, Epoch: data.Epoch})
	if errors.Is(err, lookup.ErrRetired) && data.RetiredCount < data.FileCount {
		data.Retirement, err = err.Error(), nil
	}
	return err
}

func (s *Site) completeDataSet(ctx context.Context, current *page, data *dataSetPage, sources []*source) error {
	readContext, cancel := context.WithTimeout(ctx, sourceTimeout)
	defer cancel()
	var address string
	var reads errgroup.Group
	for _, read := range sources {
		reads.Go(func() error {
			if s.config.Reader.CheckBlocked(read.file) != nil {
				read.err = errBlocked
			} else {
				read.data, read.err = search.ReadDocument(readContext, s.config.Reader, read.file)
			}
			return nil
		})
	}
	reads.Go(func() (err error) { address, err = s.config.Catalog.FindAddress(ctx); return err })
	reads.Go(func() error { return s.measureVersion(ctx, current, data) })
	if err := reads.Wait(); err != nil {
		return err
	}
	if err := current.holdSlot(s.renders.Acquire(ctx)); err != nil {
		return err
	}
	if current.DownloadBase != "" {
		data.FilesLink = fmt.Sprintf("%sepochs/%d/files/%s", current.DownloadBase, data.Epoch, httpwire.EscapePath(manifest.FormatPrefix(data.Directory)))
	}
	defaults := description.Description{Title: path.Base(cmp.Or(data.Directory, current.Archive)), Publisher: current.Archive}
	for _, read := range sources {
		data.addSource(current, read)
		defaults.Date = cmp.Or(defaults.Date, strconv.Itoa(time.Unix(cmp.Or(read.file.AddedUnix, read.file.ModifiedUnix), 0).UTC().Year()))
	}
	data.Description = data.Complete(defaults)
	data.addCitation(current, cmp.Or(address, current.downloadURL, s.findOwnURL(current.request, address)))
	slices.SortStableFunc(data.Tags, func(a, b lookup.Tag) int { return cmp.Compare(b.Epoch, a.Epoch) })
	data.Tags, data.OmittedTagCount = data.Tags[:min(len(data.Tags), maxListedTagCount)], max(0, len(data.Tags)-maxListedTagCount)
	current.Template, current.Title, current.Data = "dataset", data.Title, data
	return nil
}

var errBlocked = errors.New("blocked")

func (d *dataSetPage) addSource(current *page, read *source) {
	name := path.Base(read.file.Path)
	switch {
	case errors.Is(read.err, errBlocked):
		current.Notices = append(current.Notices, fmt.Sprintf("This server's operator blocks %s. Other servers may show it.", name))
	case read.err != nil:
		current.Notices = append(current.Notices, fmt.Sprintf("This page is incomplete: %s cannot be read for now.", name))
		current.status = http.StatusServiceUnavailable // A search engine then keeps its earlier copy.
	case slices.Contains(description.Names, name):
		parsed, err := description.Parse(name, read.data)
		if err = cmp.Or(description.CheckSize(read.file.Object.Size), err); err != nil {
			current.Notices = append(current.Notices, fmt.Sprintf("%s is malformed: %v.", name, err))
		}
		d.Description = d.Complete(parsed)
	default:
		if d.Readme = renderReadme(name, search.DecodeReadme(read.data), d.FilesLink); int64(len(read.data)) < read.file.Object.Size {
			d.PartialReadme = name
		}
	}
}

// addCitation sets the fields with absolute URLs, which start with baseURL.
func (d *dataSetPage) addCitation(current *page, baseURL string) {
	directory := httpwire.EscapePath(d.Directory)
	d.PageURL = baseURL + "/datasets/" + directory
	d.VersionURL = fmt.Sprintf("%s?epoch=%d", d.PageURL, d.Epoch)
	if d.Tag != "" { // A description may keep the version of an earlier release, and a tag names only one.
		d.VersionURL, d.Version = d.PageURL+"?tag="+httpwire.EscapeSegment(d.Tag), selectVersionName(d.Version, d.Tag)
	}
	if current.DownloadBase != "" && d.RetiredCount == 0 && d.FileCount <= zipstream.MaxFileCount {
		d.ZIPURL = fmt.Sprintf("%s/epochs/%d/zip/%s", baseURL, d.Epoch, directory)
	}
	d.Citation, d.BibTeX = d.FormatCitation(d.VersionURL), d.FormatBibTeX(d.Directory, d.VersionURL)
	d.LinkedData = d.buildLinkedData(current.Archive, baseURL)
}

// selectVersionName returns the name under which the version with tag is cited. describedName may differ from tag only by a leading "v".
func selectVersionName(describedName, tag string) string {
	if describedName != "" && strings.TrimLeft(describedName, "vV") == strings.TrimLeft(tag, "vV") {
		return describedName
	}
	return tag
}

// SelectCanonicalURL returns the URL under which a search engine should list the page.
func (d *dataSetPage) SelectCanonicalURL() string {
	if d.IsPinned {
		return d.VersionURL
	}
	return d.PageURL
}
