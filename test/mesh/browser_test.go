package mesh

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testbrowser"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testprogram"
)

const proxyPathPrefix = "/open/archive"

// startHTTPSProxy serves backendURL under proxyPathPrefix, of which the backend knows nothing.
func (m *testMesh) startHTTPSProxy(backendURL string) *httptest.Server {
	backend, err := url.Parse(backendURL)
	m.require(err)
	proxy := httptest.NewTLSServer(http.StripPrefix(proxyPathPrefix, httputil.NewSingleHostReverseProxy(backend)))
	m.t.Cleanup(proxy.Close)
	return proxy
}

func TestBrowserAndGDALReadDirectlyAndBehindAProxy(t *testing.T) {
	gdal := testprogram.FindInEnvironment(t, "gdal")
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4})
	source := mesh.writeTree(map[string][]byte{"digits": []byte("0123456789"), "maps/time: 1/notes": []byte("notes")})
	runClient(t, source, gdal, "raster", "create", "--size", "300,300", "--burn", "7", "maps/height.tif")
	mesh.run("publish", source, "--as", "tree", "--key", mesh.State().PublisherKey)
	server := mesh.State().Servers[0]
	proxy := mesh.startHTTPSProxy(server.PublicURL)
	baseURLs := map[string]string{"gateway": mesh.startGateway(server), "proxy": proxy.URL + proxyPathPrefix}
	baseURLs["stable address"] = mesh.startGateway(server, "--redirect")

	t.Run("Chromium", func(t *testing.T) {
		viewer := httptest.NewServer(http.FileServer(http.Dir("testdata")))
		defer viewer.Close()
		keyHash := sha256.Sum256(proxy.Certificate().RawSubjectPublicKeyInfo)
		resolverRules := "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"
		for _, mirror := range mesh.State().Servers {
			mirrorURL, err := url.Parse(mirror.PublicURL)
			require.NoError(t, err)
			resolverRules += ", EXCLUDE " + mirrorURL.Hostname()
		}
		tab := testbrowser.Start(t, chromedp.Flag("host-resolver-rules", resolverRules),
			chromedp.Flag("ignore-certificate-errors-spki-list", base64.StdEncoding.EncodeToString(keyHash[:])))
		for name, baseURL := range baseURLs {
			testbrowser.Run(tab, t, chromedp.Navigate(viewer.URL+"/viewer.html?"+baseURL))
			actual := testbrowser.Run(tab, t, chromedp.Text(chromedp.CSS("output")))
			archiveFileStatus := "200"
			if name == "gateway" { // Its user has the file.
				archiveFileStatus = "404"
			}
			if expected := "206 23456789 bytes 2-9/10, 304, 416 bytes */10, 404, listed, 200, 400, " + archiveFileStatus; actual != expected {
				t.Errorf("results from the %s = %q, expected %q", name, actual, expected)
			}
		}
	})
	authorityFile := filepath.Join(t.TempDir(), "authority.pem")
	mesh.require(os.WriteFile(authorityFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: proxy.Certificate().Raw}), 0o600))
	copyMaps := func(t *testing.T, maps string) string {
		directory, trust := t.TempDir(), "GDAL_CURL_CA_BUNDLE="+authorityFile
		runClient(t, directory, gdal, "raster", "convert", "--config", trust, maps+"/height.tif", "height.asc")
		return runClient(t, directory, gdal, "vsi", "copy", "--config", trust, "--recursive", maps, "maps")
	}
	expected := copyMaps(t, filepath.Join(source, "maps"))
	// GDAL does not decode the names in a listing.
	mesh.require(os.Rename(filepath.Join(expected, "maps/time: 1"), filepath.Join(expected, "maps/time%3A%201")))
	for name, baseURL := range baseURLs {
		t.Run("GDAL from the "+name, func(t *testing.T) {
			if err := dataset.CompareTrees(expected, copyMaps(t, "/vsicurl/"+baseURL+"/files/tree/maps")); err != nil {
				t.Error(err)
			}
		})
	}
}
