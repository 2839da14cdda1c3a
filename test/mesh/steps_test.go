package mesh

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

// tryPublish generates files under prefix and publishes them. It does not record them in m.files.
func (m *testMesh) tryPublish(ctx context.Context, prefix string, fileCount int, drawSize dataset.SizeDistribution) ([]dataset.File, error) {
	files, sourceDirectory := dataset.Plan(1, prefix, fileCount, drawSize), filepath.Join(m.Directory(), "source")
	if err := dataset.Write(sourceDirectory, files); err != nil {
		return nil, err
	}
	_, err := m.Publish(ctx, filepath.Join(sourceDirectory, prefix), prefix)
	return files, err
}

func (m *testMesh) publish(prefix string, fileCount int, drawSize dataset.SizeDistribution) []dataset.File {
	m.t.Helper()
	files, err := m.tryPublish(m.newContext(), prefix, fileCount, drawSize)
	m.require(err)
	m.files = append(m.files, files...)
	return files
}

// publishAndWait publishes files, and waits until every server is verified and they have all their holders.
func (m *testMesh) publishAndWait(prefix string, fileCount int, drawSize dataset.SizeDistribution) []dataset.File {
	m.t.Helper()
	files := m.publish(prefix, fileCount, drawSize)
	m.waitForState(m.selectResponsive(), testnet.StateVerified)
	m.waitForHolders(files, m.policy.HolderTarget(m.State().Topology.OperatorCount))
	return files
}

// selectObservers returns at most 16 responsive servers, spread over the mesh.
func (m *testMesh) selectObservers() (observers []testnet.Server) {
	servers := m.selectResponsive()
	for index := 0; index < len(servers); index += (len(servers) + 15) / 16 {
		observers = append(observers, servers[index])
	}
	return observers
}

func (m *testMesh) waitForState(subjects []testnet.Server, expectedState string) {
	m.t.Helper()
	m.require(testnet.WaitForState(m.newContext(), m.selectObservers(), subjects, expectedState))
}

func (m *testMesh) waitForHolders(files []dataset.File, operatorCount int) {
	m.t.Helper()
	m.require(testnet.WaitForHolders(m.newContext(), m.selectResponsive()[:1], collectIDs(files), operatorCount))
}

func collectIDs(files []dataset.File) []signing.Hash {
	ids := make([]signing.Hash, len(files))
	for index, file := range files {
		ids[index] = file.ID
	}
	return ids
}

// requireSavedFiles downloads the whole archive, and compares every saved file with its source.
func (m *testMesh) requireSavedFiles() {
	m.t.Helper()
	outputDirectory := m.t.TempDir()
	m.run("get", "-r", "/", "-o", outputDirectory)
	for _, file := range m.files {
		actual, err := os.ReadFile(filepath.Join(outputDirectory, file.Path))
		m.require(err)
		m.require(checkContent(file, actual))
	}
}

func checkContent(file dataset.File, actual []byte) error {
	if digest := fmt.Sprintf("%x", sha256.Sum256(actual)); digest != file.ComputeSHA256(0, file.Size) {
		return fmt.Errorf("%s: the %d bytes that were read differ from the %d that were saved", file.Path, len(actual), file.Size)
	}
	return nil
}

// requireOneRootPerEpoch waits until every responsive server has the newest epoch, and compares
// their roots for every epoch that they report.
func (m *testMesh) requireOneRootPerEpoch() {
	m.t.Helper()
	ctx, servers := m.newContext(), m.selectResponsive()
	var newestEpoch uint64
	for range 2 { // The first pass finds the newest epoch, and the second waits for it.
		m.require(testnet.WaitForEach(ctx, servers, func(server testnet.Server) error {
			latest, err := server.FetchLatestEpoch(ctx)
			if err == nil && latest.Epoch < newestEpoch {
				err = fmt.Errorf("epoch=%d, expected at least %d", latest.Epoch, newestEpoch)
			}
			newestEpoch = max(newestEpoch, latest.Epoch)
			return err
		}))
	}
	comparisonCount := 0
	for epoch := uint64(1); epoch <= newestEpoch; epoch++ {
		var expected testnet.EpochReport
		isSkipped := false
		for _, server := range servers {
			actual, err := server.FetchEpoch(ctx, epoch)
			switch {
			case err != nil && strings.Contains(err.Error(), "a recovery has skipped"):
				isSkipped = true
			case err != nil: // A server that caught up by a diff lacks the epochs that it skipped.
			case actual.SignerCount < membership.QuorumSize(actual.VoterCount) && !membership.StartsGeneration(epoch):
				m.t.Fatalf("%s reports %+v, which has no quorum", server.Name, actual)
			case expected.Epoch == 0:
				expected = actual
			case actual.ManifestRoot != expected.ManifestRoot:
				m.t.Fatalf("%s reports %+v, and another server %+v", server.Name, actual, expected)
			default:
				comparisonCount++
			}
		}
		if isSkipped {
			epoch = (membership.GetGeneration(epoch)+1)*membership.EpochsPerGeneration - 1
		}
	}
	if comparisonCount < len(servers)-1 {
		m.t.Fatalf("only %d roots of %d epochs on %d servers could be compared", comparisonCount, newestEpoch, len(servers))
	}
}

// keepPublishing saves one small file after another until stop is called, which records them in
// m.files. A failed save is allowed, and is not recorded.
func (m *testMesh) keepPublishing(prefix string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan []dataset.File, 1)
	go func() {
		var saved []dataset.File
		for index := 0; testnet.Sleep(ctx, m.policy.AuditInterval/10) == nil; index++ {
			if files, err := m.tryPublish(ctx, fmt.Sprintf("%s/%d", prefix, index), 1, dataset.FixedSize(3000)); err == nil {
				saved = append(saved, files...)
			}
		}
		result <- saved
	}()
	stop = sync.OnceFunc(func() {
		cancel()
		m.files = append(m.files, <-result...)
	})
	m.t.Cleanup(stop)
	return stop
}
