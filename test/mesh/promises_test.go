package mesh

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

// requireExclusion waits for the first honest server to exclude cheat, then requires every other
// one to follow within the promised time, and the evidence to verify offline.
func (m *testMesh) requireExclusion(cheat testnet.Server) {
	m.t.Helper()
	observers, startTime := m.selectResponsive(), time.Now()
	evidenceFile, err := testnet.WaitForEvidence(m.newContext(), observers, cheat)
	m.require(err)
	evidenceTime := time.Now()
	m.require(testnet.WaitForState(m.newContextWithin(exclusionDeadline), observers, []testnet.Server{cheat}, testnet.StateExcluded))
	m.t.Logf("%s: evidence after %.1f s, excluded everywhere %.2f s later", cheat.Name, evidenceTime.Sub(startTime).Seconds(), time.Since(evidenceTime).Seconds())
	evidencePath := filepath.Join(m.t.TempDir(), "evidence.json")
	m.require(os.WriteFile(evidencePath, evidenceFile, 0o600))
	if output := m.run("evidence", "verify", evidencePath); !bytes.Contains(output, []byte(cheat.ID.String())) {
		m.t.Errorf("evidence verify printed %q, expected the ID of %s", output, cheat.Name)
	}
}

func TestP1OnlyEvidenceExcludesAndEveryServerFollows(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 10, ServerCount: 14})
	mesh.publishAndWait("data", 50, dataset.MixedSizes)
	offline := mesh.selectServers(1, 3)
	mesh.require(mesh.Kill(offline[0].Name))
	mesh.require(mesh.Pause(offline[1].Name))
	cheats := mesh.selectServers(5, 8, 9)
	for index, kind := range []string{"wrong-bytes", "equivocate-inventory", "equivocate-vote"} {
		mesh.require(mesh.SetByzantine(kind, cheats[index].Name))
	}
	stopPublishing := mesh.keepPublishing("background")
	for _, cheat := range cheats {
		mesh.requireExclusion(cheat)
	}
	stopPublishing()
	mesh.waitForState(offline, testnet.StateUnverified)

	// A server that was offline learns of the exclusions, and is verified again.
	mesh.require(errors.Join(mesh.Start(offline[0].Name), mesh.Resume(offline[1].Name)))
	mesh.require(testnet.WaitForState(mesh.newContextWithin(exclusionDeadline), mesh.selectResponsive(), cheats, testnet.StateExcluded))
	mesh.waitForState(offline, testnet.StateVerified)
	mesh.requireSavedFiles()
}

func TestP2EveryEpochHasOneRootAndNoQuorumMeansNoEpoch(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 7})
	mesh.publishAndWait("before", 20, dataset.MixedSizes)

	// 4 against 3 leaves no quorum of 5 on either side, and a restart does not end the partition.
	mesh.require(errors.Join(mesh.Partition(mesh.selectNames(0, 1, 2)...), mesh.Kill("server-000"), mesh.Start("server-000")))
	mesh.require(testnet.WaitUntilReady(mesh.newContext(), mesh.selectResponsive()))
	frozenEpoch := mesh.fetchNewestEpoch() + 1 // A certificate may have been in flight.
	if _, err := mesh.tryPublish(mesh.newContextWithin(3*mesh.policy.EpochInterval), "refused", 1, dataset.MixedSizes); err == nil {
		t.Fatal("a publish succeeded without a quorum")
	}
	if actual := mesh.fetchNewestEpoch(); actual > frozenEpoch {
		t.Fatalf("epoch=%d without a quorum, expected at most %d", actual, frozenEpoch)
	}
	mesh.requireSavedFiles()

	// 5 against 2 leaves a quorum, and the minority catches up afterwards.
	mesh.require(errors.Join(mesh.Heal(), mesh.Partition(mesh.selectNames(5, 6)...)))
	mesh.publish("majority", 20, dataset.MixedSizes)
	mesh.require(mesh.Heal())
	mesh.publish("after", 20, dataset.MixedSizes)
	mesh.requireOneRootPerEpoch()
	mesh.requireSavedFiles()
}

