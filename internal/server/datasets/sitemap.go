package datasets

import (
	"cmp"
	"context"
	"encoding/xml"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/publicerror"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/httpwire"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/httpserver"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/plain"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/search"
)

// A part of the sitemap has at most the protocol's 50,000 URLs, and far less than its 50 MB.
const maxSitemapURLCount, maxSitemapBytes = 50_000, 8 << 20

// buildSitemap reads no description. With several parts, the sitemap is their index, and ?page=N selects one.
func (s *Site) buildSitemap(ctx context.Context, current *page) error {
	address, err := s.config.Catalog.FindAddress(ctx)
	if err != nil {
		return err
	}
	sourceContext, cancel := context.WithTimeout(ctx, sourceTimeout)
	defer cancel()
	snapshot, err := s.index.WaitForEpoch(sourceContext, current.Epoch)
	if err != nil {
		return err
	}
	ownURL := s.findOwnURL(current.request, address)
	if current.DownloadBase != current.Base { // This mirror is not verified.
		if ownURL = cmp.Or(address, current.downloadURL); ownURL == "" {
			return publicerror.Errorf("this mirror may not be trusted, and knows no verified one")
		}
	}
	ownURL = plain.EscapeXML(ownURL)
	if err := current.holdSlot(s.searches.Acquire(ctx)); err != nil {
		return err
	}
	parts := formatSitemapParts(ownURL, snapshot.FindDataSets(search.Query{}, "", time.Time{}).Matches)
	root, entries := "urlset", parts[0]
	switch number, _ := strconv.Atoi(current.query.Get("page")); {
	case 1 <= number && number <= len(parts):
		entries = parts[number-1]
	case current.query.Has("page"):
		return httpserver.NewStatusError(http.StatusNotFound, "page=%.40q must be between 1 and %d", current.query.Get("page"), len(parts))
	case len(parts) > 1:
		root, entries = "sitemapindex", nil
		for index := range parts {
			entries = fmt.Appendf(entries, "<sitemap><loc>%s/sitemap.xml?page=%d</loc></sitemap>\n", ownURL, index+1)
		}
	}
	current.xml = fmt.Appendf(nil, "%s<%s xmlns=\"http://www.sitemaps.org/schemas/sitemap/0.9\">\n%s</%[2]s>\n", xml.Header, root, entries)
	return nil
}

// formatSitemapParts returns at least one part.
func formatSitemapParts(escapedURL string, dataSets []search.DataSetMatch) (parts [][]byte) {
	var part []byte
	urlCount := 0
	for _, dataSet := range dataSets {
		if urlCount == maxSitemapURLCount || len(part) >= maxSitemapBytes {
			parts, part, urlCount = append(parts, part), nil, 0
		}
		part = fmt.Appendf(part, "<url><loc>%s/datasets/%s</loc></url>\n", escapedURL, httpwire.EscapePath(dataSet.Directory))
		urlCount++
	}
	return append(parts, part)
}
