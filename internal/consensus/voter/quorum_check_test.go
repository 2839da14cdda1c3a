package voter

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func TestRemovingAVoterWhileAnotherIsOfflineKeepsTheQuorum(t *testing.T) {
	for format, archive := range map[int]membershiptest.Archive{2: membershiptest.NewFormat2(4, 8), 3: membershiptest.New(4, 8)} {
		synctest.Test(t, func(t *testing.T) {
			c := startArchiveCluster(t, archive, nil)
			defer c.close()
			c.saveFile(0, noTimeout)
			c.servers[6].stop()
			c.servers[7].stop()
			ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
			defer cancel()
			removal := membership.Change{Kind: membership.EditServers, Operator: "operator-1", Keys: []signing.PublicKey{c.getKey(2)}}
			removedEpoch, err := c.servers[0].Submit(ctx, c.signEdit(removal, archive.OperatorKeys[1]))
			if isRefused := err != nil && strings.Contains(err.Error(), `["operator-3"]`); isRefused != (format == 2) || isRefused != (removedEpoch == 0) {
				t.Fatalf("format=%d: Submit = %d, %v, expected a refusal in format 2 only", format, removedEpoch, err)
			}
			c.saveFile(0, time.Minute)
			c.submit(0, c.signEdit(membership.Change{Kind: membership.RemoveOperator, Operator: "operator-3"}, archive.OperatorKeys[3]), time.Minute)
		})
	}
}
