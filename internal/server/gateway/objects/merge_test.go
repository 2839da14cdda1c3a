package objects_test

import (
	"net/http"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

func TestOnlyAMergeReadsARetiredObject(t *testing.T) {
	catalog, member, publisher := gatewaytest.NewCatalog(), signing.GenerateKey(), signing.GenerateKey()
	server := gatewaytest.StartServer(t, catalog, acceptTokensOf(member, publisher), func(config *gateway.Config) {
		config.Tokens.MayReadRetired = func(_ signing.PublicKey, id content.ID) bool { return id == content.DescribeBytes([]byte("lost")).ID }
	})
	client := server.DialFrom("127.0.0.1")
	for data, expected := range map[string]int{"lost": http.StatusOK, "other": http.StatusGone} {
		object := gatewaytest.Publish(catalog, data, []byte(data), server)
		catalog.Commit(data, nil)
		query := download.ObjectQuery{Object: object, Span: content.Span{Length: object.Size}}
		client.RequestAll(server.FormatSignedTarget(query, download.PurposeRepair, publisher), expected)
		client.RequestAll(server.FormatSignedTarget(query, download.PurposeRepair, member), http.StatusGone)
		client.RequestAll(string(query.AppendTarget(nil)), http.StatusGone)
	}
}
