package attestation

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/golden"
)

var (
	testKey     = signing.NewKeyFromSeed([32]byte{1})
	testArchive = signing.Hash{2}
)

// newTypicalStatement is that of one server among 600: 190 shards and 7 passes.
func newTypicalStatement() Statement {
	statement := Statement{
		Incarnation: signing.Incarnation{3}, Sequence: 100_000, UnixMilli: 1_800_000_000_000, Epoch: 70_000,
		HeaderHash: signing.Hash{4}, ManifestRoot: signing.Hash{5}, PublicURL: "https://mirror.example.org", PeerAddress: "mirror.example.org:7443",
		Inventory: Inventory{Epoch: 70_000},
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 190 {
		statement.Inventory.Shards = statement.Inventory.Shards.With(random.Uint32N(1 << 14))
	}
	for server := range uint32(7) {
		statement.Verdicts = append(statement.Verdicts, Verdict{Server: server * 90, Outcome: OutcomePass, AgeMillis: 20, Epoch: 70_000, Claim: ClaimDigest{6}})
	}
	return statement
}

func newFullStatement() Statement {
	statement := newTypicalStatement()
	statement.Inventory.Missing = []content.ID{{1}, {2}}
	statement.Verdicts[1] = Verdict{Server: 90, Outcome: OutcomeOpen, Samples: []challenge.Sample{{ID: content.ID{7}, Index: 8}}}
	statement.Repairs = []Repair{{Shard: 9, StartUnixMilli: 10, StoredCount: 11, TotalCount: 12, RemainingBytes: 13, Cursor: 14, Epoch: 15}}
	statement.Full, statement.Draining, statement.Scrubbing = true, true, true
	statement.Duplicate = &Duplicate{Incarnation: signing.Incarnation{16}, Sequence: 17, FirstSequence: 18}
	return statement
}

func TestEncodingIsStableAndSmall(t *testing.T) {
	statement := newFullStatement()
	digest := statement.Inventory.Digest()
	golden.Check(t, "testdata/attestation.cbor", signing.Encode(signing.Sign(testKey, testArchive, statement)))
	golden.Check(t, "testdata/claim-digest.bin", digest[:])
	if actual := len(signing.Encode(newTypicalStatement())); actual > 650 {
		t.Errorf("typical payloadBytes=%d, expected at most 650", actual)
	}
}

func TestVerifyRejectsEachBrokenRule(t *testing.T) {
	for expected, edit := range map[string]func(*Statement){
		"sequence=":           func(s *Statement) { s.Sequence = MaxSequence + 1 },
		"unixMilli=-1":        func(s *Statement) { s.UnixMilli = -1 },
		"inventory epoch=":    func(s *Statement) { s.Inventory.Epoch++ },
		"repairCount=65":      func(s *Statement) { s.Repairs = make([]Repair, 65) },
		"a repair's shard":    func(s *Statement) { s.Repairs[0].Shard = MaxShardCount },
		"must start with":     func(s *Statement) { s.PublicURL = "javascript:alert(1)" },
		"no query":            func(s *Statement) { s.PublicURL += "/path?" },
		"printable ASCII":     func(s *Statement) { s.PeerAddress = "host\n:1" },
		"257 missing IDs":     func(s *Statement) { s.Inventory.Missing = make([]content.ID, 257) },
		"missing ID at index": func(s *Statement) { slices.Reverse(s.Inventory.Missing) },
		"verdictCount=1025":   func(s *Statement) { s.Verdicts = make([]Verdict, 1025) },
		"server=0 is not in":  func(s *Statement) { s.Verdicts[1].Server = 0 },
		"unknown outcome 12":  func(s *Statement) { s.Verdicts[0].Outcome = 12 },
		"32 samples":          func(s *Statement) { s.Verdicts[0].Samples = make([]challenge.Sample, 33) },
		"payloadBytes=":       func(s *Statement) { s.PublicURL = strings.Repeat("a", MaxPayloadBytes) },
	} {
		statement := newFullStatement()
		edit(&statement)
		if _, err := Verify(testArchive, signing.Sign(testKey, testArchive, statement)); !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), expected) {
			t.Errorf("Verify returned %v, expected ErrInvalid with %q", err, expected)
		}
		if _, err := Sign(testKey, testArchive, statement); !errors.Is(err, ErrInvalid) {
			t.Errorf("Sign returned %v for %q, expected ErrInvalid", err, expected)
		}
	}
}

func TestVerifyBatchKeepsExactlyTheValidAttestations(t *testing.T) {
	valid, invalidContent := signing.Sign(testKey, testArchive, newFullStatement()), signing.Sign(testKey, testArchive, Statement{UnixMilli: -1})
	otherArchive := signing.Sign(testKey, signing.Hash{9}, newFullStatement())
	for _, test := range []struct {
		batch    []Signed
		expected int
	}{
		{nil, 0}, {[]Signed{otherArchive}, 0}, {[]Signed{valid, valid}, 2}, {[]Signed{valid, invalidContent}, 1}, {[]Signed{otherArchive, valid}, 1},
	} {
		actual := VerifyBatch(testArchive, test.batch)
		if len(actual) != test.expected || slices.ContainsFunc(actual, func(v Verified) bool { return v.Signed().Signature != valid.Signature }) {
			t.Errorf("VerifyBatch kept %d of %d, expected the %d valid ones", len(actual), len(test.batch), test.expected)
		}
	}
}

