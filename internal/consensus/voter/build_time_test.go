//go:build !race

package voter

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func TestProposerThatOnlyBuildsGetsTheTimeOfOneStage(t *testing.T) {
	const stageCount, operationCount = 8, 2000
	var isStarved [4]atomic.Bool
	configure := func(serverIndex int, config *Config) {
		network := config.Network
		config.Network = interceptingNetwork{Network: network, rewrite: func(to signing.PublicKey, message *epoch.Message) []*epoch.Message {
			if !isStarved[serverIndex].Load() {
				return []*epoch.Message{message}
			}
			for index := 0; message.Kind == epoch.KindProposal && index < 20; index++ {
				heartbeat := signing.Encode(&epoch.Message{Kind: epoch.KindBuilding, Epoch: message.Epoch, Round: message.Round})
				time.AfterFunc(time.Duration(index)*config.Policy.RoundTimeout/2, func() { network.Send(to, MethodMessage, heartbeat) })
			}
			return nil
		}}
	}
	runCluster(t, len(isStarved), len(isStarved), configure, func(c *cluster) {
		for index := range stageCount {
			c.stageOperations(fmt.Sprint(index), listAdditions(fmt.Sprint(index, "/%d"), operationCount))
		}
		time.Sleep(time.Second)
		isStarved[c.findProposer(0)].Store(true)
		// The heartbeats count for 4 round timeouts and one stage, and the timer then runs for another.
		c.saveFile(c.findProposer(1), 5*c.archive.Genesis.Policy.RoundTimeout+operationCount*maxStagedEntryTime+500*time.Millisecond)
		time.Sleep(10 * time.Second) // The remaining heartbeats are sent.
	})
}
