package objects_test

import (
	"net/http"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

func TestOnlyARepairReadsAStagedObject(t *testing.T) {
	catalog, member := gatewaytest.NewCatalog(), signing.GenerateKey()
	server := gatewaytest.StartServer(t, catalog, acceptTokensOf(member, signing.GenerateKey()))
	unlisted, retired := gatewaytest.Publish(gatewaytest.NewCatalog(), "f", []byte("unlisted"), server), gatewaytest.Publish(catalog, "f", []byte("retired"), server)
	catalog.Commit("f", nil)
	client := server.DialFrom("127.0.0.1")
	for object, refusal := range map[content.Object]int{unlisted: http.StatusNotFound, retired: http.StatusGone} {
		query := download.ObjectQuery{Object: object, Span: content.Span{Length: object.Size}}
		catalog.HasStaged.Store(false)
		client.RequestAll(server.FormatSignedTarget(query, download.PurposeRepair, member), refusal)
		catalog.HasStaged.Store(true)
		client.RequestAll(server.FormatSignedTarget(query, download.PurposeRepair, member), http.StatusOK)
		client.RequestAll(server.FormatSignedTarget(query, download.PurposeRepair, signing.GenerateKey()), refusal)
		client.RequestAll(string(query.AppendTarget(nil)), refusal)
	}
}
