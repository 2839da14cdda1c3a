package datasets

import (
	"context"
	"errors"
	"html"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/catchup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/catalog"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/webpage"
)

const (
	publicURL = "https://www.example.org/mirror"
	// hostileText would end a script, add an element and run a command if it were not escaped.
	hostileText = `"'></script><img src=x id=injected>$(id) #?&%41`
	citation    = `cff-version: 1.2.0
title: Arctic sea ice thickness, 1990 to 2025
abstract: Weekly grids of sea ice thickness from three satellites, merged and checked against moorings.
version: 2.1
date-released: 2026-03-01
doi: 10.5555/ice.21
license: CC-BY-4.0
keywords: [cryosphere, altimetry]
authors:
  - {given-names: Zoë, family-names: Müller, orcid: "https://orcid.org/0000-0002-1825-0097"}
  - name: Polar Institute
`
	readme = "# Sea ice\n\nMeasured by *freeboard*. See [the grid](data/grid.csv) and https://example.org/method.\n\n![Map](map.png)\n\n" +
		"| Variable | Unit | Description | Source | Resolution |\n|---|--:|---|---|---|\n| thickness | m | Mean_of_all_overpasses_in_the_week | satellite | 25 km |\n\n    import xarray\n"
)

// fixture is the site of a mirror with a real ledger. It is also its catch-up, freshness and reader.
type fixture struct {
	http.Handler
	site     *Site
	stopSite func()
	ledger   *ledgertest.Ledger
	// contents is keyed by ID, and failures and blocks by path.
	contents, failures, blocks sync.Map
	isUnconfirmed              atomic.Bool
	// newerEpoch is certified, and the ledger cannot store it.
	newerEpoch                   *catchup.NewerEpoch
	readCount, confirmationCount atomic.Int64
}

func newFixture(t *testing.T) *fixture {
	f := startFixture(t, ledgertest.Open(t, membershiptest.New(1, 1)))
	f.publish(map[string]string{"polar/ice/CITATION.cff": citation, "polar/ice/README.md": readme, "polar/ice/data/grid.csv": "a,b", "other.txt": "other"})
	return f
}

func startFixture(t testing.TB, store *ledgertest.Ledger) *fixture {
	f := &fixture{ledger: store}
	files := &catalog.Ledger{Ledger: store.Ledger, Catchup: f, Freshness: f}
	f.startSite(t, Config{
		ArchiveName: "Open Climate Data", Catalog: files, FindTag: catalog.NewLedgerTagFinder(files), History: taggedHistory{catalog.LedgerHistory{Ledger: store.Ledger}},
		Reader: f, Logger: slog.New(slog.DiscardHandler), PublicURL: publicURL,
		IndexDirectory: filepath.Join(t.TempDir(), "search"), GetStoredEpoch: func() uint64 { return store.Current().Header.Epoch },
	})
	return f
}

func (f *fixture) startSite(t testing.TB, config Config) {
	routes := http.NewServeMux()
	webpage.RegisterAssets(routes)
	site := Register(routes, config)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = site.Run(ctx) })
	f.site, f.Handler, f.stopSite = site, http.StripPrefix("/mirror", routes), func() { cancel(); running.Wait() }
	t.Cleanup(f.stopSite)
}

// restartSite keeps only the files of the site.
func (f *fixture) restartSite(t testing.TB) {
	f.stopSite()
	f.startSite(t, f.site.config)
}

// taggedHistory gives polar/ice a tag of epoch 1.
type taggedHistory struct{ lookup.History }

func (h taggedHistory) ListTags(ctx context.Context, directory string, minEpoch uint64) ([]lookup.Tag, error) {
	tags, err := h.History.ListTags(ctx, directory, minEpoch)
	if directory == "polar/ice" {
		tags = append(tags, lookup.Tag{Name: "v1+a", Epoch: 1})
	}
	return tags, err
}

func (f *fixture) CaughtUp() <-chan struct{} {
	ready := make(chan struct{})
	close(ready)
	return ready
}

func (f *fixture) FindNewestEpoch(context.Context) (uint64, error) {
	return f.ledger.Current().Header.Epoch, nil
}
func (f *fixture) NewerEpoch() *catchup.NewerEpoch { return f.newerEpoch }
func (f *fixture) FindFreshEpoch(context.Context) (uint64, bool) {
	f.confirmationCount.Add(1)
	if f.newerEpoch != nil {
		return f.newerEpoch.Epoch, true
	}
	return 0, !f.isUnconfirmed.Load()
}

func (f *fixture) CopyRange(_ context.Context, file lookup.File, selected content.Span, output io.Writer) error {
	f.readCount.Add(1)
	if _, hasFailure := f.failures.Load(file.Path); hasFailure {
		return errors.New("no holder answers")
	}
	text, _ := f.contents.Load(file.Object.ID)
	_, err := io.WriteString(output, text.(string)[selected.Offset:selected.End()])
	return err
}

func (f *fixture) CheckBlocked(file lookup.File) error {
	if _, isBlocked := f.blocks.Load(file.Path); isBlocked {
		return errBlocked
	}
	return nil
}

func (f *fixture) publish(texts map[string]string) {
	files := map[string][]byte{}
	for path, text := range texts {
		if files[path] = []byte(text); !strings.HasSuffix(path, ".nc") {
			f.contents.Store(content.DescribeBytes(files[path]).ID, text)
		}
	}
	f.ledger.Publish(files)
}

// checkPage returns the body of route. It must contain each of expectedTexts, and none that starts with "!".
func (f *fixture) checkPage(t testing.TB, route string, expectedStatus int, expectedTexts ...string) string {
	t.Helper()
	response := httptest.NewRecorder()
	f.ServeHTTP(response, httptest.NewRequest(http.MethodGet, publicURL+route, nil))
	body := response.Body.String()
	if response.Code != expectedStatus {
		t.Errorf("GET %s: status = %d, expected %d\n%.3000s", route, response.Code, expectedStatus, body)
	}
	for _, expected := range expectedTexts {
		if text, isForbidden := strings.CutPrefix(expected, "!"); strings.Contains(html.UnescapeString(body), text) == isForbidden {
			t.Errorf("GET %s: expected %q\n%.6000s", route, expected, body)
		}
	}
	return body
}
