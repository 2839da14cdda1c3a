package client_test

import (
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
)

func TestSearchAsksTheBestRankedServersFirst(t *testing.T) {
	mesh := apitest.Start(t, 12)
	mesh.Publish(map[string][]byte{"file": []byte("data")})
	reader, genesis := openReader(t, mesh, client.Options{}), mesh.Source.Archive.Genesis
	for _, id := range []client.Hash{{0x10}, {0xf0}} {
		var actual, expected []string
		for _, index := range placement.New(genesis.Members, genesis.Policy.ShardBits).RankAll(content.Shard(id, genesis.Policy.ShardBits)) {
			expected = append(expected, mesh.Servers[index].URL)
		}
		for _, server := range reader.ListSearchedServers(t.Context(), id) {
			actual = append(actual, server.URL)
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("id=%s: the search asks %q, expected %q", id, actual, expected)
		}
	}
}
