package protocol

import (
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// MaxMirrorCount bounds the mirrors of one file in an [Answer] or a [HolderIndex].
const MaxMirrorCount = 24

// Mirror is a server's address as another server reports it. It is a routing hint and carries no
// proof: a false one costs time.
type Mirror struct {
	_  struct{} `cbor:",toarray"`
	ID signing.PublicKey
	// Server and Operator are indexes into the membership.
	Server, Operator int
	URL              string
	// Verified is set if the server passes its audits.
	Verified bool
	// Link travels in [Routing].
	Link Link `cbor:"-"`
}

// MirrorShards is the audited inventory of one verified server.
type MirrorShards struct {
	_      struct{} `cbor:",toarray"`
	Mirror Mirror
	// Shards is the output of [EncodeShards].
	Shards []byte
}

// EncodeShards encodes ascending shard numbers as unsigned varints: for each shard, the count of
// shards skipped before it.
func EncodeShards(shards iter.Seq[uint32]) []byte {
	var encoded []byte
	next := uint32(0)
	for shard := range shards {
		encoded = binary.AppendUvarint(encoded, uint64(shard-next))
		next = shard + 1
	}
	return encoded
}

func visitShards(encoded []byte, shardCount int, visit func(shard int)) error {
	for next := 0; len(encoded) > 0; next++ {
		skipCount, length := binary.Uvarint(encoded)
		if length <= 0 || skipCount >= uint64(shardCount-next) {
			return fmt.Errorf("%w: shard list exceeds shardCount=%d", signing.ErrMalformed, shardCount)
		}
		next += int(skipCount)
		visit(next)
		encoded = encoded[length:]
	}
	return nil
}

// HolderIndex inverts a holder map. It holds no pointers, so the garbage collector does not scan
// it: 16,384 shards of 7 holders take 300 KB.
type HolderIndex struct {
	// The holders of shard s are positions[starts[s]:starts[s+1]].
	starts    []uint32
	positions []uint16
}

// NewHolderIndex indexes holderMap by shard. It keeps at most [MaxMirrorCount] holders of a shard.
func NewHolderIndex(holderMap []MirrorShards, shardCount int) (*HolderIndex, error) {
	if len(holderMap) > 1<<16 {
		return nil, fmt.Errorf("%w: holder map has serverCount=%d, expected at most %d", signing.ErrMalformed, len(holderMap), 1<<16)
	}
	counts := make([]uint8, shardCount)
	for _, server := range holderMap {
		if err := visitShards(server.Shards, shardCount, func(shard int) { counts[shard] = min(counts[shard]+1, MaxMirrorCount) }); err != nil {
			return nil, err
		}
	}
	index := &HolderIndex{starts: make([]uint32, shardCount+1)}
	for shard, count := range counts {
		index.starts[shard+1] = index.starts[shard] + uint32(count)
	}
	index.positions = make([]uint16, index.starts[shardCount])
	for position, server := range holderMap {
		_ = visitShards(server.Shards, shardCount, func(shard int) { // Validated above.
			if counts[shard] > 0 {
				counts[shard]--
				index.positions[index.starts[shard]+uint32(counts[shard])] = uint16(position)
			}
		})
	}
	return index, nil
}

// Holders returns the positions in the holder map of the servers that hold shard.
// The caller must not modify them.
func (h *HolderIndex) Holders(shard uint32) []uint16 {
	return h.positions[h.starts[shard]:h.starts[shard+1]]
}
