package benchmark

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/load"
)

const furtherFaultFraction = 0.1

// measureReads runs one case, and returns its result and its background saves.
func (r *runner) measureReads(ctx context.Context, readCase readCase) (result ReadResult, saves []load.Record, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result.Case = readCase.name
	files := r.datasets[readCase.specifyDataset(r.Options).name]
	// The prefix is new for each case and run, so that every save adds a file.
	savePrefix := fmt.Sprintf("saved/%d", time.Now().UnixNano())
	hotFiles := dataset.Plan(r.Seed, savePrefix+"/hot", 1, dataset.FixedSize(hotFileBytes))
	if err := dataset.Write(r.directory, hotFiles); err != nil {
		return result, nil, err
	}
	saver, err := r.newSaver(ctx, savePrefix)
	if err != nil {
		return result, nil, err
	}
	defer func() { err = errors.Join(err, saver.client.Close()) }()
	reads := planReads(r.Options, readCase.pattern, files, &hotFiles[0])
	if len(reads) == 0 || reads[len(reads)-1].startOffset <= r.WarmupDuration {
		return result, nil, fmt.Errorf("rate=%d and duration=%v give no measured read", r.Rate, r.Duration)
	}
	if readCase.pattern == oncePattern {
		result.DiskFilesPerSecond, err = r.measureDiskAndEvict(files)
		if err != nil {
			return result, nil, err
		}
	}
	r.logProgress("case %s: starting %d reads", readCase.name, len(reads))
	generators, err := r.startGenerators(ctx, readCase.name, reads)
	if err != nil {
		return result, nil, err
	}
	measureStart, measureEnd := generators.startTime.Add(r.WarmupDuration), generators.startTime.Add(reads[len(reads)-1].startOffset)

	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error {
		saves = saver.saveUntil(groupCtx, measureStart, measureEnd)
		return nil
	})
	if readCase.pattern == hotPattern {
		group.Go(func() error { return saver.saveHotFile(groupCtx, hotFiles[0], measureStart) })
	}
	if readCase.inject != nil {
		servers := r.faults.reserveServers(furtherFaultFraction)
		defer func() { err = errors.Join(err, readCase.revert(r.network, testnet.Names(servers)...)) }()
		group.Go(func() error {
			if err := testnet.Sleep(groupCtx, time.Until(measureStart.Add(r.Duration/6))); err != nil {
				return err
			}
			r.meter.observeServers(servers)
			return readCase.inject(r.network, testnet.Names(servers)...)
		})
	}
	var cost windowCost
	group.Go(func() (err error) {
		cost, err = r.measureCost(groupCtx, generators, measureStart, measureEnd)
		return err
	})
	err = group.Wait()
	if err != nil {
		cancel()
	}
	records, collectErr := generators.collectRecords(len(reads))
	err = cmp.Or(err, collectErr)
	if err != nil {
		return result, nil, err
	}
	result.WrongCount = markWrongAnswers(reads, records)
	result.UnreachableCount = countUnreachable(reads, records, r.selectResponsiveServers())
	result.summarize(reads, records, r.WarmupDuration, cost)
	if readCase.pattern == hotPattern {
		result.HotFile = summarizeHotFile(reads, records, &hotFiles[0], r.WarmupDuration+r.Duration/2)
	}
	result.Saves = load.Summarize(saves, saveTimeout.Microseconds())
	result.Memory, err = r.measureMemory()
	return result, saves, err
}

// windowCost holds the resources used between the first and the last measured read.
type windowCost struct {
	duration, serverCPUTime, clientCPUTime time.Duration
	diskReadBytes                          int64
}

func (r *runner) measureCost(ctx context.Context, generators *generators, startTime, endTime time.Time) (windowCost, error) {
	if err := testnet.Sleep(ctx, time.Until(startTime)); err != nil {
		return windowCost{}, err
	}
	var clientMeter usageMeter
	clientsBefore, serversBefore := generators.sampleCPUTime(&clientMeter), r.sampleServerCounters()
	if err := testnet.Sleep(ctx, time.Until(endTime)); err != nil {
		return windowCost{}, err
	}
	clientsAfter, serversAfter := generators.sampleCPUTime(&clientMeter), r.sampleServerCounters()
	return windowCost{
		duration:      endTime.Sub(startTime),
		serverCPUTime: serversAfter.CPUTime - serversBefore.CPUTime,
		clientCPUTime: clientsAfter - clientsBefore,
		diskReadBytes: serversAfter.DiskReadBytes - serversBefore.DiskReadBytes,
	}, nil
}
