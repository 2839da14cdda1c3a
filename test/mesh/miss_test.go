package mesh

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

// Every server is in a run of misses, so it answers 404 from a lease. An epoch takes less time than a lease lasts.
func TestSavedFileIsReadableEverywhereDuringARunOfMisses(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 5, ServerCount: 7, Acceleration: 1})
	mesh.publish("first", 1, dataset.FixedSize(3000))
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
	voter := mesh.State().Select(func(server testnet.Server) bool { return server.Voter })[4]
	follower := mesh.State().Select(func(server testnet.Server) bool { return !server.Voter })[0].Name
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
	mesh.require(testnet.WaitUntil(mesh.newContext(), func() error {
		_, err := testnet.Fetch(ctx, voter.PublicURL+"/files/"+mesh.files[0].Path)
		return err
	}))
	requireReadableSaves()
	mesh.require(mesh.Pause(follower))
	file := saveFile()
	mesh.require(mesh.Resume(follower))
	mesh.requireReadableEverywhere(file)
}
