package voter

import (
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
)

func TestEndOfAStagePassesOnlyLargePublications(t *testing.T) {
	kinds := map[rune]poolEntry{
		'A': {priority: priorityAdmins}, 's': {priority: priorityPublication},
		'L': {priority: priorityPublication, byteCount: epoch.MaxInlineBytes + 1},
		'e': {priority: priorityPublication, endsStage: true}, 'E': {priority: priorityPublication, endsStage: true, byteCount: epoch.MaxInlineBytes + 1},
	}
	for order, expected := range map[string]string{"": "", "LL": "LL", "ALLesE": "AeLLsE", "LEe": "ELe", "LsLe": "LsLe", "eL": "eL"} {
		var entries []*poolEntry
		names := map[*poolEntry]rune{}
		for _, name := range order {
			entry := new(kinds[name])
			entries, names[entry] = append(entries, entry), name
		}
		original, actual := slices.Clone(entries), ""
		for _, entry := range promoteStageEnd(entries) {
			actual += string(names[entry])
		}
		if actual != expected || !slices.Equal(entries, original) {
			t.Errorf("order=%q became %q, expected %q and an unchanged pool", order, actual, expected)
		}
	}
}
