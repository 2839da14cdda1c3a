package objects_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestFileWithADifferentDamagedGroupOnEachHolderStaysReadable(t *testing.T) {
	for _, isQuarantined := range []bool{false, true} {
		catalog, data := gatewaytest.NewCatalog(), gatewaytest.GenerateData(3_000_000)
		holders := []*gatewaytest.Server{gatewaytest.StartServer(t, catalog), gatewaytest.StartServer(t, catalog)}
		object := gatewaytest.Publish(catalog, "file", data, holders...)
		for group := range 5 { // The read must return to a holder that has failed it.
			holders[group%2].Corrupt(data, 2*group*content.GroupSize)
		}
		for _, holder := range holders {
			if !isQuarantined {
				break
			}
			if _, err := holder.Check(object.ID, io.Discard); !errors.Is(err, objectstore.ErrDamaged) {
				t.Fatalf("Check = %v, expected ErrDamaged", err)
			}
		}
		catalog.SetMirrors(holders...)
		gatewaytest.StartServer(t, catalog).ExpectBody("/files/file", data)
	}
}

// The stored file stands for a link out of an adopted tree, which a backup has followed.
func TestAdopterSendsOnlyIntactGroupsOfItsOwnCopy(t *testing.T) {
	catalog, data := gatewaytest.NewCatalog(), gatewaytest.GenerateData(200_000)
	server := gatewaytest.StartServer(t, catalog)
	object := gatewaytest.Publish(catalog, "file", data, server)
	require.NoError(t, server.Adopt(t.Context(), []string{t.TempDir()}, objectstore.AdoptHooks{OnProgress: func(objectstore.AdoptCounts) {}}))
	restored := gatewaytest.StartServer(t, catalog, func(config *gateway.Config) {
		config.Local = &gatewaytest.Server{Store: gatewaytest.OpenStore(t, server.Directory)}
	})
	target := fmt.Sprintf("/v1/objects/%s?size=%d&length=%d", object.ID, object.Size, object.Size)
	proofSize := content.ProofSize(object.Size, content.Span{Length: object.Size})
	for _, intactLength := range []int{len(data), 3 * content.GroupSize} {
		if intactLength < len(data) {
			server.Corrupt(data, intactLength)
		}
		for _, holder := range []*gatewaytest.Server{server, restored} {
			if body := holder.Fetch("GET", target).Body; len(body) < proofSize || !bytes.Equal(body[proofSize:], data[:intactLength]) {
				t.Errorf("bodyLength=%d, expected proofSize=%d and intactLength=%d", len(body), proofSize, intactLength)
			}
		}
	}
	if _, isReported := server.DamagedID.Load(object.ID); !isReported {
		t.Errorf("the damage of id=%s was not reported", object.ID)
	}
}
