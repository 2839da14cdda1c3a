package api_test

import (
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

func TestFirstAnswerNamesOnlyTheCachesThatRankFirstForAPiece(t *testing.T) {
	const pieceCount = 3
	data := make([]byte, pieceCount*schedule.PieceSize)
	handler, _ := openFullSizeHandler(t, map[string][]byte{"file": data})
	answer, _ := answerQuery(t, handler, protocol.Query{Paths: []string{"file"}, WithMirrors: true, WithHolderMap: true, Newest: true})
	var mirrors []schedule.Mirror
	for _, server := range answer.HolderMap {
		mirrors = append(mirrors, schedule.ConvertMirror(server.Mirror))
	}
	actual := answer.Routing.Caches
	if maxCount := pieceCount * max(answer.Routing.CopyCount, 1); len(actual) > maxCount {
		t.Errorf("cacheCount=%d, expected at most %d", len(actual), maxCount)
	}
	for pieceIndex := range int64(pieceCount) {
		for expected := range schedule.RankCaches(schedule.SelectCaches(mirrors)["eu"], content.DescribeBytes(data).ID, pieceIndex) {
			if !slices.ContainsFunc(actual, func(cache protocol.Mirror) bool { return cache.ID == expected.ID }) {
				t.Errorf("the caches lack url=%s, which ranks first for pieceIndex=%d", expected.URL, pieceIndex)
			}
			break
		}
	}
}
