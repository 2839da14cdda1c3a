package session

import "testing"

func TestUnansweredRequestForShardHintsDelaysNoOtherSubtree(t *testing.T) {
	var hints shardHints
	checkFetch := func(firstPath string, expected bool) {
		t.Helper()
		if _, actual := hints.findTable(firstPath); actual != expected {
			t.Errorf("firstPath=%q: needsFetch=%t, expected %t", firstPath, actual, expected)
		}
	}
	checkFetch("a", true)
	checkFetch("a", false)
	checkFetch("b", true)
	checkFetch("c", true)
	checkFetch("d", false)
	hints.finishFetch("b", hintTable{})
	checkFetch("b", false)
	checkFetch("d", true)
}
