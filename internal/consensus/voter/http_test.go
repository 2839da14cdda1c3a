package voter

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestChangesRouteReportsEachOutcome(t *testing.T) {
	runCluster(t, 2, 2, nil, func(c *cluster) {
		post := func(body []byte, expectedStatus int, expectedText string) protocol.ChangeResult {
			t.Helper()
			response := httptest.NewRecorder()
			c.servers[0].ServeHTTP(response, httptest.NewRequest(http.MethodPost, protocol.ChangesRoute, bytes.NewReader(body)))
			if response.Code != expectedStatus || !strings.Contains(response.Body.String(), expectedText) {
				t.Errorf("status=%d body=%.200q, expected %d and %q", response.Code, response.Body, expectedStatus, expectedText)
			}
			result, _ := signing.Decode[protocol.ChangeResult](response.Body.Bytes())
			return result
		}
		if result := post(signing.Encode(c.newFileChange()), http.StatusOK, ""); result.Epoch == 0 || result.Rejection != nil {
			t.Errorf("result=%+v, expected an epoch", result)
		}
		if result := post(signing.Encode(changeset.Change{}), http.StatusOK, ""); result.Rejection == nil || result.Rejection.Code != changeset.CodeInvalid {
			t.Errorf("result=%+v, expected code %q", result, changeset.CodeInvalid)
		}
		post([]byte("not CBOR"), http.StatusBadRequest, "malformed")
		post(make([]byte, changeset.MaxChangeBytes+1), http.StatusRequestEntityTooLarge, "exceeds")
		c.servers[1].stop()
		post(signing.Encode(c.newFileChange()), http.StatusServiceUnavailable, "1 of 2 voters")
		if !c.servers[0].requestSlots.TryAcquire(maxRequestBytes) {
			t.Fatal("finished requests still hold part of the budget")
		}
		post(signing.Encode(c.newFileChange()), http.StatusServiceUnavailable, ErrBusy.Error())
	})
}

func TestOlderPublicationIsProposedFirstWheneverItArrives(t *testing.T) {
	var p pool
	key, changeBytes := signing.GenerateKey(), 1000
	for _, lastValidEpoch := range []uint64{1007, 1009, 1001} {
		files := &changeset.FileChange{Publication: signing.Sign(key, signing.Hash{}, changeset.Publication{LastValidEpoch: lastValidEpoch})}
		require.NoError(t, p.add(newPoolEntry(changeset.Change{Files: files}, changeBytes, key.Public(), 0), 1))
	}
	var actual []uint64
	for _, change := range listOldestChanges(p.entries, 2*changeBytes) {
		publication, _ := change.Files.Publication.DecodeUnverified()
		actual = append(actual, publication.LastValidEpoch)
	}
	if expected := []uint64{1001, 1007}; !slices.Equal(actual, expected) {
		t.Errorf("lastValidEpochs=%v, expected %v", actual, expected)
	}
}

func TestPoolBudgetsEachOperatorAndKeepsRoomForEvidence(t *testing.T) {
	var p pool
	var entryCount byte
	add := func(operatorIndex int) error {
		entryCount++
		return p.add(&poolEntry{
			hash: signing.Hash{entryCount}, byteCount: maxOperatorPoolBytes, operatorIndex: operatorIndex, isLocal: operatorIndex == localOperatorIndex,
		}, 1)
	}
	for operatorIndex := range maxPoolBytes / maxOperatorPoolBytes {
		if first, second := add(operatorIndex), add(operatorIndex); first != nil || !errors.Is(second, ErrBusy) {
			t.Fatalf("operatorIndex=%d: errors %v and %v, expected nil and ErrBusy", operatorIndex, first, second)
		}
	}
	if remote, local := add(99), add(localOperatorIndex); !errors.Is(remote, ErrBusy) || local != nil {
		t.Fatalf("full pool: errors %v and %v, expected ErrBusy and nil", remote, local)
	}
	p.removeExpired(1 + entryEpochCount)
	if len(p.entries) != 1 || !p.entries[0].isLocal || add(0) != nil {
		t.Errorf("entryCount=%d after expiry, expected the local entry and room for more", len(p.entries))
	}
}

func TestStalledBodiesDoNotBlockAChange(t *testing.T) {
	runCluster(t, 1, 1, nil, func(c *cluster) {
		var requests sync.WaitGroup
		defer requests.Wait()
		for range maxRequestBytes / changeset.MaxSetBytes {
			body, client := io.Pipe()
			defer func() { _ = client.Close() }()
			requests.Go(func() {
				c.servers[0].ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, protocol.ChangesRoute, body))
			})
			_, _ = client.Write(make([]byte, changeset.MaxChangeBytes))
		}
		response := httptest.NewRecorder()
		c.servers[0].ServeHTTP(response, httptest.NewRequest(http.MethodPost, protocol.ChangesRoute, bytes.NewReader(signing.Encode(c.newFileChange()))))
		if response.Code != http.StatusOK {
			t.Errorf("status=%d body=%.200q, expected 200", response.Code, response.Body)
		}
	})
}
