package mesh

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

func TestTheFirstAnswersOfARefilledServerHaveTheExclusionAndItsEvidence(t *testing.T) {
	// Above 7 operators the ledger has no local backup, so it is fetched from peers.
	mesh := startMesh(t, testnet.Topology{OperatorCount: 8})
	cheat := mesh.startCheats("equivocate-inventory")[0]
	mesh.requireExclusion(cheat)
	for index, applyFault := range []faultFunc{corruptManifestAndRestart, (*testnet.Network).Wipe} {
		server, ctx := mesh.selectServers(5 + index)[0], mesh.newContext()
		mesh.require(applyFault(mesh.Network, server.Name))
		// No delay follows a refusal, so that the first answer is seen.
		body, err := []byte(nil), errors.New("no answer")
		for err != nil && ctx.Err() == nil {
			body, err = testnet.Fetch(ctx, server.PublicURL+protocol.StatusRoute)
		}
		var status protocol.StatusReport
		mesh.require(errors.Join(err, json.Unmarshal(body, &status)))
		if actual := status.ServerCounts[testnet.StateExcluded]; actual != 1 {
			t.Errorf("%s: the first status has excludedCount=%d, expected 1", server.Name, actual)
		}
		for ctx.Err() == nil {
			// A server may find further damage, and refuse again.
			if _, err = testnet.Fetch(ctx, server.PublicURL+protocol.EvidenceRoute+"/"+cheat.ID.String()); err == nil || strings.Contains(err.Error(), "no evidence") {
				break
			}
		}
		mesh.require(err)
	}
}
