package auditor

import (
	"bytes"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func postChallenge(server *testServer, remoteAddress string, body []byte) *httptest.ResponseRecorder {
	request, recorder := httptest.NewRequest(http.MethodPost, challenge.Route, bytes.NewReader(body)), httptest.NewRecorder()
	request.RemoteAddr = remoteAddress
	server.service.ServeHTTP(recorder, request)
	return recorder
}

func encodeChallenge(server *testServer, samples ...challenge.Sample) []byte {
	return signing.Encode(challenge.New(server.service.key, signing.Incarnation{1}, 1, samples))
}

// checkHarmless fails the test if reply is evidence or a loss.
func checkHarmless(t *testing.T, archiveID signing.Hash, reply []byte) challenge.Response {
	t.Helper()
	signed, err := signing.Decode[challenge.SignedResponse](reply)
	if err != nil {
		t.Fatalf("reply=%q: %v", reply, err)
	}
	if finding, err := evidence.NewInvalidProof(archiveID, signed).Verify(archiveID); err == nil {
		t.Fatalf("the server signed evidence against itself: %s", finding.Explanation)
	}
	if _, err := (challenge.Loss{Response: signed}).Verify(archiveID); err == nil {
		t.Fatal("the server signed an audit loss")
	}
	response, err := challenge.VerifyResponse(archiveID, signed)
	require.NoError(t, err)
	return response
}

func TestInvalidSamplesAreNotClaimedAndHarmless(t *testing.T) {
	runMesh(t, 2, func(m *testMesh) {
		files, server := testFiles(), m.servers[0]
		m.commitEpoch(nil, files[5:6])
		server.holdings.edit(func(h *fakeHoldings) { h.missing = []content.ID{files[6].object.ID}; h.deleteFiles(files[5:7]) })
		large := files[1].object
		samples := []challenge.Sample{
			{ID: content.ID{1}}, {ID: files[160].object.ID}, {ID: files[5].object.ID}, {ID: files[6].object.ID}, {ID: files[0].object.ID, Index: 1},
			{ID: large.ID, Index: -1}, {ID: large.ID, Index: content.ChunkCount(large.Size)}, {ID: large.ID, Index: math.MaxInt64}, {ID: large.ID, Index: math.MinInt64},
			{ID: files[0].object.ID}, {ID: large.ID, Index: content.ChunkCount(large.Size) - 1},
		}
		response := checkHarmless(m.t, m.archive.ID, postChallenge(server, "192.0.2.1:1", encodeChallenge(server, samples...)).Body.Bytes())
		for index, answer := range response.Answers {
			expected := challenge.StatusNotClaimed
			if index >= len(samples)-2 {
				expected = challenge.StatusProven
			}
			if answer.Status != expected {
				m.t.Errorf("answer index=%d has status=%d, expected %d", index, answer.Status, expected)
			}
		}
		m.keepState(time.Minute, audit.Verified, 0)
	})
}

func TestProofThatChangesAfterTheDiskCheckedItIsNeverSigned(t *testing.T) {
	runMesh(t, 4, func(m *testMesh) {
		server := m.servers[0]
		server.holdings.edit(func(h *fakeHoldings) { h.corrupts = true })
		if actual := postChallenge(server, "192.0.2.1:1", encodeChallenge(server, challenge.Sample{ID: testFiles()[1].object.ID})); actual.Code != http.StatusServiceUnavailable {
			m.t.Errorf("status=%d, expected 503", actual.Code)
		}
		m.waitForState(time.Minute, audit.Unverified, 0)
		m.keepState(time.Minute, audit.Unverified, 0)
		server.holdings.edit(func(h *fakeHoldings) { h.corrupts = false })
		m.waitForState(20*time.Second, audit.Verified, 0)
	})
}

func TestMalformedChallengesAreRefusedWithTheCause(t *testing.T) {
	runMesh(t, 2, func(m *testMesh) {
		server := m.servers[0]
		for expected, body := range map[string][]byte{
			"malformed encoding":      []byte("text"),
			"at most 2048 bytes":      make([]byte, 1<<20),
			"sampleCount=33 exceeds":  encodeChallenge(server, make([]challenge.Sample, 33)...),
			"challenge is for server": encodeChallenge(m.servers[1]),
			"version=2":               signing.Encode(challenge.Challenge{Version: 2}),
		} {
			if actual := postChallenge(server, "192.0.2.1:1", body); actual.Code != http.StatusBadRequest || !bytes.Contains(actual.Body.Bytes(), []byte(expected)) {
				m.t.Errorf("status=%d body=%q, expected 400 and %q", actual.Code, actual.Body, expected)
			}
		}
	})
}

func TestReaderFloodIsLimitedAndDoesNotStarveAudits(t *testing.T) {
	runMesh(t, 2, func(m *testMesh) {
		server := m.servers[0]
		body := encodeChallenge(server, slices.Repeat([]challenge.Sample{{}}, 31)...)
		countAnswers := func(remoteAddress string) (count int) {
			for range 6 {
				if postChallenge(server, remoteAddress, body).Code == http.StatusOK {
					count++
				}
			}
			return count
		}
		var actual []int
		for _, remoteAddress := range []string{"192.0.2.1:1", "192.0.2.2:1", "10.0.1.1:1", "10.0.2.1:1", "[2001:db8::1]:1", "10.0.3.1:1"} {
			actual = append(actual, countAnswers(remoteAddress))
		}
		if expected := []int{4, 0, 4, 4, 4, 0}; !slices.Equal(actual, expected) {
			m.t.Errorf("answerCounts=%v, expected %v", actual, expected)
		}
		if _, err := m.servers[1].node.Call(m.t.Context(), server.service.key, MethodChallenge, body); err != nil {
			m.t.Errorf("an auditor's challenge failed during the flood: %v", err)
		}
	})
}

func TestLargestStatementFitsThePayloadLimit(t *testing.T) {
	statement := attestation.Statement{Sequence: attestation.MaxSequence, Epoch: math.MaxUint64, Duplicate: new(attestation.Duplicate)}
	statement.PublicURL, statement.PeerAddress = string(make([]byte, attestation.MaxAddressLength)), string(make([]byte, attestation.MaxAddressLength))
	statement.Inventory.Missing = make([]content.ID, attestation.MaxMissingCount)
	for shard := uint32(0); shard < attestation.MaxShardCount; shard += 4 {
		statement.Inventory.Shards = statement.Inventory.Shards.With(shard, shard+3)
	}
	statement.Inventory.Incomplete, statement.LedgerStalled = statement.Inventory.Shards, true
	statement.ShardFlags = attestation.ShardFlags{Linked: statement.Inventory.Shards, Oversized: statement.Inventory.Shards}
	statement.Inventory.Gaps = slices.Repeat([]attestation.GapRun{{FirstShard: 65535, FirstEpoch: 1 << 60, LastEpoch: 1 << 60}}, attestation.MaxGapRunCount)
	statement.Inventory.Retained = attestation.EncodeIDRanges(make([]attestation.IDRange, attestation.MaxIDRangeCount))
	statement.Budget = attestation.Budget{IsCapped: true, RemainingBytes: 1 << 60}
	repair := attestation.Repair{Shard: 65535, StartUnixMilli: 1 << 42, StoredCount: 1 << 31, TotalCount: 1 << 31, RemainingBytes: 1 << 60, Cursor: 1 << 60, Epoch: 1 << 60}
	statement.Repairs = slices.Repeat([]attestation.Repair{repair}, attestation.MaxRepairCount)
	statement.Verdicts = slices.Repeat([]attestation.Verdict{{Server: 32767, AgeMillis: 1 << 31, Epoch: 1 << 60}}, attestation.MaxVerdictCount)
	statement.FlagExpiries = slices.Repeat([]attestation.FlagExpiry{{Server: 32767, UnixSeconds: 1 << 33}}, attestation.MaxObservationCount)
	statement.Measurements = slices.Repeat([]attestation.Measurement{{Server: 32767, RoundTripMillis: 1 << 15, MaxRateMbit: 1 << 20}}, attestation.MaxObservationCount)
	for index := range attestation.MaxOpenSampleCount {
		statement.Verdicts[index].Samples = []challenge.Sample{{Index: 1 << 40}}
	}
	if actual := len(signing.Encode(statement)); actual > attestation.MaxPayloadBytes {
		t.Errorf("payloadBytes=%d, expected at most %d", actual, attestation.MaxPayloadBytes)
	}
}

func FuzzHealthyServerSignsNothingHarmful(f *testing.F) {
	server := newIdleServer(f)
	f.Add(encodeChallenge(server, challenge.Sample{ID: testFiles()[1].object.ID, Index: 17}, challenge.Sample{ID: testFiles()[0].object.ID}))
	f.Fuzz(func(t *testing.T, request []byte) {
		reply, err := server.service.answerRequest(t.Context(), request, challenger{onInvalid: func(error) {}, admit: func(int) (func(), error) { return func() {}, nil }})
		if err == nil {
			checkHarmless(t, server.service.config.ArchiveID, reply)
		}
	})
}

func TestOnlyMembersMayChallengeAStagedFile(t *testing.T) {
	runMesh(t, 2, func(m *testMesh) {
		server, id := m.servers[0], testFiles()[1].object.ID
		staged := *server.holdings.ledger.Load()
		record := staged.records[id]
		record.Path, staged.records = "", maps.Clone(staged.records)
		staged.records[id] = record
		server.holdings.ledger.Store(&staged)
		request := encodeChallenge(server, challenge.Sample{ID: id})
		if actual := postChallenge(server, "192.0.2.1:1", request); actual.Code != http.StatusForbidden {
			m.t.Errorf("a reader's challenge has status=%d, expected %d", actual.Code, http.StatusForbidden)
		}
		reply, err := server.service.handlePeerChallenge(m.t.Context(), m.servers[1].service.key, request)
		require.NoError(m.t, err)
		if actual := checkHarmless(m.t, m.archive.ID, reply).Answers[0].Status; actual != challenge.StatusProven {
			m.t.Errorf("a member's challenge has status=%d, expected a proof", actual)
		}
	})
}
