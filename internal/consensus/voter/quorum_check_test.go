package voter

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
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

func TestVoteIsNotTransferredToAStoppedStandbyThatTheQuorumNeeds(t *testing.T) {
	runCluster(t, 4, 8, nil, func(c *cluster) {
		c.saveFile(0, noTimeout)
		for _, serverIndex := range []int{3, 6, 7} {
			c.servers[serverIndex].stop()
		}
		removal := membership.Change{Kind: membership.EditServers, Operator: "operator-1", Keys: []signing.PublicKey{c.getKey(2)}}
		body := signing.Encode(c.signEdit(removal, c.archive.OperatorKeys[1]))
		response := httptest.NewRecorder()
		c.servers[0].ServeHTTP(response, httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(body)))
		if response.Code != http.StatusConflict || !strings.Contains(response.Body.String(), `["operator-1" "operator-3"]`) {
			c.t.Fatalf("status=%d body=%q, expected 409 with the silent operators", response.Code, response.Body)
		}
		c.saveFile(0, time.Minute)
	})
}

func TestConcurrentChangesKeepTheQuorum(t *testing.T) {
	// From 20 voters, one epoch may end two votes.
	for _, voterCount := range []int{5, 20} {
		runCluster(t, voterCount, voterCount, nil, func(c *cluster) {
			c.saveFile(0, noTimeout)
			for _, s := range c.servers[membership.QuorumSize(voterCount):] {
				s.stop()
			}
			ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
			defer cancel()
			var changes []changeset.Change
			for index := 1; index <= 2; index++ {
				edit := membership.Change{Kind: membership.SetVoting, Operator: c.getMembers().Operators[index].Name, NonVoting: true}
				changes = append(changes, c.signEdit(edit, c.archive.OperatorKeys[index]))
			}
			results := make(chan error)
			for _, change := range changes {
				go func() {
					_, err := c.servers[0].Submit(ctx, change)
					results <- err
				}()
			}
			first, second := <-results, <-results
			if first != nil || second == nil || !strings.Contains(second.Error(), "would stop all saving") {
				c.t.Fatalf("voterCount=%d: errors %v and %v, expected a success and a refusal", voterCount, first, second)
			}
			c.saveFile(0, 5*time.Minute)
		})
	}
}
