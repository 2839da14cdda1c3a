package widearea

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/load"
)

const (
	// releaseDelay lets the answer of a barrier reach every machine.
	releaseDelay   = 2 * time.Second
	savedFileBytes = 16 << 10
	// prepareTimeout bounds the publishing of the crowd's file and of the recorder's files.
	prepareTimeout = 5 * time.Minute
	// settleSampleCount files must have all their audited holders before a run.
	settleSampleCount = 32
	maxErrorBytes     = 600
)

// intervalFileName holds the [interval] in which the reads of a run start.
const intervalFileName = "interval.gob"

type interval struct{ Start, End time.Time }

// run is one scenario on this machine.
type run struct {
	*Mesh
	Scenario
	state     testnet.State
	faults    faultPlan
	isCheat   []bool
	archive   *client.Archive
	traces    map[readerGroup][]request
	startTime time.Time
	// serverIndexes is the result of [run.indexServers].
	serverIndexes map[string]int
	// markedCounts becomes Result.MarkedCounts.
	markedCounts [kindSave]atomic.Int64
}

// Run performs this machine's part of scenario; every machine calls it. It writes the results to
// outputDirectory and returns them: those of all machines on the coordinator, and elsewhere this
// machine's own if the coordinator did not take them.
func (m *Mesh) Run(ctx context.Context, scenario Scenario, outputDirectory string) (results []Result, err error) {
	m.isAbsent = make([]bool, len(m.Machines))
	machineCount := len(m.Machines)
	for index, machine := range m.Machines {
		if scenario.IsReadersOnly && machine.Role != roleCoordinator && machine.Role != roleReader {
			if index == m.MachineIndex {
				return nil, nil
			}
			m.isAbsent[index] = true
			machineCount--
		}
	}
	r := &run{Mesh: m, Scenario: scenario, state: m.network.State()}
	result := Result{Scenario: scenario, Machine: m.Machines[m.MachineIndex], MachineCount: machineCount}
	err = errors.Join(os.MkdirAll(outputDirectory, 0o755), r.planLoad())
	if !r.IsPeer {
		endPhase := beginPhase(phaseSettle)
		result.addWarning(errors.Join(r.convertSybils(ctx), r.waitUntilSettled(ctx)))
		result.Phases = append(slices.Clone(m.Phases), endPhase())
	}
	if _, _, err := r.waitAtBarrier(ctx, fmt.Sprint("settled ", scenario), r.SettleTimeout+arrivalTimeout, nil, err); err != nil {
		return nil, err
	}
	if r.IsPeer {
		var stopPeer func() error
		stopPeer, err = r.startPeer(ctx)
		if err == nil {
			defer func() { err = errors.Join(err, stopPeer()) }()
		}
	} else {
		err = r.prepareArchive(ctx)
	}
	var record *recording
	if err == nil && r.IsRecorded && r.IsCoordinator() {
		record, err = r.startRecording(ctx, outputDirectory)
		defer record.cancel()
	}
	releaseTime, _, err := r.waitAtBarrier(ctx, fmt.Sprint("start ", scenario), prepareTimeout, nil, err)
	if err != nil {
		return nil, err
	}
	r.startTime = releaseTime.Add(releaseDelay + faultLeadTime)
	r.logProgress("reads of seed=%d start at %s", r.Seed, r.startTime.Format(time.TimeOnly))
	result.addWarning(writeGobFile(filepath.Join(outputDirectory, intervalFileName), interval{r.startTime, r.startTime.Add(r.Duration)}))
	r.measureLoad(ctx, &result, record)
	_, results, err = r.waitAtBarrier(ctx, fmt.Sprint("results ", r.startTime.Unix()), arrivalTimeout, &result, nil)
	if err != nil {
		results = []Result{result}
	}
	if len(results) > 0 {
		err = errors.Join(err, writeGobFile(filepath.Join(outputDirectory, "results.gob"), results))
	}
	return results, err
}

func (r *run) planLoad() error {
	r.serverIndexes, r.faults = r.indexServers(), r.drawFaults(r.state.Servers)
	if r.IsPeer {
		r.faults = convertToPeerFaults(r.faults)
	}
	r.isCheat = make([]bool, len(r.state.Servers))
	for _, fault := range r.faults {
		r.isCheat[fault.Server] = r.isCheat[fault.Server] || fault.Kind == faultCheat
	}
	groups := r.listReaderGroups(r.ReaderStride)
	if len(groups) == 0 {
		return nil
	}
	ranks, err := r.drawPopularity(r.Files)
	if err != nil {
		return err
	}
	r.traces = map[readerGroup][]request{}
	for _, group := range groups {
		r.traces[group] = r.drawTrace(ranks, r.state.Select(isHonest), group)
	}
	return nil
}

