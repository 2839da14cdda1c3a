package metalink_test

import (
	"context"
	"crypto/sha256"
	"encoding/xml"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/metalink"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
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
