package plain

import (
	"encoding/xml"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/httpserver"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
)

var (
	// s3Headers identify an S3 client. Most AWS SDKs send the first in anonymous requests too.
	s3Headers = []string{"Amz-Sdk-Invocation-Id", "X-Amz-Content-Sha256", "X-Amz-Date"}
	// s3Products are in the User-Agent of the S3 libraries, some of whose anonymous requests have no other sign.
	s3Products = []string{"aws-sdk-", "aws-cli/", "Botocore/", "MinIO (", "object_store/"}
	// webProducts start the User-Agent of browsers, and of the programs that find a listing through a redirect.
	webProducts = []string{"Mozilla/", "curl/", "Wget/", "rclone/", "GDAL/", "Python/"}
)

// Request is a request of a client that does not verify.
type Request struct {
	*httpserver.Request
	// These name the programs that need other answers than a web server's. A response that
	// depends on them has "Vary: User-Agent", or may not be stored.
	isWget, isCurl, isGDAL, IsRclone, IsS3Client bool
	// Selected is the version in the query.
	Selected lookup.Version
	// version is nil outside VersionRoute.
	version *versionTag
	// livePath is set if the URL, without its version, names the live file of that path.
	livePath string
	// isPinned is set if the request names an epoch, isByHash if its route names a hash, and isBySHA256 for that kind.
	isPinned, isByHash, isBySHA256 bool
	// isUnconfirmed is set if the epoch of the response may not be the newest.
	isUnconfirmed bool
}

// NewRequest identifies the client of r.
func NewRequest(r *httpserver.Request) *Request {
	agent := r.GetHeader("User-Agent")
	return &Request{
		Request: r, Selected: lookup.Version{Epoch: lookup.LatestEpoch}, isWget: strings.HasPrefix(agent, "Wget/"), isCurl: strings.HasPrefix(agent, "curl/"), IsRclone: strings.HasPrefix(agent, "rclone/"),
		isGDAL: strings.HasPrefix(agent, "GDAL/"),
		IsS3Client: slices.ContainsFunc(s3Headers, func(name string) bool { return r.GetHeader(name) != "" }) ||
			slices.ContainsFunc(s3Products, func(product string) bool { return strings.Contains(agent, product) }),
	}
}

// ExpectsListing reports whether the client takes the target of a redirect for a listing. An S3 client may show no sign of
// its protocol, and would save that page as an object. So would rclone over S3. After a 404 for its HEAD, it lists the directory.
func (r *Request) ExpectsListing() bool {
	agent := r.GetHeader("User-Agent")
	isWebClient := slices.ContainsFunc(webProducts, func(product string) bool { return strings.HasPrefix(agent, product) })
	return (isWebClient && (!r.IsHead || !r.IsRclone)) || strings.Contains(r.GetHeader("Accept"), "text/html")
}

// AddCacheControl lets a cache store a response that it must revalidate, since even the file of a hash URL can
// be retired. A cache evaluates dates and ranges itself, so it must have no response for wget or rclone, nor
// one for curl that checkResume guards.
func AddCacheControl(r *Request, isReplacement bool) {
	r.AddHeader("Vary", "User-Agent")
	if r.isWget || r.IsRclone || (r.isCurl && isReplacement && !r.isPinned) {
		r.AddHeader("Cache-Control", "no-store, no-transform")
	} else {
		r.AddHeader("Cache-Control", CacheControl)
	}
}

// AddConfirmation marks a response whose epoch may not be the newest.
func (r *Request) AddConfirmation(isConfirmed bool) {
	if !isConfirmed && !r.isUnconfirmed {
		r.isUnconfirmed = true
		r.AddHeader(protocol.UnconfirmedHeader, "1")
	}
}

// RunInView calls serve with the view of epoch. It marks the response, and converts a miss, unless that view is confirmed.
// If the catalog cannot read the retirements since epoch, it calls serve again with an unconfirmed view.
func (r *Request) RunInView(catalog lookup.Catalog, epoch uint64, serve func(lookup.View) error) error {
	view, err := lookup.OpenView(r.Context, catalog, epoch)
	if err != nil {
		return err
	}
	r.AddConfirmation(view.IsConfirmed)
	if err = serve(view); errors.Is(err, lookup.ErrUnknownRetirements) { // A response that has begun returns no error.
		view.IsConfirmed = false
		r.AddConfirmation(false)
		err = serve(view)
	}
	return view.ConvertMiss(err)
}

// FormatEpochQuery returns the request's own ?epoch=N, or nothing.
func (r *Request) FormatEpochQuery() string {
	if r.Selected.Epoch != lookup.LatestEpoch {
		return "?epoch=" + strconv.FormatUint(r.Selected.Epoch, 10)
	}
	return ""
}

// CleanPath drops empty and "." segments, which no archive path has: rclone
// requests "c:d.txt" as "./c:d.txt".
func CleanPath(path string) (string, error) {
	isRedundant := func(segment string) bool { return segment == "" || segment == "." }
	isClean := true
	for segment := range strings.SplitSeq(path, "/") {
		if segment == ".." {
			return "", httpserver.NewStatusError(http.StatusBadRequest, `path=%q must not have a ".." segment`, path)
		}
		isClean = isClean && !isRedundant(segment)
	}
	if isClean {
		return path, nil
	}
	return strings.Join(slices.DeleteFunc(strings.Split(path, "/"), isRedundant), "/"), nil
}

// EscapeXML replaces a character that XML lacks by U+FFFD.
func EscapeXML(text string) string {
	var escaped strings.Builder
	_ = xml.EscapeText(&escaped, []byte(text)) // A strings.Builder never fails.
	return escaped.String()
}
