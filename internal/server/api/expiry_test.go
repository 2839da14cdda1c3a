package api_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

func TestOnlyAnOldEmptyEpochIsGone(t *testing.T) {
	mesh := apitest.Start(t, 1)
	mesh.Source.Advance()
	mesh.Publish(map[string][]byte{"file": {1}})
	mesh.Source.Advance()
	later := mesh.Source.SkipTo(2 * ledger.RecentCertificateCount).Header
	for epoch, expected := range map[uint64]int{
		1: http.StatusGone, 2: http.StatusOK, later.Epoch - 1: http.StatusServiceUnavailable, later.Epoch: http.StatusOK, later.Epoch + 1: http.StatusNotFound,
	} {
		if actual := sendRequest(mesh, http.MethodGet, fmt.Sprint("/v1/epochs/", epoch), nil); actual.Code != expected {
			t.Errorf("epoch=%d: status=%d body=%q, expected %d", epoch, actual.Code, actual.Body, expected)
		}
	}
}
