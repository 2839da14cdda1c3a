package protocol

import (
	"fmt"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestParseAnswerBoundsEveryHint(t *testing.T) {
	longText := strings.Repeat("a", attestation.MaxAddressLength+1)
	mirrors := []Mirror{{URL: longText}, {URL: "http://valid", Link: Link{Region: "eu", LinkMbit: 1 << 40}}, {URL: "http://other", Link: Link{Region: longText, LinkMbit: -1}}}
	sent := Answer{Mirrors: mirrors, Directory: mirrors, HolderMap: []MirrorShards{{Mirror: mirrors[0]}}}
	routing := Routing{Region: longText, Caches: mirrors, Distances: []Distance{{Region: longText}}}
	for index := range 1000 {
		region := fmt.Sprint("region-", index)
		sent.HolderMap = append(sent.HolderMap, MirrorShards{Mirror: Mirror{URL: "http://valid", Link: Link{Region: region}}})
		routing.Distances = append(routing.Distances, Distance{Region: region})
	}
	sent.SetRouting(routing)
	answer, err := ParseAnswer(signing.Encode(sent))
	require.NoError(t, err)
	regions := map[string]bool{answer.Routing.Region: true}
	for mirror := range answer.listMirrors() {
		regions[mirror.Link.Region] = true
		if mirror.URL == longText || mirror.Link.LinkMbit < 0 || mirror.Link.LinkMbit > membership.MaxLinkMbit {
			t.Errorf("url=%.20q linkMbit=%d exceeds a bound", mirror.URL, mirror.Link.LinkMbit)
		}
	}
	if regions[longText] || len(regions) > 1+membership.MaxRegionCount {
		t.Errorf("hasLongRegion=%v regionCount=%d, expected at most %d valid names", regions[longText], len(regions)-1, membership.MaxRegionCount)
	}
	if distances := answer.Routing.Distances; len(distances) != membership.MaxRegionCount || distances[0].Region != "region-0" {
		t.Errorf("distanceCount=%d, expected the first %d valid ones", len(distances), membership.MaxRegionCount)
	}
	if len(answer.Mirrors) != 2 || answer.Mirrors[0].Link.Region != "eu" {
		t.Errorf("mirrorCount=%d, expected the 2 valid mirrors with their links", len(answer.Mirrors))
	}
}
