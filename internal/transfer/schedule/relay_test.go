package schedule

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

func TestRelayIsANearFastHolderOrElseACacheThatDoesNotTrickle(t *testing.T) {
	f, caches, remote := newFixture(), newMirrors("eu", 6), newMirrors("us", 1)
	for index := range caches {
		caches[index].ID[0], caches[index].Operator, caches[index].LinkMbit = byte(index), index, 500
	}
	slowHolder := caches[5]
	slowHolder.LinkMbit, caches, f.initialWindowBytes = 50, caches[:5], largestWindowBytes
	f.AssumeRoundTrip("eu", testRoundTrip)
	f.AssumeRoundTrip("us", testRoundTrip*3/2)
	f.SetCaches(SelectCaches(caches))
	var ranked []Mirror
	for cache := range RankCaches(caches, content.ID{}, 0) {
		ranked = append(ranked, *cache)
	}
	checkRelay := func(name string, holders []Mirror, expected Mirror) {
		t.Helper()
		if actual := f.FindRelay(f.now, content.ID{}, holders); actual == nil || actual.URL != expected.URL {
			t.Errorf("%s: FindRelay = %+v, expected url=%s", name, actual, expected.URL)
		}
	}
	checkRelay("no hint", nil, ranked[0])
	checkRelay("near holder", []Mirror{remote[0], slowHolder, ranked[4]}, ranked[4])
	checkRelay("distant or slow holders", []Mirror{remote[0], slowHolder}, ranked[0])
	for range 2 {
		f.findServer(&ranked[0]).recordRate(f.now, requestBytes, false)
	}
	checkRelay("trickling cache", nil, ranked[1])
}

func TestReaderWithABacklogHasNoRelay(t *testing.T) {
	f, caches := newFixture(), newMirrors("eu", 2)
	f.AssumeRoundTrip("eu", testRoundTrip)
	f.SetCaches(SelectCaches(caches))
	for len(f.queue.small.waiting) == 0 {
		f.startJob(newPieceTask(PieceSize), newMirrors("holder", 1))
	}
	if f.FindRelay(f.now, content.ID{}, nil) == nil {
		t.Error("FindRelay = nil for a job that has just begun to wait, expected a cache")
	}
	f.advance(2 * minBacklogDelay)
	if actual := f.FindRelay(f.now, content.ID{}, caches); actual != nil {
		t.Errorf("FindRelay = %+v, expected nil", actual)
	}
}

func TestShardHintsComeFromTheFastestCaches(t *testing.T) {
	const fastCount, fastLinkMbit = 12, 2000
	f, caches := newFixture(), newMirrors("eu", 40)
	for index := range fastCount {
		caches[3*index].LinkMbit = fastLinkMbit
	}
	f.AssumeRoundTrip("eu", testRoundTrip)
	if actual := f.FindHintSource(f.now, content.ID{}); actual != nil {
		t.Errorf("FindHintSource = %+v without caches, expected nil", actual)
	}
	f.SetCaches(SelectCaches(caches))
	sourceURLs := map[string]bool{}
	for key := range byte(255) {
		source := f.FindHintSource(f.now, content.ID{31: key})
		if sourceURLs[source.URL] = true; source.LinkMbit != fastLinkMbit {
			t.Fatalf("key=%d: linkMbit=%d, expected %d", key, source.LinkMbit, fastLinkMbit)
		}
	}
	if len(sourceURLs) != fastCount {
		t.Errorf("sourceCount=%d, expected %d", len(sourceURLs), fastCount)
	}
}