func (m *testMesh) fetchNewestEpoch() (newestEpoch uint64) {
	m.t.Helper()
	for _, server := range m.selectResponsive() {
		latest, err := server.FetchLatestEpoch(m.t.Context())
		m.require(err)
		newestEpoch = max(newestEpoch, latest.Epoch)
	}
	return newestEpoch
}

func TestP3SavedFilesSurviveCrashesUntilRetired(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 7})
	retired := mesh.publish("retired", 1, dataset.MixedSizes)[0]
	mesh.files = nil
	stopPublishing := mesh.keepPublishing("background")
	allNames := testnet.Names(mesh.State().Servers)
	for round := range 6 {
		victims := mesh.selectNames(round, round+1)
		if round%3 == 2 {
			victims = allNames
		}
		mesh.publish(fmt.Sprintf("round-%d", round), 10, dataset.MixedSizes)
		mesh.require(errors.Join(mesh.Kill(victims...), mesh.Start(victims...)))
	}
	mesh.require(testnet.WaitUntilReady(mesh.newContext(), mesh.selectResponsive()))
	stopPublishing()
	mesh.requireSavedFiles()

	for _, server := range mesh.selectResponsive() { // This fills the caches that retirement must clear.
		mesh.require(checkContent(retired, mesh.runCurl("--fail", server.PublicURL+"/files/"+retired.Path)))
	}
	mesh.run("retire", retired.Path, "--key", mesh.State().PublisherKey, "--reason", "superseded")
	mesh.requireOneRootPerEpoch()
	mesh.requireExitCode(4, "superseded", "get", retired.Path, "-o", "-")
	for _, server := range mesh.selectResponsive() {
		mesh.requireStatus(http.StatusGone, server.PublicURL+"/files/"+retired.Path)
	}
	mesh.requireSavedFiles()
}

func TestP4RepairStartsInTimeWithoutAQuorum(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 11})
	files := mesh.publishAndWait("data", 100, dataset.MixedSizes)
	holders := mesh.selectHolders(files[0])
	victims := holders[3:] // At least 4 of 11 voters, which ends the quorum of 8.
	mesh.require(mesh.Kill(testnet.Names(victims)...))
	mesh.require(testnet.WaitForState(mesh.newContext(), mesh.selectResponsive()[:1], victims, testnet.StateUnverified))
	mesh.require(testnet.WaitUntil(mesh.newContextWithin(repairDeadline), func() error {
		if actual := mesh.selectHolders(files[0]); len(actual) == len(holders) {
			return fmt.Errorf("only %v store the file, expected a new copy", testnet.Names(actual))
		}
		return nil
	}))
	mesh.waitForHolders(files, 4)

	// The new copies are real: the file survives the loss of all its original holders.
	mesh.require(mesh.Kill(testnet.Names(holders[:3])...))
	mesh.require(checkContent(files[0], mesh.run("get", files[0].Path, "-o", "-")))
}

func TestP5AReadReturnsTheRightBytesOrAnError(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 10})
	file := mesh.publishAndWait("data", 1, dataset.FixedSize(300_000))[0]
	holders := mesh.selectHolders(file)
	for index, holder := range holders[1:] {
		kind := []string{"wrong-bytes-readers", "shifted-bytes-readers", "truncated-bytes-readers"}[index%3]
		mesh.require(mesh.SetByzantine(kind, holder.Name))
	}
	mesh.require(testnet.WaitUntilReady(mesh.newContext(), mesh.State().Servers))
	if checkContent(file, mesh.runCurl("--fail", holders[1].PublicURL+"/files/"+file.Path)) == nil {
		t.Fatalf("%s does not cheat", holders[1].Name)
	}
	for _, server := range mesh.State().Servers {
		mesh.require(checkContent(file, mesh.run("get", file.Path, "-o", "-", "--server", server.PublicURL)))
	}
	for _, server := range mesh.selectResponsive() {
		mesh.require(checkContent(file, mesh.runCurl("--fail", server.PublicURL+"/files/"+file.Path)))
	}

	mesh.require(mesh.SetByzantine("wrong-bytes-readers", testnet.Names(mesh.State().Servers)...))
	mesh.require(testnet.WaitUntilReady(mesh.newContext(), mesh.State().Servers))
	outputPath := filepath.Join(t.TempDir(), "output")
	mesh.requireExitCode(6, "http://", "get", file.Path, "-o", outputPath)
	if _, err := os.Stat(outputPath); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("Stat(%s) = %v after a failed read, expected no file", outputPath, err)
	}
}

