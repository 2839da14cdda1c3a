package client

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

func TestOneListCannotVerifyAServerThatOthersOmit(t *testing.T) {
	online := protocol.Mirror{ID: ServerID{1}, URL: "https://online.example", Verified: true}
	forged := protocol.Mirror{ID: ServerID{2}, URL: "https://forged.example", Verified: true}
	signed := meshView{latest: map[ServerID]attestation.Verified{online.ID: {}}}
	for _, answers := range [][][]protocol.Mirror{{{forged, online}, {online}}, {{forged}, {online}, {online}}} {
		tally := directoryTally{
			directory: map[ServerID]download.Mirror{}, reportCounts: map[download.Mirror]int{}, verifiedCounts: map[ServerID]int{}, unverifiedCounts: map[ServerID]int{},
		}
		for _, answer := range answers {
			tally.addAnswer(answer)
		}
		if actual := tally.resolveDisputes(func() meshView { return signed }); actual[forged.ID].Verified || !actual[online.ID].Verified {
			t.Errorf("answers=%v: directory=%v, expected only the online server to be verified", answers, actual)
		}
	}
}
