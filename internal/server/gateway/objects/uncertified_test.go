package objects_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/blocklist"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/objects"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

func TestOnlyAPublisherReadsAnUncertifiedUpload(t *testing.T) {
	publisher, member, stranger := signing.GenerateKey(), signing.GenerateKey(), signing.GenerateKey()
	server := gatewaytest.StartServer(t, gatewaytest.NewCatalog(), func(config *gateway.Config) {
		config.Tokens = &objects.Tokens{
			IsAuditor:     func(signing.PublicKey) bool { return false },
			AuditInterval: time.Hour,
			IsPublisher:   func(key signing.PublicKey) bool { return key == publisher.Public() },
			FindOperator:  func(key signing.PublicKey) (int, bool) { return 0, key == member.Public() },
		}
	})
	data := gatewaytest.GenerateData(100)
	gatewaytest.StoreData(t, server.Store, data)
	query := download.ObjectQuery{Object: content.DescribeBytes(data), Span: content.Span{Length: 100}}
	signTarget := func(purpose download.TokenPurpose, key signing.PrivateKey) string {
		signed := query
		signed.Token = signed.SignToken(purpose, key, signing.Hash{}, server.ID)
		return string(signed.AppendTarget(nil))
	}
	anonymous := string(query.AppendTarget(nil))
	for _, target := range []string{
		anonymous, anonymous + "&spread=1", anonymous + "&epoch=99&path=f", "/blake3/" + query.Object.ID.String(),
		signTarget(download.PurposeAudit, stranger), signTarget(download.PurposeAudit, member), signTarget(download.PurposeRepair, member),
	} {
		server.ExpectStatus(target, http.StatusNotFound)
	}
	server.ExpectStatus(signTarget(download.PurposeRepair, stranger), http.StatusNotFound)
	server.ExpectBody(signTarget(download.PurposeRepair, publisher), data)
	for range 2 * objects.AuditTokensPerInterval {
		server.ExpectBody(signTarget(download.PurposeAudit, publisher), data)
	}
}

// searchingCatalog looks for a newer epoch in Resolve, as a server's catalog does after a miss.
type searchingCatalog struct{ gatewaytest.LaggingCatalog }

func (c searchingCatalog) Resolve(ctx context.Context, reference lookup.Reference) (lookup.File, error) {
	if _, err := c.RefreshEpoch(ctx); err != nil {
		return lookup.File{}, err
	}
	return c.Catalog.Resolve(ctx, reference)
}

func TestLaggingHolderServesANewFileUnlessItIsBlocked(t *testing.T) {
	newest := gatewaytest.NewCatalog()
	holder := gatewaytest.StartServer(t, searchingCatalog{gatewaytest.LaggingCatalog{Catalog: gatewaytest.NewCatalog(), Newest: newest}})
	blocked, _ := blocklist.Parse([]string{"blocked"})
	holder.Gateway.Reader.SetBlocked(blocked)
	for path, expected := range map[string]int{"new": http.StatusOK, "blocked": http.StatusUnavailableForLegalReasons} {
		object := gatewaytest.Publish(newest, path, []byte(path), holder)
		holder.ExpectStatus(gatewaytest.FormatSpanTarget(object, content.Span{Length: object.Size}, 0), expected)
	}
}
