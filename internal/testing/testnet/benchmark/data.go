package benchmark

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

const largeFileBytes = 1 << 20

// datasetSpec selects a data set. fileBytes is 0 for mixed sizes.
type datasetSpec struct {
	name      string
	fileCount int
	fileBytes int64
}

func specifyMixed(o Options) datasetSpec { return datasetSpec{"mixed", o.FileCount, o.FileBytes} }
func specifyCold(o Options) datasetSpec  { return datasetSpec{"cold", o.FileCount, o.FileBytes} }
func specifyLarge(o Options) datasetSpec {
	return datasetSpec{"large", o.LargeFileCount, largeFileBytes}
}
func specifyHuge(o Options) datasetSpec { return datasetSpec{"huge", 1, o.HugeFileBytes} }

// publishDatasets publishes the data sets of cases, and the mixed one if there is no case. It then
// waits until every honest server is verified and a sample of the files has its audited holders.
func (r *runner) publishDatasets(ctx context.Context, cases []readCase) ([]DatasetResult, error) {
	specs := []datasetSpec{specifyMixed(r.Options)}
	if len(cases) > 0 {
		specs = nil
	}
	for _, readCase := range cases {
		specs = append(specs, readCase.specifyDataset(r.Options))
	}
	r.datasets = make(map[string][]dataset.File)
	var results []DatasetResult
	var sampleIDs []signing.Hash
	for _, spec := range specs {
		if r.datasets[spec.name] != nil {
			continue
		}
		files, publishDuration, err := r.publishDataset(ctx, spec)
		if err != nil {
			return nil, fmt.Errorf("data set %s: %w", spec.name, err)
		}
		result := DatasetResult{Name: spec.name, FileCount: len(files), PublishSeconds: publishDuration.Seconds()}
		for index, file := range files {
			result.ByteCount += file.Size
			if (len(files)-1-index)%max(1, len(files)/100) == 0 {
				sampleIDs = append(sampleIDs, file.ID)
			}
		}
		r.logProgress("%s", result)
		r.datasets[spec.name], results = files, append(results, result)
	}
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	servers, topology := r.selectResponsiveServers(), r.network.State().Topology
	if len(servers) == 0 {
		return nil, errors.New("no honest server is running")
	}
	if err := testnet.WaitForState(ctx, servers[:1], servers, testnet.StateVerified); err != nil {
		return nil, fmt.Errorf("wait until the servers are verified: %w", err)
	}
	holderCount := topology.Policy().HolderTarget(topology.OperatorCount)
	if len(servers) < len(r.network.State().Servers) {
		holderCount = topology.Policy().ReceiptQuorum(topology.OperatorCount) // An earlier run left cheats.
	}
	if err := testnet.WaitForHolders(ctx, servers[:1], sampleIDs, holderCount); err != nil {
		return nil, fmt.Errorf("wait until the files are audited: %w", err)
	}
	r.logProgress("%d servers are verified, and sampled files have at least %d audited holders", len(servers), holderCount)
	return results, nil
}

// publishDataset returns a duration of 0 for a data set that an earlier run published.
func (r *runner) publishDataset(ctx context.Context, spec datasetSpec) ([]dataset.File, time.Duration, error) {
	prefix := fmt.Sprintf("%s-%d-%d-%d", spec.name, r.Seed, spec.fileCount, spec.fileBytes)
	indexPath := filepath.Join(r.directory, prefix+".json")
	var files []dataset.File
	if data, err := os.ReadFile(indexPath); err == nil {
		err = json.Unmarshal(data, &files)
		return files, 0, err
	}
	drawSize := dataset.MixedSizes
	if spec.fileBytes > 0 {
		drawSize = dataset.FixedSize(spec.fileBytes)
	}
	files = dataset.Plan(r.Seed, prefix, spec.fileCount, drawSize)
	if err := dataset.Write(r.directory, files); err != nil {
		return nil, 0, err
	}
	source, startTime := filepath.Join(r.directory, prefix), time.Now()
	if _, err := r.network.Publish(ctx, source, prefix); err != nil {
		return nil, 0, err
	}
	duration := time.Since(startTime)
	return files, duration, errors.Join(os.RemoveAll(source), os.WriteFile(indexPath, textfile.EncodeJSON(files), 0o600))
}
