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
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/plain"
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
	Epoch     uint64
	IsPinned  bool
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
	sources, err := s.findSources(ctx, current, data)
	if err == nil {
		err = s.completeDataSet(ctx, current, data, sources)
	}
	if errors.Is(err, lookup.ErrNotFound) && data.Directory == "" && !data.IsPinned {
		current.slots[0].Release()
		return s.buildSearch(ctx, current)
	}
	return err
}

// findSources selects the epoch, and returns the descriptions and then the README. A version from before the first description has none.
func (s *Site) findSources(ctx context.Context, current *page, data *dataSetPage) (sources []*source, err error) {
	if data.Tags, err = s.config.History.ListTags(ctx, data.Directory, current.Epoch); err != nil {
		return nil, err
	}
	if err := data.selectEpoch(current); err != nil {
		return nil, err
	}
	resolveNames := func(names []string, epoch uint64) (found []*source, miss error) {
		miss = fmt.Errorf("data set %q: %w: no such directory has a %s", data.Directory, lookup.ErrNotFound, strings.Join(description.Names, " or a "))
		for _, name := range names {
			switch file, err := s.resolve(ctx, current, lookup.Reference{Path: manifest.FormatPrefix(data.Directory) + name, Epoch: epoch}); {
			case err == nil:
				found = append(found, &source{file: file})
			case !lookup.IsMiss(err):
				return nil, err
			case errors.Is(err, lookup.ErrRetired):
				miss = err
			}
		}
		if len(found) > 0 {
			return found, nil
		}
		return nil, miss
	}
	sources, err = resolveNames(description.Names, data.Epoch)
	if data.IsPinned && lookup.IsMiss(err) {
		if _, latestErr := resolveNames(description.Names, current.Epoch); !lookup.IsMiss(latestErr) {
			err = latestErr
		}
	}
	if err != nil && !current.IsConfirmed {
		err = lookup.ConvertUnconfirmedNotFound(err, lookup.LatestEpoch, current.Epoch)
	}
	if err != nil {
		return nil, err
	}
	readmes, err := resolveNames(search.ReadmeNames, data.Epoch)
	if lookup.IsMiss(err) {
		err = nil
	}
	return append(sources, readmes[:min(1, len(readmes))]...), err
}

// selectEpoch applies ?epoch=N or ?tag=NAME.
func (d *dataSetPage) selectEpoch(current *page) (err error) {
	hasEpoch, hasTag := current.query.Has("epoch"), current.query.Has("tag")
	d.Epoch, d.IsPinned = current.Epoch, hasEpoch || hasTag
	switch index := slices.IndexFunc(d.Tags, func(tag lookup.Tag) bool { return tag.Name == current.query.Get("tag") }); {
	case hasEpoch && hasTag:
		return httpserver.NewStatusError(http.StatusBadRequest, "epoch and tag must not both be set")
	case hasEpoch:
		if d.Epoch, err = plain.ParseEpoch(current.query.Get("epoch")); err == nil && d.Epoch > current.Epoch {
			err = fmt.Errorf("epoch=%d: %w: the newest is %d", d.Epoch, lookup.ErrNotFound, current.Epoch)
		}
	case index >= 0:
		d.Epoch = d.Tags[index].Epoch
	case hasTag:
		err = fmt.Errorf("tag=%.120q of directory=%q: %w", current.query.Get("tag"), d.Directory, lookup.ErrNotFound)
	}
	if err != nil && !current.IsConfirmed {
		return lookup.ConvertUnconfirmedNotFound(err, lookup.LatestEpoch, current.Epoch)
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
	reads.Go(func() (err error) {
		data.Totals, err = s.config.History.MeasureDirectory(ctx, data.Directory, data.Epoch)
		return err
	})
	if err := reads.Wait(); err != nil {
		return err
	}
	if data.FileCount == 0 {
		return fmt.Errorf("directory=%q: %w in epoch=%d", data.Directory, lookup.ErrNotFound, data.Epoch)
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
	if tag := current.query.Get("tag"); tag != "" {
		d.VersionURL, d.Version = d.PageURL+"?tag="+httpwire.EscapeSegment(tag), cmp.Or(d.Version, tag)
	}
	if current.DownloadBase != "" && d.FileCount <= zipstream.MaxFileCount {
		d.ZIPURL = fmt.Sprintf("%s/epochs/%d/zip/%s", baseURL, d.Epoch, directory)
	}
	d.Citation, d.BibTeX = d.FormatCitation(d.VersionURL), d.FormatBibTeX(d.Directory, d.VersionURL)
	d.LinkedData = d.buildLinkedData(current.Archive, baseURL)
}

// SelectCanonicalURL returns the URL under which a search engine should list the page.
func (d *dataSetPage) SelectCanonicalURL() string {
	if d.IsPinned {
		return d.VersionURL
	}
	return d.PageURL
}
