package gateway

import (
	"net/http"
	"net/url"
	"strconv"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/httpserver"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/plain"
)

// addTagRedirect returns handle for a route that takes ?epoch=N. It redirects ?tag=NAME to that form, so that the links
// of a listing and a resumed download stay in the tag's epoch.
func addTagRedirect(findTag lookup.TagFinder, handle func(r *plain.Request, rawPath string) error) func(*plain.Request, string) error {
	return func(r *plain.Request, rawPath string) error {
		if r.Selected.Tag == "" {
			return handle(r, rawPath)
		}
		path, err := plain.CleanPath(rawPath)
		if err != nil {
			return err
		}
		if err := (changeset.Tag{Directory: path, Name: r.Selected.Tag}).Validate(); err != nil {
			return httpserver.NewStatusError(http.StatusBadRequest, "%v", err)
		}
		epoch, err := findTag(r.Context, path, r.Selected.Tag)
		if err != nil {
			return err
		}
		query, _ := url.ParseQuery(r.RawQuery) // Another parameter is left out if it is malformed.
		query.Del("tag")
		query.Set("epoch", strconv.FormatUint(epoch, 10))
		location := "?" + query.Encode() // It keeps the URL that the client used in front of a proxy.
		r.AddHeader("Location", location)
		r.WriteText(http.StatusFound, location)
		return nil
	}
}
