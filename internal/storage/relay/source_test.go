package relay_test

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/relay"
)

const storedText = "stored"

// storedFile has storedText.
type storedFile struct{ backend.File }

func (storedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return bytes.NewReader([]byte(storedText)).ReadAt(buffer, offset)
}

func (storedFile) Close() error { return nil }

var offeredID, blockedID, otherID = content.ID{1}, content.ID{2}, content.ID{3}

// newSource returns the source of server 0, which stores every object. Server 1 is its only peer.
func newSource() (_ *relay.Source, endUpload func()) {
	offers := &relay.OfferTable{}
	return relay.NewSource(relay.SourceConfig{
		ArchiveID: archive.ID, Server: archive.ServerKeys[0].Public(), Offers: offers,
		Open:      func(content.ID) (backend.File, error) { return storedFile{}, nil },
		IsPeer:    func(key signing.PublicKey) bool { return key == archive.ServerKeys[1].Public() },
		IsBlocked: func(id content.ID) bool { return id == blockedID },
	}), offers.AddOffer([]content.Object{{ID: offeredID}, {ID: blockedID}})
}

func encodeRequest(key signing.PrivateKey, serverIndex int, id content.ID, start int64) []byte {
	ranges := []protocol.RelayRange{{ID: id, Start: start, End: int64(len(storedText))}}
	return signing.Encode(signing.Sign(key, archive.ID, protocol.RelayRequest{Server: archive.ServerKeys[serverIndex].Public(), Ranges: ranges}))
}

func serveRequest(ctx context.Context, source *relay.Source, body []byte) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	source.ServeHTTP(response, httptest.NewRequestWithContext(ctx, http.MethodPost, protocol.RelayRoute, bytes.NewReader(body)))
	return response
}

func TestSourceSendsOnlyOfferedObjectsAndOnlyToPeers(t *testing.T) {
	peer := archive.ServerKeys[1]
	forged := encodeRequest(peer, 0, offeredID, 0)
	forged[len(forged)-1]++
	for name, test := range map[string]struct {
		body           []byte
		offerAge       time.Duration
		expectedStatus int
		expectedText   string
	}{
		"offered":        {encodeRequest(peer, 0, offeredID, 2), 9 * time.Minute, http.StatusOK, storedText[2:]},
		"offer expired":  {encodeRequest(peer, 0, offeredID, 0), 11 * time.Minute, http.StatusOK, ""},
		"not offered":    {encodeRequest(peer, 0, otherID, 0), 0, http.StatusOK, ""},
		"blocked":        {encodeRequest(peer, 0, blockedID, 0), 0, http.StatusOK, ""},
		"not a peer":     {body: encodeRequest(archive.PublisherKey, 0, offeredID, 0), expectedStatus: http.StatusForbidden},
		"other server":   {body: encodeRequest(peer, 2, offeredID, 0), expectedStatus: http.StatusForbidden},
		"forged":         {body: forged, expectedStatus: http.StatusForbidden},
		"negative start": {body: encodeRequest(peer, 0, offeredID, -1), expectedStatus: http.StatusBadRequest},
	} {
		synctest.Test(t, func(t *testing.T) {
			source, endUpload := newSource()
			endUpload()
			time.Sleep(test.offerAge)
			response := serveRequest(t.Context(), source, test.body)
			if response.Code != test.expectedStatus || (response.Code == http.StatusOK && response.Body.String() != test.expectedText) {
				t.Errorf("%s: status=%d body=%q, expected %d and %q", name, response.Code, response.Body, test.expectedStatus, test.expectedText)
			}
		})
	}
}

func FuzzSourceAnswersOnlyASignedRequest(f *testing.F) {
	valid := encodeRequest(archive.ServerKeys[1], 0, offeredID, 0)
	f.Add(valid)
	f.Add(encodeRequest(archive.ServerKeys[2], 0, offeredID, 0))
	source, _ := newSource()
	f.Fuzz(func(t *testing.T, body []byte) {
		if response := serveRequest(t.Context(), source, body); (response.Code == http.StatusOK) != bytes.Equal(body, valid) {
			t.Errorf("status=%d for body=%x", response.Code, body)
		}
	})
}
