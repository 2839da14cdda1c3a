package s3_test

import (
	"crypto/md5"
	"fmt"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

// s3cmd sync skips an unchanged file, and still notices a replacement of equal size, only by this comparison.
func TestKnownIssueEntityTagIsNoMD5(t *testing.T) {
	catalog, data := gatewaytest.NewCatalog(), []byte("data")
	server := gatewaytest.StartServer(t, catalog)
	gatewaytest.Publish(catalog, "f", data, server)
	server.ExpectBody("/files/f", data)
	actual := server.Fetch("GET", "/files/f", "X-Amz-Date", "20270101T000000Z").Header.Get("ETag")
	knownissue.ExpectFailure(t, actual == fmt.Sprintf(`"%x"`, md5.Sum(data)), "entityTag=%s is not the file's MD5", actual)
}