func TestShardSetMatchesSortedSlice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		highest := rapid.SampledFrom([]uint32{7, 200, MaxShardCount - 1}).Draw(t, "highest")
		generator := rapid.SliceOf(rapid.Uint32Range(0, highest))
		left, right := generator.Draw(t, "left"), generator.Draw(t, "right")
		isInRight := func(shard uint32) bool { return slices.Contains(right, shard) }
		check := func(name string, set ShardSet, expected []uint32) {
			expected = slices.Compact(slices.Sorted(slices.Values(expected)))
			decoded, err := signing.Decode[ShardSet](signing.Encode(set))
			if actual := slices.Collect(set.All()); !slices.Equal(actual, expected) || set.Len() != len(expected) || set.IsEmpty() != (len(expected) == 0) ||
				set.Contains(highest) != slices.Contains(expected, highest) || err != nil || !decoded.Equal(NewShardSet(expected...)) {
				t.Fatalf("%s=%v (decoding: %v), expected %v", name, actual, err, expected)
			}
		}
		set := NewShardSet(left...)
		check("With", set.With(right...), slices.Concat(left, right))
		check("Without", set.Without(right...), slices.DeleteFunc(slices.Clone(left), isInRight))
		check("Intersect", set.Intersect(NewShardSet(right...)), slices.DeleteFunc(slices.Clone(left), func(shard uint32) bool { return !isInRight(shard) }))
		check("unchanged", set, left)
	})
}

func TestShardSetAcceptsOnlyItsCanonicalForm(t *testing.T) {
	for _, test := range []struct {
		data    []byte
		isValid bool
	}{
		{[]byte{0}, true}, {[]byte{0, 3}, true}, {[]byte{1, 0x0f}, true}, {[]byte{0, 0xff, 0xff, 3}, true},
		{nil, false}, {[]byte{2}, false}, {[]byte{1}, false}, {[]byte{1, 0x08}, false}, {[]byte{1, 0x0f, 0}, false}, {[]byte{0, 0, 0, 0, 0}, false},
		{[]byte{0, 0x80}, false}, {[]byte{0, 0x80, 0x80, 4}, false}, {[]byte{0, 0xff, 0xff, 3, 0}, false}, {[]byte{0, 0xe4, 0}, false},
	} {
		if _, err := signing.Decode[ShardSet](signing.Encode(test.data)); (err == nil) != test.isValid {
			t.Errorf("decoding %x returned %v, expected isValid=%v", test.data, err, test.isValid)
		}
	}
}

func TestIntersectionCoversWhatBothInventoriesCover(t *testing.T) {
	a := Inventory{Epoch: 5, Shards: NewShardSet(0, 1), Missing: []content.ID{{0x40, 1}}}
	b := Inventory{Epoch: 7, Shards: NewShardSet(1, 2), Missing: []content.ID{{0x40, 2}}}
	both := a.Intersect(&b, 2)
	for _, id := range []content.ID{{0x00}, {0x40}, {0x40, 1}, {0x40, 2}, {0x80}} {
		for _, epoch := range []uint64{5, 6} {
			if actual, expected := both.Covers(id, epoch, 2), id == (content.ID{0x40}) && epoch == 5; actual != expected {
				t.Errorf("Covers(%.4s, addedEpoch=%d) = %v, expected %v", id, epoch, actual, expected)
			}
		}
	}
}

func FuzzVerify(f *testing.F) {
	f.Add(signing.Encode(newFullStatement()))
	f.Fuzz(func(t *testing.T, payload []byte) {
		signed := Signed{Payload: payload}
		verified, err := decodeVerified(signed, signed.DecodeUnverified)
		if err == nil && !bytes.Equal(signing.Encode(verified.Statement()), payload) {
			t.Error("an accepted statement has another encoding")
		}
	})
}

func FuzzShardSet(f *testing.F) {
	f.Add([]byte{0, 3, 0x80, 1})
	f.Add([]byte{1, 0xff, 0x0f})
	f.Fuzz(func(t *testing.T, data []byte) {
		var set ShardSet
		if set.UnmarshalBinary(data) != nil {
			return
		}
		if encoded, _ := set.MarshalBinary(); len(encoded) > len(data) || !set.Equal(NewShardSet(slices.Collect(set.All())...)) {
			t.Errorf("%x decodes to a set with the longer or different encoding %x", data, encoded)
		}
	})
}

func BenchmarkDecodeTypicalStatement(b *testing.B) {
	signed := signing.Sign(testKey, testArchive, newTypicalStatement())
	for b.Loop() {
		if _, err := decodeVerified(signed, signed.DecodeUnverified); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(signed.Payload)), "payload-bytes")
}