func TestP6SamplingCatchesALossOfOnePercent(t *testing.T) {
	const fileCount = 1000
	mesh := startMesh(t, testnet.Topology{OperatorCount: 8})
	files := mesh.publishAndWait("data", fileCount, dataset.FixedSize(2000))
	cheats := mesh.selectServers(0, 1)
	countStored := func(server testnet.Server) int {
		objects, err := server.ListObjects()
		mesh.require(err)
		return len(objects)
	}
	storedCount := countStored(cheats[0])
	mesh.require(errors.Join(mesh.SetByzantine("drop-files", cheats[0].Name), mesh.SetByzantine("drop-files-silent", cheats[1].Name)))
	mesh.requireExclusion(cheats[0])
	if droppedCount := storedCount - countStored(cheats[0]); droppedCount < 1 || droppedCount > fileCount/100 {
		t.Errorf("the cheat dropped %d of %d files, expected 1%%", droppedCount, storedCount)
	}
	mesh.requireLastingDistrust(cheats[1:], files)
	mesh.requireSavedFiles()
}

// requireLastingDistrust waits until every observer has seen each cheat unverified or excluded,
// with no holder credit for any of files, without interruption for two pass lifetimes.
func (m *testMesh) requireLastingDistrust(cheats []testnet.Server, files []dataset.File) {
	m.t.Helper()
	// An honest server that restarts later than the cheats is verified first, which shows that
	// neither a restart nor a slow machine explains their state.
	control := m.selectResponsive()[0]
	m.require(errors.Join(m.Kill(control.Name), m.Start(control.Name)))
	m.waitForState(m.selectResponsive(), testnet.StateVerified)
	ctx, observers := m.newContext(), m.selectObservers()
	m.require(testnet.WaitUntilReady(ctx, m.State().Select(func(server testnet.Server) bool { return server.Byzantine != "" })))
	lastCreditTime, lastCredit := time.Now(), errors.New("nothing observed")
	startTime, pollIndex := lastCreditTime, 0
	m.require(testnet.WaitUntil(ctx, func() error {
		pollIndex++
		for index, observer := range observers {
			if err := checkNoCredit(ctx, observer, cheats, files[(pollIndex*len(observers)+index)%len(files)]); err != nil {
				lastCreditTime, lastCredit = time.Now(), fmt.Errorf("on %s: %w", observer.Name, err)
			}
		}
		if elapsed := time.Since(lastCreditTime); elapsed < 2*m.policy.PassLifetime {
			return fmt.Errorf("%v ago: %w", elapsed.Round(time.Millisecond), lastCredit)
		}
		return nil
	}))
	m.t.Logf("the last credit was seen after %.1f s: %v", lastCreditTime.Sub(startTime).Seconds(), lastCredit)
}

func checkNoCredit(ctx context.Context, observer testnet.Server, cheats []testnet.Server, file dataset.File) error {
	reports, serversErr := observer.FetchServers(ctx)
	holders, err := observer.FetchHolders(ctx, file.ID)
	err = errors.Join(err, serversErr)
	for _, cheat := range cheats {
		isHolder := holders.Includes(cheat)
		if state := reports[cheat.ID].State; isHolder || (state != testnet.StateUnverified && state != testnet.StateExcluded) {
			err = errors.Join(err, fmt.Errorf("%s (%s) has state=%q and isHolder=%v", cheat.Name, cheat.Byzantine, state, isHolder))
		}
	}
	return err
}
