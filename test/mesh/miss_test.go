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

// Every server is in a run of misses, so it answers 404 from a lease. An epoch takes less time than a lease lasts.
func TestSavedFileIsReadableEverywhereDuringARunOfMisses(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("FillDisk needs Linux")
	}
	mesh := startMesh(t, testnet.Topology{OperatorCount: 5, ServerCount: 7, Acceleration: 1})
	mesh.publish("first", 1, dataset.FixedSize(3000))
	mesh.requireOneRootPerEpoch()
	var readers, publisher sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	defer readers.Wait()
	defer cancel()
	defer publisher.Wait()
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
	mesh.require(mesh.FillDisk(followers[1].Name)) // Its ledger stays behind, so only its lease reveals a new file.
	waitUntilServed := func(server testnet.Server, file dataset.File) {
		for waitContext := mesh.newContext(); ; mesh.require(testnet.Sleep(waitContext, 5*time.Millisecond)) {
			if _, err := testnet.Fetch(waitContext, server.PublicURL+"/files/"+file.Path); err == nil {
				return
			}
		}
	}
	saveCount := 0
	// saveFile returns as soon as one voter serves the file, which is before the publisher exits.
	saveFile := func() dataset.File {
		saveCount++
		prefix := fmt.Sprintf("saved-%d", saveCount)
		file, saveContext := dataset.Plan(1, prefix, 1, dataset.FixedSize(3000))[0], mesh.newContext()
		publisher.Wait()
		publisher.Go(func() {
			if _, err := mesh.tryPublish(saveContext, prefix, 1, dataset.FixedSize(3000)); err != nil {
				t.Error(err)
			}
		})
		waitUntilServed(voters[0], file)
		return file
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
