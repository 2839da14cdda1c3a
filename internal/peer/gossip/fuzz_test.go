package gossip

import (
	"bytes"
	"context"
	"fmt"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/golden"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func FuzzDelta(f *testing.F) {
	f.Add([]byte("the quick brown fox jumps over the lazy dog"), []byte("a quick brown cat jumps over the lazy dog!"))
	f.Add([]byte("base"), []byte{0, 0, 4, 0, 0, 4, 1, 'x', 9, 9})
	f.Fuzz(func(t *testing.T, base, target []byte) {
		if actual, err := applyDelta(base, encodeDelta(base, target), len(target)); err != nil || !bytes.Equal(actual, target) {
			t.Errorf("round trip = %q, %v, expected %q", actual, err, target)
		}
		if actual, _ := applyDelta(base, target, 64); len(actual) > 64 {
			t.Errorf("applyDelta returned %d bytes, limit 64", len(actual))
		}
	})
}

// scriptedNetwork records the handlers, and answers every call with response.
type scriptedNetwork struct {
	handlers []transport.Handler
	response []byte
}

func (n *scriptedNetwork) Call(context.Context, signing.PublicKey, string, []byte) ([]byte, error) {
	return n.response, nil
}
func (*scriptedNetwork) Send(signing.PublicKey, string, []byte) {}
func (*scriptedNetwork) IsReachable(signing.PublicKey) bool     { return true }
func (n *scriptedNetwork) Handle(_ string, _ transport.Options, handler transport.Handler) {
	n.handlers = append(n.handlers, handler)
}

func listSampleMessages() []any {
	held := digestEntry{digestHeld, 5, 300}
	updates := []Update{{ServerIndex: 1, BaseTag: 3, Data: []byte{0, 0, 1}}, {ServerIndex: 2, Data: []byte{0xa0}}}
	ids := []ReportID{{Kind: ReportLoss, ServerIndex: 2, Rank: 7}, {Kind: ReportEvidence, ServerIndex: 1}}
	return []any{
		ExchangeRequest{Epoch: 1, Salt: 2, Digest: appendDigestEntry([]byte{0, 1}, held)},
		ExchangeResponse{Epoch: 1, UnixMilli: 2, Updates: updates, Truncated: true, Needed: appendNeededEntry(nil, peerEntry{1, held}), ReportsDiffer: true, Reports: ids},
		Push{Updates: updates, Urgent: true}, EpochAnnouncement{9}, ids, ids[0],
	}
}

func TestMessageEncodingsAreStable(t *testing.T) {
	var text []byte
	for _, message := range listSampleMessages() {
		text = fmt.Appendf(text, "%T %x\n", message, signing.Encode(message))
	}
	golden.Check(t, "testdata/messages.txt", fmt.Appendf(text, "fingerprint %d\n", computeFingerprint([2]uint64{1, 2}, 3)))
}

// FuzzMessages passes each input to every handler, and returns it from every call. A peer
// without the signers' keys must change nothing.
func FuzzMessages(f *testing.F) {
	for _, message := range listSampleMessages() {
		f.Add(signing.Encode(message))
	}
	m, directory := &testMesh{archive: newArchive(3, 3, 0)}, f.TempDir()
	held, peer := m.sign(1, signing.Incarnation{}, 1, nil), m.archive.ServerKeys[2].Public()
	f.Fuzz(func(t *testing.T, data []byte) {
		network := &scriptedNetwork{response: data}
		service, err := New(Config{
			DataDirectory: directory, ArchiveID: m.archive.ID, Key: m.archive.ServerKeys[0], Policy: m.archive.Genesis.Policy,
			Network: network, SetAddress: func(signing.PublicKey, string) {}, Ledger: newFakeLedger(m.archive.Genesis.Members),
		})
		require.NoError(t, err)
		service.PublishAttestation(held, false)
		for _, handler := range network.handlers {
			_, _ = handler(t.Context(), peer, data)
		}
		service.exchange(t.Context(), peer, func(exchangeResult) {})
		ids, _ := service.reports.summarize()
		if actual := service.Attestations(); len(actual) != 1 || actual[0] != held || len(ids) > 0 {
			t.Errorf("attestations=%v reports=%v, expected only the initial attestation", actual, ids)
		}
	})
}
