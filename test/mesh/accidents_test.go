package mesh

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

// faultFunc is a method of [testnet.Network] that takes server names.
type faultFunc = func(network *testnet.Network, names ...string) error

// accident is one honest failure. end removes its cause, and is nil if the cause does not last.
type accident struct {
	name       string
	begin, end faultFunc
	// isDisabling is set if the server must be reported as unverified while the cause lasts.
	isDisabling bool
}

func newImpairment(impairment string) faultFunc {
	return func(network *testnet.Network, names ...string) error { return network.Impair(impairment, names...) }
}

func newImpairmentAccident(impairment string) accident {
	return accident{name: impairment, begin: newImpairment(impairment), end: newImpairment("")}
}

// corruptManifestAndRestart makes the server read the damaged files instead of its caches.
func corruptManifestAndRestart(network *testnet.Network, names ...string) error {
	return errors.Join(network.CorruptManifest(names...), network.Kill(names...), network.Start(names...))
}

// hashStoredFiles returns the SHA-256 of each object and outboard tree of server, by path.
func hashStoredFiles(server testnet.Server) (map[string]string, error) {
	digests := make(map[string]string)
	for _, name := range []string{"objects", "trees"} {
		tree, err := dataset.HashTree(filepath.Join(server.DataDirectory, name))
		if err != nil {
			return nil, err
		}
		for path, digest := range tree {
			digests[name+"/"+path] = digest
		}
	}
	return digests, nil
}

// waitForStoredFiles waits until server has every one of expected again, byte for byte.
func (m *testMesh) waitForStoredFiles(server testnet.Server, expected map[string]string) error {
	return testnet.WaitUntil(m.newContext(), func() error {
		actual, err := hashStoredFiles(server)
		for path, digest := range expected {
			if err == nil && actual[path] != digest {
				err = fmt.Errorf("%s has sha256=%q, expected %s", path, actual[path], digest)
			}
		}
		return err
	})
}

func TestAServerRecoversFromEveryAccidentByItself(t *testing.T) {
	t.Parallel()
	// Each accident hits a voter. Three at a time leave the quorum of 7 among 10.
	for name, accidents := range map[string][]accident{
		"bit rot": {
			{name: "corrupt objects", begin: (*testnet.Network).CorruptObjects},
			{name: "corrupt trees", begin: (*testnet.Network).CorruptTrees},
			{name: "corrupt manifest", begin: corruptManifestAndRestart},
		},
		"lost data": {
			{name: "deleted objects", begin: (*testnet.Network).DeleteObjects},
			{name: "empty disk", begin: (*testnet.Network).Wipe},
			{name: "restored disk", begin: (*testnet.Network).Restore},
		},
		"unusable disk": {
			{name: "full disk", begin: (*testnet.Network).FillDisk, end: (*testnet.Network).FreeDisk},
			{name: "unmounted disk", begin: (*testnet.Network).Unmount, end: (*testnet.Network).Mount, isDisabling: true},
			newImpairmentAccident("slow-disk"),
		},
		"link and clock": {newImpairmentAccident("slow-link"), newImpairmentAccident("clock-ahead"), newImpairmentAccident("clock-behind")},
	} {
		t.Run(name, func(t *testing.T) { runAccidents(startMesh(t, testnet.Topology{OperatorCount: 10}), accidents) })
	}
}

func runAccidents(mesh *testMesh, accidents []accident) {
	mesh.publish("before-backup", 30, dataset.MixedSizes)
	victims := mesh.State().Servers[len(mesh.State().Servers)-len(accidents):]
	mesh.require(mesh.Backup(testnet.Names(victims)...))
	mesh.publishAndWait("after-backup", 30, dataset.MixedSizes)
	storedFiles := make([]map[string]string, len(victims))
	for index, victim := range victims {
		var err error
		storedFiles[index], err = hashStoredFiles(victim)
		mesh.require(errors.Join(err, accidents[index].begin(mesh.Network, victim.Name)))
	}
	files := mesh.publish("during", 30, dataset.MixedSizes)
	mesh.require(testnet.Sleep(mesh.t.Context(), 2*mesh.policy.PassLifetime))
	mesh.requireSavedFiles()
	for index, accident := range accidents {
		if accident.isDisabling {
			mesh.require(testnet.WaitForState(mesh.newContext(), mesh.selectServers(0), victims[index:index+1], testnet.StateUnverified))
		}
		if strings.HasPrefix(accident.name, "clock") { // Mesh time keeps the server working meanwhile.
			mesh.require(testnet.WaitForState(mesh.newContext(), mesh.selectServers(0), victims[index:index+1], testnet.StateVerified))
		}
		if accident.end != nil {
			mesh.require(accident.end(mesh.Network, victims[index].Name))
		}
	}
	for index, accident := range accidents {
		if err := mesh.waitForStoredFiles(victims[index], storedFiles[index]); err != nil {
			mesh.t.Errorf("%s after %s: %v", victims[index].Name, accident.name, err)
		}
	}
	mesh.requireNoDamage()
	mesh.waitForHolders(files, mesh.policy.HolderCount)
}

