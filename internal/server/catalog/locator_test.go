package catalog

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

func TestLocatorListsEveryServerThatMayHaveTheBytes(t *testing.T) {
	genesis, object := membershiptest.New(20, 40).Genesis, content.DescribeBytes([]byte("data"))
	shardBits := genesis.Policy.ShardBits
	shard := content.Shard(object.ID, shardBits)
	ranking := placement.New(genesis.Members, shardBits).RankAll(shard)
	var statuses, unranked []*audit.ServerStatus
	for index, server := range genesis.Members.Servers {
		status := &audit.ServerStatus{Index: index, Key: server.Key, OperatorIndex: server.OperatorIndex, State: audit.Unverified, PublicURL: fmt.Sprint(index)}
		statuses = append(statuses, status)
		if !slices.Contains(ranking, placement.ServerIndex(index)) {
			unranked = append(unranked, status)
		}
	}
	self, claimant, repairer, excluded := unranked[0], unranked[1], unranked[2], unranked[3]
	self.Claimed.Shards = self.Claimed.Shards.With(shard)
	claimant.Claimed, repairer.Repairs, excluded.State = self.Claimed, []attestation.Repair{{Shard: shard}}, audit.Excluded
	snapshot := audit.NewSnapshot(time.Now(), genesis.Members, shardBits, statuses)
	locator := Locator{Self: self.Key, ShardBits: shardBits, Snapshot: func() *audit.Snapshot { return snapshot }}

	listURLs := func(mirrors []download.Mirror) (urls []string) {
		for _, mirror := range mirrors {
			urls = append(urls, mirror.URL)
		}
		return urls
	}
	var rankedURLs []string
	for _, index := range ranking {
		rankedURLs = append(rankedURLs, statuses[index].PublicURL)
	}
	expected := slices.Concat([]string{claimant.PublicURL}, rankedURLs[:placement.CachedRankCount], []string{repairer.PublicURL})
	if actual := listURLs(locator.FindCandidates(t.Context(), object)); !slices.Equal(actual, expected) {
		t.Errorf("FindCandidates = %v, expected %v", actual, expected)
	}
	expected = rankedURLs
	for _, status := range unranked {
		if status != self && status != excluded {
			expected = append(expected, status.PublicURL)
		}
	}
	if actual := listURLs(locator.ListServers(t.Context(), object)); !slices.Equal(actual, expected) {
		t.Errorf("ListServers = %v, expected %v", actual, expected)
	}
}
