package gateway

import (
	"slices"
	"strings"
)

var (
	// s3Headers identify an S3 client. Most AWS SDKs send the first in anonymous requests too.
	s3Headers = []string{"Amz-Sdk-Invocation-Id", "X-Amz-Content-Sha256", "X-Amz-Date"}
	// s3Products are in the User-Agent of the S3 libraries, some of whose anonymous requests have no other sign.
	s3Products = []string{"aws-sdk-", "aws-cli/", "Botocore/", "MinIO (", "object_store/"}
	// webProducts start the User-Agent of browsers, and of the programs that find a listing through a redirect.
	webProducts = []string{"Mozilla/", "curl/", "Wget/", "rclone/", "GDAL/", "Python/"}
)

// clientTraits names the programs that need other answers than a web server's. A response that
// depends on them has "Vary: User-Agent", or may not be stored.
type clientTraits struct {
	isWget, isCurl, isRclone, isS3Client bool
}

func identifyClient(e exchange) clientTraits {
	agent := e.requestHeader("User-Agent")
	return clientTraits{
		isWget:   strings.HasPrefix(agent, "Wget/"),
		isCurl:   strings.HasPrefix(agent, "curl/"),
		isRclone: strings.HasPrefix(agent, "rclone/"),
		isS3Client: slices.ContainsFunc(s3Headers, func(name string) bool { return e.requestHeader(name) != "" }) ||
			slices.ContainsFunc(s3Products, func(product string) bool { return strings.Contains(agent, product) }),
	}
}

// expectsListing reports whether the client takes the target of a redirect for a listing. An S3 client may show no sign of
// its protocol, and would save that page as an object. So would rclone over S3. After a 404 for its HEAD, it lists the directory.
func (r *request) expectsListing() bool {
	agent := r.requestHeader("User-Agent")
	isWebClient := slices.ContainsFunc(webProducts, func(product string) bool { return strings.HasPrefix(agent, product) })
	return (isWebClient && (!r.isHead || !r.isRclone)) || strings.Contains(r.requestHeader("Accept"), "text/html")
}

// addCacheControl lets a cache store a response that it must revalidate, since even the file of a hash URL can
// be retired. A cache evaluates dates and ranges itself, so it must have no response for wget or rclone, nor
// one for curl that checkResume guards.
func addCacheControl(r *request, isReplacement bool) {
	r.addHeader("Vary", "User-Agent")
	if r.isWget || r.isRclone || (r.isCurl && isReplacement && !r.isPinned) {
		r.addHeader("Cache-Control", "no-store, no-transform")
	} else {
		r.addHeader("Cache-Control", cacheControl)
	}
}
