package metalink_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/metalink"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testprogram"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

func TestMetalinkNameHasNoControlCharacter(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	holder := gatewaytest.StartServer(t, catalog)
	catalog.SetMirrors(holder)
	for _, name := range []string{"a\nb", "a\rb", "a\tb", "a\x01b", "a\x7fb"} {
		gatewaytest.Publish(catalog, name, []byte(name), holder)
		if actual := string(holder.Fetch("GET", "/metalink/"+url.PathEscape(name)).Body); !strings.Contains(actual, "<file name=\"a\uFFFDb\">") {
			t.Errorf("name=%q: expected U+FFFD in the file name of %s", name, actual)
		}
	}
}

func TestMetalinkHasPieceHashesAndOnlyVerifiedHolders(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	holder, unverified := gatewaytest.StartServer(t, catalog), gatewaytest.StartServer(t, catalog)
	unverified.Verified = false
	catalog.SetMirrors(holder, unverified)
	for _, size := range []int{100, 2<<20 + 5, 2<<20 + 5} {
		data := gatewaytest.GenerateData(size)
		object := gatewaytest.Publish(catalog, `d/a&"b`, data, holder)
		var actual struct {
			XMLName xml.Name `xml:"urn:ietf:params:xml:ns:metalink metalink"`
			File    struct {
				Name   string   `xml:"name,attr"`
				Size   int      `xml:"size"`
				Hash   string   `xml:"hash"`
				URLs   []string `xml:"url"`
				Pieces []string `xml:"pieces>hash"`
			} `xml:"file"`
		}
		response := unverified.Fetch("GET", "/metalink/d/a&%22b")
		if err := xml.Unmarshal(response.Body, &actual); err != nil || response.ReadError != nil {
			t.Fatalf("%v, %v: %s", err, response.ReadError, response.Body)
		}
		expected := actual.File
		expected.Name, expected.Size, expected.Hash, expected.Pieces = `a&"b`, size, object.SHA256.String(), nil
		expected.URLs = []string{holder.URL + "/blake3/" + object.ID.String(), gatewaytest.Address + "/blake3/" + object.ID.String()}
		for piece := range slices.Chunk(data, metalink.MinPieceLength) {
			expected.Pieces = append(expected.Pieces, fmt.Sprintf("%x", sha256.Sum256(piece)))
		}
		if fmt.Sprint(actual.File) != fmt.Sprint(expected) {
			t.Errorf("metalink = %+v, expected %+v", actual.File, expected)
		}
	}
}

func TestStalledMetalinkReadersHoldNoSlot(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	server := gatewaytest.StartServer(t, catalog)
	ctx, cancel := context.WithTimeout(t.Context(), metalink.PieceJobTimeout/2)
	defer cancel()
	handler := metalink.New(catalog, server.Gateway.Reader)
	for index := range metalink.MaxPieceJobs + 1 {
		file := lookup.File{Object: gatewaytest.Publish(catalog, fmt.Sprint(index), gatewaytest.GenerateData(2*metalink.MinPieceLength+index), server)}
		started := make(chan error, 2)
		go func() {
			started <- handler.VisitPieces(ctx, file, metalink.MinPieceLength, func(signing.Hash) error {
				started <- nil
				<-ctx.Done()
				return ctx.Err()
			})
		}()
		if err := <-started; err != nil {
			t.Fatalf("reader %d got no piece: %v", index, err)
		}
	}
}

func TestMetalinkOfALargeFileNeedsNoRead(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	server := gatewaytest.StartServer(t, catalog)
	catalog.Commit("f", []byte("no holder has this file"))
	file := catalog.EditFile("f", func(file *lookup.File) { file.Object.Size = 100e9 })
	actual := server.Fetch("GET", "/metalink/f")
	if err := xml.Unmarshal(actual.Body, new(struct{})); err != nil || actual.Status != http.StatusOK || !strings.Contains(string(actual.Body), file.Object.SHA256.String()) {
		t.Errorf("status=%d body=%q error=%v, expected a document with the file's hash", actual.Status, actual.Body, err)
	}
}

func TestAria2RejectsTheWrongBytesOfALargeFile(t *testing.T) {
	testprogram.Require(t, "aria2c")
	catalog, data := gatewaytest.NewCatalog(), gatewaytest.GenerateData(33<<20)
	server := gatewaytest.StartServer(t, catalog)
	gatewaytest.Publish(catalog, "f", data, server)
	var isLying atomic.Bool
	mirror := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		served := data
		if isLying.Load() {
			served = append([]byte{^data[0]}, data[1:]...)
		}
		http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(served))
	}))
	defer mirror.Close()
	catalog.Holders = []download.Mirror{{URL: mirror.URL, Verified: true}}
	for _, test := range []struct {
		query   string
		isLying bool
	}{{"", false}, {"", true}, {"?pieces=all", false}, {"?pieces=all", true}} {
		isLying.Store(test.isLying)
		document := server.Fetch("GET", "/metalink/f"+test.query).Body
		if pieceCount := bytes.Count(document, []byte("<hash>")); (pieceCount == 33) != (test.query != "") {
			t.Errorf("query=%q: pieceCount=%d, expected 33 only on request", test.query, pieceCount)
		}
		// Only the loopback mirror remains.
		document = regexp.MustCompile(`.*`+gatewaytest.Address+`.*`).ReplaceAll(document, nil)
		command := exec.CommandContext(t.Context(), "aria2c", "--check-integrity", "--max-tries=1", "--metalink-file=-")
		command.Dir, command.Env, command.Stdin = t.TempDir(), testprogram.BuildClientVariables(t), bytes.NewReader(document)
		output, err := command.CombinedOutput()
		actual, _ := os.ReadFile(filepath.Join(command.Dir, "f")) // A missing file differs too.
		if (err != nil) != test.isLying || (err == nil && !bytes.Equal(actual, data)) {
			t.Errorf("%+v: error=%v output=%s", test, err, output)
		}
	}
}
