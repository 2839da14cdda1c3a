package gateway

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/httpwire"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const redirectedQuery = download.RedirectedQuery

// offerOtherHolder answers a plain client that a bandwidth cap refused. It adds the URL of a random
// audited holder to refusal, or redirects there if Config.RedirectAtCap is set. An HTTPS server
// offers only HTTPS holders.
func (g *Gateway) offerOtherHolder(r *request, file File, refusal error) error {
	mirrors, err := g.config.Catalog.Mirrors(r.ctx, file)
	mirrors = slices.DeleteFunc(slices.Clone(mirrors), func(mirror download.Mirror) bool {
		return !mirror.Verified || mirror.ID == g.config.ServerID || httpwire.IsHTTPS(g.config.PublicURL) && !httpwire.IsHTTPS(mirror.URL) ||
			strings.ContainsAny(mirror.URL, "\r\n") || g.config.IsClaimant != nil && !g.config.IsClaimant(mirror.ID, file.Object.ID)
	})
	if err != nil || len(mirrors) == 0 {
		return refusal
	}
	location := formatHashURL(mirrors[rand.IntN(len(mirrors))], file)
	if !g.config.RedirectAtCap || r.rawQuery == redirectedQuery {
		return fmt.Errorf("%w, such as %s", refusal, location)
	}
	r.addHeader("Location", location+"?"+redirectedQuery)
	r.writeText(http.StatusTemporaryRedirect, location)
	return nil
}

// formatHashURL returns the URL of file on mirror that can never return other content.
func formatHashURL(mirror download.Mirror, file File) string {
	return strings.TrimRight(mirror.URL, "/") + "/blake3/" + file.Object.ID.String()
}
