package attestation

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/golden"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func newPageSource(pages PageSet) PageSource {
	parsed := map[signing.Hash]*Page{}
	return func(hash signing.Hash) (page *Page, err error) {
		if parsed[hash] == nil {
			parsed[hash], err = ParsePage(hash, pages[hash])
		}
		return parsed[hash], err
	}
}

func makeID(prefix uint64) (id content.ID) {
	binary.BigEndian.PutUint64(id[:], prefix)
	return id
}

func TestPagesCoverExactlyWhatTheInventoryCovers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		exact, gaps := drawGaps(t)
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		// A large shift puts all ranges into one shard, far down the tree.
		bounds, shift := make([]uint64, 2*rapid.SampledFrom([]int{0, MaxIDRangeCount, 5 * MaxIDRangeCount}).Draw(t, "rangeCount")), rapid.SampledFrom([]int{0, 40}).Draw(t, "shift")
		for index := range bounds {
			bounds[index] = random.Uint64() >> shift
		}
		slices.Sort(bounds)
		bounds = slices.Compact(bounds)
		var ranges []IDRange
		for index := 1; index < len(bounds); index += 2 {
			ranges = append(ranges, IDRange{bounds[index-1], bounds[index]})
		}
		exact.Retained = EncodeIDRanges(ranges)
		attested, pages := Paginate(exact, gapShardBits)
		require.NoError(t, attested.validate())
		source := newPageSource(pages)
		for range 2000 {
			id, epoch := makeID(random.Uint64()>>(shift*random.IntN(2))), 1+random.Uint64N(gapEpochCount+1)
			expected := epoch <= gapEpochCount && (!gaps[content.Shard(id, gapShardBits)].Contains(epoch) || exact.Retained.Contains(id))
			actual, err := ResolveCoverage(&attested, id, epoch, gapShardBits, source)
			if err != nil || actual != expected || (attested.Covers(id, epoch, gapShardBits) && !expected) {
				t.Fatalf("id=%s addedEpoch=%d: isCovered=%t err=%v, expected %t", id, epoch, actual, err, expected)
			}
		}
	})
}

func TestMissingOrEndlessPagesAreAnError(t *testing.T) {
	inventory := Inventory{Epoch: 1, Shards: NewShardSet(0), PageRoot: signing.Hash{1}}
	inventory.SetGaps(map[uint32]EpochRange{0: {1, 1}})
	for name, source := range map[string]PageSource{
		"missing": func(signing.Hash) (*Page, error) { return nil, errors.New("timeout") },
		"other":   newPageSource(PageSet{{1}: signing.Encode(Page{})}),
		"endless": func(signing.Hash) (*Page, error) { return &Page{Children: make([]signing.Hash, childCount)}, nil },
	} {
		if isCovered, err := ResolveCoverage(&inventory, content.ID{}, 1, 1, source); isCovered || err == nil {
			t.Errorf("%s: isCovered=%t err=%v, expected an error", name, isCovered, err)
		}
	}
}

func TestEncodingOfPagesIsStable(t *testing.T) {
	statement, gaps := newFullStatement(), map[uint32]EpochRange{}
	for shard := range uint32(2 * MaxGapRunCount) {
		gaps[shard] = EpochRange{uint64(1 + shard), OpenEnd}
	}
	statement.Inventory.SetGaps(gaps)
	statement.Inventory.Retained = EncodeIDRanges([]IDRange{{1, 2}})
	statement.Inventory, _ = Paginate(statement.Inventory, 9)
	golden.Check(t, "testdata/attestation-pages.cbor", signing.Encode(signing.Sign(testKey, testArchive, statement)))
}

func FuzzParsePage(f *testing.F) {
	f.Add(signing.Encode(Page{Children: make([]signing.Hash, childCount)}))
	f.Add(signing.Encode(Page{Gaps: []GapRun{{FirstEpoch: 1, LastEpoch: 2}}, Retained: EncodeIDRanges([]IDRange{{1, 2}})}))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = signing.Decode[PageRequest](data) // It must not panic.
		if page, err := ParsePage(hashPage(data), data); err == nil && !bytes.Equal(signing.Encode(page), data) {
			t.Errorf("ParsePage accepted %x, which is not canonical", data)
		}
	})
}