// waitUntilSettled waits until this machine's servers are verified and, on the coordinator, until files have all their holders.
func (r *run) waitUntilSettled(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.SettleTimeout)
	defer cancel()
	err := testnet.WaitForEach(ctx, r.state.Select(isLocalAndHonest), func(server testnet.Server) error {
		metrics, err := fetchMetrics(ctx, server)
		if err == nil && !isInState(metrics, testnet.StateVerified) && !isInState(metrics, testnet.StateExcluded) {
			err = errors.New("it is not verified")
		}
		return err
	})
	if err == nil && r.IsCoordinator() {
		err = r.waitForSampleHolders(ctx)
	}
	if err != nil {
		return fmt.Errorf("the mesh had not settled: %w", err)
	}
	return nil
}

func (r *run) waitForSampleHolders(ctx context.Context) error {
	count := min(settleSampleCount, r.Files.FileCount)
	objects, err := Files{Seed: r.Files.Seed, FileCount: count, EntryCount: count}.describeObjects("")
	if err != nil {
		return err
	}
	var ids []client.Hash
	for _, object := range objects {
		ids = append(ids, object.ID)
	}
	near := r.state.Select(func(server testnet.Server) bool { return server.RegionIndex() == 0 })
	topology := r.state.Topology
	// The Sybils' operator may hold one copy, and be unverified.
	return testnet.WaitForHolders(ctx, near[:1], ids, min(topology.OperatorCount, topology.Policy().HolderCount-min(1, topology.SybilServerCount)))
}

// prepareArchive fetches a current archive file, as a user would, and publishes the crowd's file.
func (r *run) prepareArchive(ctx context.Context) (err error) {
	if len(r.traces) == 0 && !r.IsCoordinator() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, prepareTimeout)
	defer cancel()
	archiveClient, err := client.Open(r.state.ArchiveFile, client.Options{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, archiveClient.Close()) }()
	data, err := archiveClient.FetchArchiveFile(ctx)
	if err != nil {
		return fmt.Errorf("fetch the archive file: %w", err)
	}
	path := filepath.Join(r.network.Directory(), "reader-archive.json")
	if err := os.WriteFile(path, data, 0o644); err != nil {
		return err
	}
	r.archive, err = client.LoadArchive(path)
	if err == nil && r.IsCoordinator() && r.Event == eventCrowd {
		err = load.SaveFile(ctx, r.newPublisher(archiveClient), r.describeCrowdFile())
	}
	return err
}

func (m *Mesh) newPublisher(archiveClient *client.Client) *client.Publisher {
	return archiveClient.NewPublisher(m.network.State().Topology.DeriveKey("publisher"))
}

// measureLoad runs the reads, the saves and the faults, which last until every machine's reads have ended.
func (r *run) measureLoad(ctx context.Context, result *Result, record *recording) {
	faultContext, endFaults := context.WithCancel(ctx)
	var faults, monitor errgroup.Group
	if !r.IsPeer {
		faults.Go(func() error { return r.injectFaults(faultContext) })
	}
	var firstCounters machineCounters
	monitor.Go(func() (err error) {
		firstCounters, err = r.monitorLoad(ctx, result)
		return err
	})
	samples, replayErr := r.replayAll(ctx)
	monitorErr := monitor.Wait()
	if record != nil {
		result.Verdict, result.IsViolated = r.checkRecording(record)
	}
	_, _, barrierErr := r.waitAtBarrier(ctx, fmt.Sprint("end ", r.startTime.Unix()), computeTimeout(r.CrowdFileBytes)+readTimeout, nil, nil)
	countErr := r.countTotalBytes(ctx, result, firstCounters)
	endFaults()
	err := errors.Join(replayErr, monitorErr, barrierErr, countErr, faults.Wait())
	result.addWarning(err)
	result.HasEquipmentFailed = err != nil
	result.StartTime, result.Samples = r.startTime, samples
	for kind := range kindSave {
		result.MarkedCounts[kind] = r.markedCounts[kind].Load()
	}
	if r.IsCoordinator() {
		result.Members, result.Faults = r.state.Servers, r.faults
	}
}
