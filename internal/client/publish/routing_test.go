package publish

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

func TestSubmitterIsTheVerifiedVoterThatOneConnectionReachesFastest(t *testing.T) {
	distances := []protocol.Distance{{Region: "eu", RoundTrip: 20 * time.Millisecond}, {Region: "us", RoundTrip: 90 * time.Millisecond}}
	mirrors := []download.Mirror{
		{URL: "without a vote", Verified: true, Region: "eu", LinkMbit: 10_000},
		{URL: "unverified", Region: "eu", LinkMbit: 10_000},
		{URL: "uncertified", Verified: true, Region: "eu"},
		{URL: "slow", Verified: true, Region: "eu", LinkMbit: 50},
		{URL: "unmeasured", Verified: true, Region: "asia", LinkMbit: 2000},
		{URL: "distant", Verified: true, Region: "us", LinkMbit: 2000},
		{URL: "near", Verified: true, Region: "eu", LinkMbit: 500},
	}
	var voters membership.VoterSet
	for index := 1; index < len(mirrors); index++ {
		mirrors[index].ID = identity.PublicKey{byte(index)}
		voters = append(voters, mirrors[index].ID)
	}
	for count := 4; count <= len(mirrors); count++ {
		if actual, expected := selectSubmitter(voters, mirrors[:count], distances), mirrors[count-1]; actual == nil || *actual != expected {
			t.Errorf("selectSubmitter(the first %d) = %+v, expected %+v", count, actual, expected)
		}
	}
	if actual := selectSubmitter(voters, mirrors[:3], distances); actual != nil {
		t.Errorf("selectSubmitter(no candidate) = %+v, expected nil", actual)
	}
}
