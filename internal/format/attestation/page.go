package attestation

import (
	"errors"
	"fmt"
	"math"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// PageRoute takes a POST of a [PageRequest], and answers with the encoded [Page].
	PageRoute = "/v1/inventory"
	// MaxPageRequestBytes bounds an encoded [PageRequest].
	MaxPageRequestBytes = 64
	// MaxPageBytes bounds an encoded [Page].
	MaxPageBytes = 16 << 10

	// Each level of the tree divides the ID prefixes by their next levelBits bits.
	levelBits  = 2
	childCount = 1 << levelBits
)

// PageRequest asks a server for a page of an inventory that it has attested.
type PageRequest struct {
	Hash signing.Hash `cbor:"1,keyasint"`
	// IsAudit selects a rate limit that the other queries of the sender's operator cannot exhaust.
	IsAudit bool `cbor:"2,keyasint,omitempty"`
}

// Page is a node of the Merkle tree below [Inventory.PageRoot]. It has either children, or the exact gaps and ranges of its IDs.
type Page struct {
	Children []signing.Hash `cbor:"1,keyasint,omitempty"`
	Gaps     []GapRun       `cbor:"2,keyasint,omitempty"`
	Retained IDRanges       `cbor:"3,keyasint,omitempty"`
}

// PageSet holds encoded pages by their hash.
type PageSet map[signing.Hash][]byte

// PageSource returns the result of [ParsePage] for hash.
type PageSource func(hash signing.Hash) (*Page, error)

func hashPage(encoded []byte) signing.Hash { return signing.HashBytes("inventory-page/1", encoded) }

func (p *Page) isWithinLimits() bool {
	return len(p.Gaps) <= MaxGapRunCount && p.Retained.count() <= MaxIDRangeCount
}

// ParsePage decodes the page that has hash.
func ParsePage(hash signing.Hash, encoded []byte) (*Page, error) {
	if actual := hashPage(encoded); actual != hash || len(encoded) > MaxPageBytes {
		return nil, fmt.Errorf("inventory page has hash=%s and byteCount=%d, expected %s and at most %d", actual, len(encoded), hash, MaxPageBytes)
	}
	page, err := signing.Decode[Page](encoded)
	if err == nil && len(page.Children) != 0 && (len(page.Children) != childCount || len(page.Gaps)+len(page.Retained) > 0) {
		err = fmt.Errorf("childCount=%d must be 0, or %d without gaps and ranges", len(page.Children), childCount)
	}
	if err := errors.Join(err, validateGapRuns(page.Gaps), page.Retained.validate()); err != nil {
		return nil, fmt.Errorf("inventory page %s: %w", hash, err)
	}
	return &page, nil
}

// Paginate returns the form of exact that fits an attestation. If the gaps and ranges exceed one page, that form has the root of
// the returned pages, no ranges, and wider gaps that adjacent shards share. Without its pages it covers a subset of exact.
func Paginate(exact Inventory, shardBits int) (Inventory, PageSet) {
	whole := Page{Gaps: exact.Gaps, Retained: exact.Retained}
	if whole.isWithinLimits() {
		return exact, nil
	}
	attested, pages, gaps := exact, PageSet{}, map[uint32]EpochRange{}
	for shard := range exact.Incomplete.All() {
		gaps[shard] = exact.FindGap(shard)
	}
	attested.Gaps, attested.Retained = encodeGaps(gaps, MaxGapRunCount), nil
	attested.PageRoot = pages.addSubtree(whole, IDRange{Last: math.MaxUint64}, shardBits)
	return attested, pages
}

// addSubtree adds the pages for the part of parent that applies to ids, and returns the hash of their root.
func (s PageSet) addSubtree(parent Page, ids IDRange, shardBits int) signing.Hash {
	page := Page{Retained: parent.Retained.Select(ids)}
	if len(parent.Gaps) > 0 {
		shift := prefixBits - shardBits
		page.Gaps = parent.Gaps[findGapRun(parent.Gaps, uint32(ids.First>>shift)) : findGapRun(parent.Gaps, uint32(ids.Last>>shift))+1]
	}
	if !page.isWithinLimits() {
		children, width := make([]signing.Hash, childCount), (ids.Last-ids.First)/childCount+1
		for index := range children {
			first := ids.First + uint64(index)*width
			children[index] = s.addSubtree(page, IDRange{first, first + width - 1}, shardBits)
		}
		page = Page{Children: children}
	}
	encoded := signing.Encode(page)
	hash := hashPage(encoded)
	s[hash] = encoded
	return hash
}

// NeedsPages reports whether only the pages of inventory decide if it covers the file. [Inventory.Covers] is then false.
func NeedsPages(inventory *Inventory, id content.ID, addedEpoch uint64, shardBits int) bool {
	return inventory.PageRoot != (signing.Hash{}) && addedEpoch <= inventory.Epoch && inventory.Covers(id, 0, shardBits) && !inventory.Covers(id, addedEpoch, shardBits)
}

// ResolveCoverage is the exact form of [Inventory.Covers]. It calls source only if [NeedsPages] is true.
func ResolveCoverage(inventory *Inventory, id content.ID, addedEpoch uint64, shardBits int, source PageSource) (bool, error) {
	if !NeedsPages(inventory, id, addedEpoch, shardBits) {
		return inventory.Covers(id, addedEpoch, shardBits), nil
	}
	exact, err := ResolvePage(inventory, id, source)
	return err == nil && exact.Covers(id, addedEpoch, shardBits), err
}

// ResolvePage returns inventory with the exact gaps and ranges for id.
func ResolvePage(inventory *Inventory, id content.ID, source PageSource) (*Inventory, error) {
	hash := inventory.PageRoot
	if hash == (signing.Hash{}) {
		return inventory, nil
	}
	for shift := prefixBits - levelBits; shift >= 0; shift -= levelBits {
		page, err := source(hash)
		if err != nil {
			return nil, err
		}
		if len(page.Children) == 0 {
			exact := *inventory
			exact.Gaps, exact.Retained = page.Gaps, page.Retained
			return &exact, nil
		}
		hash = page.Children[GetIDPrefix(id)>>shift%childCount]
	}
	return nil, fmt.Errorf("the inventory with pageRoot=%s has more than %d levels", inventory.PageRoot, prefixBits/levelBits)
}
