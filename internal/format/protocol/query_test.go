package protocol

import (
	"bytes"
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/golden"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

var exampleQuery = Query{Epoch: 7, Root: signing.Hash{1}, KnownPages: []signing.Hash{{1}}, Paths: []string{"a/b"}, WithMirrors: true}

func TestQueryEncodingIsStable(t *testing.T) {
	golden.Check(t, "testdata/query.cbor", signing.Encode(exampleQuery))
	mirror := Mirror{ID: signing.PublicKey{2}, Server: 3, Operator: 1, URL: "https://mirror.example", Verified: true}
	golden.Check(t, "testdata/answer.cbor", signing.Encode(Answer{
		Operator: 1, Pages: [][]byte{{9}}, Location: &Location{Path: "a/b"}, Mirrors: []Mirror{mirror},
		HolderMap: []MirrorShards{{Mirror: mirror, Shards: EncodeShards(slices.Values([]uint32{0, 1, 300}))}},
	}))
}

func TestHolderIndexInvertsTheMap(t *testing.T) {
	encode := func(shards ...uint32) MirrorShards { return MirrorShards{Shards: EncodeShards(slices.Values(shards))} }
	holderMap := append([]MirrorShards{encode(0, 200, 255), encode(), encode(200)}, slices.Repeat([]MirrorShards{encode(7)}, 300)...)
	index, err := NewHolderIndex(holderMap, 256)
	require.NoError(t, err)
	for shard, expected := range map[uint32][]uint16{0: {0}, 1: {}, 200: {0, 2}, 255: {0}} {
		if actual := slices.Sorted(slices.Values(index.Holders(shard))); !slices.Equal(actual, expected) {
			t.Errorf("Holders(%d) = %v, expected %v", shard, actual, expected)
		}
	}
	if actual := len(index.Holders(7)); actual != MaxMirrorCount {
		t.Errorf("shard 7 has holderCount=%d, expected the limit of %d", actual, MaxMirrorCount)
	}
	if _, err := NewHolderIndex(holderMap, 255); err == nil {
		t.Error("shard 255 was accepted with shardCount=255")
	}
}

func FuzzParseQuery(f *testing.F) {
	f.Add(signing.Encode(exampleQuery))
	f.Fuzz(func(t *testing.T, data []byte) {
		if query, err := ParseQuery(data); err == nil && !bytes.Equal(signing.Encode(query), data) {
			t.Errorf("query=%x does not encode to itself", data)
		}
	})
}

func FuzzHolderIndex(f *testing.F) {
	f.Add([]byte{0, 0, 0x80, 1})
	f.Fuzz(func(t *testing.T, shards []byte) {
		index, err := NewHolderIndex([]MirrorShards{{Shards: shards}}, 256)
		for shard := uint32(0); err == nil && shard < 256; shard++ {
			if holders := index.Holders(shard); len(holders) > 1 {
				t.Errorf("shards=%x: one server gives holders=%v of shard=%d", shards, holders, shard)
			}
		}
	})
}
