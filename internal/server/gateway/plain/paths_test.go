package plain_test

import (
	"net/http"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
)

func TestServerBehindTheHoldersCatchesUpWhenTheyReportRetirement(t *testing.T) {
	newest, first, second := gatewaytest.NewCatalog(), gatewaytest.GenerateData(100), gatewaytest.GenerateData(200)
	lagging := gatewaytest.LaggingCatalog{Catalog: gatewaytest.NewCatalog(), Newest: newest}
	holder, server := gatewaytest.StartServer(t, newest), gatewaytest.StartServer(t, lagging, func(config *gateway.Config) { config.Cache.CapacityBytes = 0 })
	lagging.SetMirrors(holder)
	gatewaytest.Publish(newest, "f", first, holder)
	lagging.Commit("f", first)
	server.ExpectBody("/files/f", first)
	gatewaytest.Publish(newest, "f", second, holder)
	server.ExpectBody("/files/f", second)
	newest.Commit("f", nil)
	server.ExpectStatus("/files/f", http.StatusGone)
}

func TestFalseClaimOfRetirementIsNotRepeatedToAPlainClient(t *testing.T) {
	honest, falsified, data := gatewaytest.NewCatalog(), gatewaytest.NewCatalog(), gatewaytest.GenerateData(100)
	liar := gatewaytest.StartServer(t, falsified)
	gatewaytest.Publish(falsified, "f", data, liar)
	falsified.Commit("f", nil)
	honest.Commit("f", data)
	honest.SetMirrors(liar)
	gatewaytest.StartServer(t, honest).ExpectStatus("/files/f", http.StatusServiceUnavailable)
}
