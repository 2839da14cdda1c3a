package datasets

import (
	"net/http"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
)

func TestCitationNamesTheSelectedTag(t *testing.T) {
	f := newFixture(t)
	f.checkPage(t, "/datasets/polar/ice?tag=v1+a", http.StatusOK, "(Version v1+a)", "!(Version 2.1)")
	f.checkPage(t, "/datasets/polar/ice?epoch=1", http.StatusOK, "(Version 2.1)")
}

func TestVersionWithARetiredDescriptionIsGoneBesideANewerOne(t *testing.T) {
	f := newFixture(t)
	f.publish(map[string]string{"polar/ice/CITATION.cff": citation + "message: later\n"})
	f.ledger.RetireVersion("superseded", "polar/ice/CITATION.cff", 1)
	f.checkPage(t, "/datasets/polar/ice?epoch=1", http.StatusGone, "superseded")
}

func TestDeletedDataSetLinksToNoNewestVersion(t *testing.T) {
	f := newFixture(t)
	f.ledger.Apply(changesettest.Delete(f.ledger.Tree(), "polar/ice/CITATION.cff"))
	f.checkPage(t, "/datasets/polar/ice?epoch=1", http.StatusOK, "has since been deleted", "!See the newest", "!>Newest<")
}

func TestReadmeLinksToItsHeadings(t *testing.T) {
	f := newFixture(t)
	f.publish(map[string]string{"polar/ice/README.md": "# Sea ice, 2026\n\n# Sea ice, 2026\n\n[up](#sea-ice-2026-1)"})
	f.checkPage(t, "/datasets/polar/ice", http.StatusOK, `id="readme-sea-ice-2026"`, `id="readme-sea-ice-2026-1"`, `href="#readme-sea-ice-2026-1"`)
}

func TestSearchFindsANameWithSeveralBraces(t *testing.T) {
	f := newFixture(t)
	f.publish(map[string]string{"tiles/{x}{y}.json": "{}"})
	f.checkPage(t, "/search?q=%7Bx%7D%7By%7D.json", http.StatusOK, "<bdi>tiles/{x}{y}.json")
}

func TestSitemapOfAnExcludedMirrorNamesAnother(t *testing.T) {
	f := newFixture(t)
	f.site.config.FindDownloadURL = func() string { return "https://verified.example" }
	f.checkPage(t, "/sitemap.xml", http.StatusOK, "https://verified.example/datasets/polar/ice", "!"+publicURL)
	f.site.config.FindDownloadURL = func() string { return "" }
	f.checkPage(t, "/sitemap.xml", http.StatusServiceUnavailable)
}
