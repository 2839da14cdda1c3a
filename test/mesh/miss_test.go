package mesh

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

// Every server is in a run of misses, so it answers 404 under a freshness certificate. An epoch takes less time than that lasts.
func TestSavedFileIsReadableEverywhereDuringARunOfMisses(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("FillDisk needs Linux")
	}
	mesh := startMesh(t, testnet.Topology{OperatorCount: 5, ServerCount: 7, Acceleration: 1})
	mesh.publish("first", 1, dataset.FixedSize(3000))
	mesh.requireOneRootPerEpoch()
	var readers sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	defer readers.Wait()
	defer cancel()
	for _, server := range mesh.State().Servers {
		readers.Go(func() {
			for testnet.Sleep(ctx, 20*time.Millisecond) == nil {
				if _, err := testnet.Fetch(ctx, server.PublicURL+"/files/absent"); err == nil {
					t.Errorf("%s returned a file that was never saved", server.Name)
				}
			}
		})
	}
	voters := mesh.State().Select(func(server testnet.Server) bool { return server.Voter })
	voter := voters[4]
	followers := mesh.State().Select(func(server testnet.Server) bool { return !server.Voter })
	follower := followers[0].Name
	mesh.require(mesh.FillDisk(followers[1].Name)) // Its ledger stays behind, so only its certificate reveals a new file.
	waitUntilServed := func(server testnet.Server, file dataset.File) {
		for waitContext := mesh.newContext(); ; mesh.require(testnet.Sleep(waitContext, 5*time.Millisecond)) {
			if _, err := testnet.Fetch(waitContext, server.PublicURL+"/files/"+file.Path); err == nil {
				return
			}
		}
	}
	saveCount := 0
	saveFile := func() dataset.File {
		saveCount++
		return mesh.publish(fmt.Sprintf("saved-%d", saveCount), 1, dataset.FixedSize(3000))[0]
	}
	requireReadableSaves := func() {
		for range 4 {
			mesh.requireReadableEverywhere(saveFile())
		}
	}
	requireReadableSaves()
	mesh.require(mesh.Kill(voter.Name))
	requireReadableSaves()
	mesh.require(mesh.Start(voter.Name))
	waitUntilServed(voter, mesh.files[0])
	requireReadableSaves()
	mesh.require(mesh.Pause(follower))
	file := saveFile()
	mesh.require(mesh.Resume(follower))
	mesh.requireReadableEverywhere(file)
	mesh.require(mesh.FreeDisk(followers[1].Name))
}
