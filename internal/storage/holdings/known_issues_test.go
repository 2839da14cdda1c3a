package holdings_test

import (
	"net/http"
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

// Among 3 operators, a save needs a receipt from each.
func TestKnownIssueDrainOfAWholeOperatorStopsSaves(t *testing.T) {
	var statuses []int
	for serverIndex := range 2 {
		h := newHarness(t)
		h.archive = membershiptest.NewWithPolicy(3, 6, h.config.Policy)
		h.ledger = ledgertest.Open(t, h.archive)
		key := h.archive.ServerKeys[h.archive.Genesis.Members.ActiveServers(0)[serverIndex]]
		h.config.ArchiveID, h.config.Key, h.config.Ledger = h.archive.ID, key, h.ledger
		h.open()
		requireError(t, h.SetDraining(true), nil)
		response, _ := h.post(h.encodeFullUpload(h.newObjects(1, 100)...))
		if response.Code != http.StatusOK && response.Code != http.StatusInsufficientStorage {
			t.Fatalf("status=%d: %s", response.Code, response.Body)
		}
		statuses = append(statuses, response.Code)
	}
	knownissue.ExpectFailure(t, slices.Contains(statuses, http.StatusOK), "the operator's servers answer an upload with statuses=%v", statuses)
}

func TestKnownIssueRestartDiscardsAPartialUpload(t *testing.T) {
	const receivedBytes = 1_000_001
	h := newHarness(t).start()
	object := h.newObjects(1, resumableSize)[0]
	h.postPart("resume", object, 0, receivedBytes)
	_, result := h.postPart("resume", object, 0, 0)
	requireEqual(t, "offset", result.Offsets[0], receivedBytes)
	h.stop()
	_, result = h.start().postPart("resume", object, 0, 0)
	requireEqual(t, "missingCount", len(result.Missing), 1)
	knownissue.ExpectFailure(t, result.Offsets[0] == receivedBytes, "offsets=%v after a restart", result.Offsets)
}