func TestAServerRecoversFromALongPause(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 7})
	mesh.publishAndWait("before", 30, dataset.MixedSizes)
	stopPublishing := mesh.keepPublishing("around")
	pauseDuration := 10 * time.Minute / time.Duration(max(1, mesh.State().Topology.Acceleration))
	paused, resumeTime := mesh.selectServers(5, 6), time.Now().Add(pauseDuration)
	mesh.require(mesh.Pause(testnet.Names(paused)...))
	mesh.publish("during", 30, dataset.MixedSizes)
	mesh.waitForState(paused, testnet.StateUnverified)
	stopPublishing()
	mesh.require(testnet.Sleep(t.Context(), time.Until(resumeTime)))
	mesh.require(mesh.Resume(testnet.Names(paused)...))
	mesh.requireNoDamage()
	mesh.waitForHolders(mesh.files, mesh.policy.HolderCount)
}

// SIGKILL keeps unsynced writes. The crash tests of each store and the simulator discard them.
func TestAPublishResumesAfterTheWholeMeshIsKilled(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 7})
	mesh.publish("before", 10, dataset.MixedSizes)
	allNames, observed := testnet.Names(mesh.State().Servers), mesh.selectServers(0)[0]
	const fileCount = 300
	// Three paused voters keep the publish from being certified before the kill.
	mesh.require(mesh.Pause(allNames[4:]...))
	publishCtx, cancelPublish := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() {
		_, err := mesh.tryPublish(publishCtx, "interrupted", fileCount, dataset.MixedSizes)
		result <- err
	}()
	err := testnet.WaitUntil(mesh.newContext(), func() error {
		objects, err := observed.ListObjects()
		if err == nil && len(objects) <= len(mesh.files) {
			err = errors.New("no upload has arrived")
		}
		return err
	})
	err = errors.Join(err, mesh.Kill(allNames...))
	cancelPublish()
	if <-result == nil {
		t.Error("the publish succeeded without a quorum")
	}
	mesh.require(errors.Join(err, mesh.Start(allNames...), mesh.WaitUntilWritable(mesh.newContext())))
	mesh.requireSavedFiles()
	mesh.publishAndWait("interrupted", fileCount, dataset.MixedSizes)
	mesh.requireNoDamage()
}

func TestASecondProcessWithAVotersKeyExcludesNobody(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 7, ServerCount: 8})
	mesh.publishAndWait("before", 20, dataset.MixedSizes)
	original, spare := mesh.selectServers(2)[0], mesh.selectServers(1)[0]
	startSpareWithKeyOf := func(name string) {
		mesh.require(errors.Join(os.WriteFile(spare.KeyFile, mesh.State().Topology.DeriveKey(name).EncodePEM(), 0o600), mesh.Wipe(spare.Name)))
	}
	stopPublishing := mesh.keepPublishing("during")
	startSpareWithKeyOf(original.Name)
	mesh.require(testnet.WaitUntil(mesh.newContext(), func() error {
		_, err := testnet.Fetch(t.Context(), original.AdminURL+"/readyz")
		if err == nil || !strings.Contains(err.Error(), "newer process") {
			return errors.Join(fmt.Errorf("%s has not noticed the newer process", original.Name), err)
		}
		return nil
	}))
	startSpareWithKeyOf(spare.Name)
	mesh.require(errors.Join(mesh.Kill(original.Name), mesh.Start(original.Name)))
	stopPublishing()
	mesh.requireNoDamage()
}
