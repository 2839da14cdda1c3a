package session

import (
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

func TestHolderMapKeepsFormerHoldersAsUnverifiedUntilTheyExpire(t *testing.T) {
	report := func(url string) []protocol.MirrorShards {
		return []protocol.MirrorShards{{Mirror: protocol.Mirror{URL: url, Verified: true}, Shards: protocol.EncodeShards(slices.Values([]uint32{3}))}}
	}
	previous, err := newHolderMap(slices.Concat(report("http://former"), report("http://current")), 16, nil, 0)
	require.NoError(t, err)
	previous.listedAt[0] = time.Now().Add(-time.Hour)
	for maxAge, expected := range map[time.Duration][]download.Mirror{
		2 * time.Hour: {{URL: "http://current", Verified: true}, {URL: "http://former"}},
		time.Minute:   {{URL: "http://current", Verified: true}},
	} {
		actual, err := newHolderMap(report("http://current"), 16, previous, maxAge)
		if err != nil || !slices.Equal(actual.mirrors, expected) || len(actual.index.Holders(3)) != len(expected) {
			t.Errorf("maxAge=%v: mirrors=%v err=%v, expected %v", maxAge, actual.mirrors, err, expected)
		}
	}
}
