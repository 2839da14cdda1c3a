package gateway

import (
	"net/http"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

func TestOnlyARepairReadsAStagedObject(t *testing.T) {
	catalog, member := newFakeCatalog(), signing.GenerateKey()
	server := startServer(t, catalog, acceptTokensOf(member, signing.GenerateKey()))
	unlisted, retired := publish(newFakeCatalog(), "f", []byte("unlisted"), server), publish(catalog, "f", []byte("retired"), server)
	catalog.commit("f", nil)
	client := server.dialFrom("127.0.0.1")
	for object, refusal := range map[content.Object]int{unlisted: http.StatusNotFound, retired: http.StatusGone} {
		query := download.ObjectQuery{Object: object, Span: content.Span{Length: object.Size}}
		catalog.isStaged.Store(false)
		client.requestAll(server.formatSignedTarget(query, download.PurposeRepair, member), refusal)
		catalog.isStaged.Store(true)
		client.requestAll(server.formatSignedTarget(query, download.PurposeRepair, member), http.StatusOK)
		client.requestAll(server.formatSignedTarget(query, download.PurposeRepair, signing.GenerateKey()), refusal)
		client.requestAll(string(query.AppendTarget(nil)), refusal)
	}
}
