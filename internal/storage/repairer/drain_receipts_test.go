package repairer

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// requireUploadStatus runs one poll, and then uploads data.
func (f *fixture) requireUploadStatus(data string, expected int) {
	f.t.Helper()
	f.poll(&pollState{})
	offer := protocol.UploadOffer{Server: f.config.Server, LastValidEpoch: 3, Objects: []content.Object{content.DescribeBytes([]byte(data))}}
	header := protocol.EncodeUploadHeader(protocol.UploadHeader{Offer: signing.Sign(f.archive.PublisherKey, f.archive.ID, offer), Included: []uint32{0}})
	response := httptest.NewRecorder()
	f.receiver.ServeHTTP(response, httptest.NewRequest(http.MethodPost, protocol.UploadRoute, bytes.NewReader(append(header, data...))))
	result, _ := signing.Decode[protocol.UploadResult](response.Body.Bytes()) // A refusal is text.
	if hasReceipt := result.Receipt != nil; response.Code != expected || hasReceipt != (expected == http.StatusOK) {
		f.t.Errorf("%s: status=%d hasReceipt=%t, expected status=%d", data, response.Code, hasReceipt, expected)
	}
}

// Among 3 operators, a save needs a receipt from each.
func TestServersOfADrainingOperatorSignTheReceiptsThatSavesNeed(t *testing.T) {
	archive := membershiptest.New(3, 6)
	members, servers := archive.Genesis.Members, map[int]*fixture{}
	takeSnapshot := func() *audit.Snapshot {
		var statuses []*audit.ServerStatus
		for index, server := range members.Servers {
			isDraining := servers[index] != nil && servers[index].holdings.IsDraining()
			statuses = append(statuses, &audit.ServerStatus{Index: index, Key: server.Key, OperatorIndex: server.OperatorIndex, State: audit.Verified, Draining: isDraining})
		}
		return audit.NewSnapshot(time.Now(), members, archive.Genesis.Policy.ShardBits, statuses)
	}
	setDraining := func(index int, isDraining bool) {
		require.NoError(t, servers[index].holdings.SetDraining(isDraining))
	}
	for _, index := range members.ActiveServers(0) {
		servers[index] = openFixture(t, archive, index, 0)
		servers[index].config.Snapshot = takeSnapshot
	}
	setDraining(0, true)
	servers[0].requireUploadStatus("one server drains", http.StatusInsufficientStorage)
	setDraining(1, true)
	for _, server := range servers {
		server.requireUploadStatus("both servers drain", http.StatusOK)
	}
	setDraining(1, false)
	servers[0].requireUploadStatus("the other drain is cancelled", http.StatusInsufficientStorage)
}
