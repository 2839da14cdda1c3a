package widearea

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

// The cases of [Mesh.MeasureTransfers].
const (
	caseControl = "control"
	caseGet     = "get"
	caseRsync   = "rsync"
	caseRclone  = "rclone"
	caseCommand = "command"
	casePublish = "publish"
)

// TransferCaseNames lists the values of [TransferOptions.Cases].
var TransferCaseNames = []string{caseControl, caseGet, caseRsync, caseRclone, caseCommand, casePublish}

const (
	maxRepeatCount = 100
	settleTimeout  = 5 * time.Minute
)

// TransferOptions configure [Mesh.MeasureTransfers].
type TransferOptions struct {
	Cases []string
	// DataSets is empty for those of the mesh. Only a publish can have others.
	DataSets []dataset.Specification
	// Region and LinkMbit select the machines of the clients, which all transfer at the same time.
	Region                string
	LinkMbit, ClientCount int
	// RepeatCount is 0 for transfers that repeat during the reads of LoadDirectory. Their end interrupts the last one.
	RepeatCount int
	// ReplicationTimeout bounds the wait for the last copy, after a publish has returned.
	ReplicationTimeout time.Duration
	// Program is the clients' mirrormesh. The default is the servers'.
	Program string
	// Command is that of [caseCommand]. It copies $DATA_SET of the archive to the directory $OUTPUT.
	Command []string
	// ClientDirectory receives the clients' files until the measurement ends. The default is the mesh's directory.
	ClientDirectory string
	// LoadDirectory, if set, is created once a client is ready. The caller then starts a [Mesh.Run] with that
	// output directory, and the transfers start with its reads.
	LoadDirectory string
}

// Validate checks that every parameter is in its range.
func (o TransferOptions) Validate() (err error) {
	for _, name := range o.Cases {
		if !slices.Contains(TransferCaseNames, name) {
			return fmt.Errorf("cases has %q, expected only %v", name, TransferCaseNames)
		}
	}
	switch {
	case o.RepeatCount == 0 && o.LoadDirectory == "":
		return errors.New("repeats=0 needs beside-load")
	case !slices.Contains(testnet.RegionNames[:], o.Region) || !slices.Contains(clientLinksMbit, o.LinkMbit):
		return fmt.Errorf("region=%q must be one of %v, and link-mbit=%d one of %v", o.Region, testnet.RegionNames, o.LinkMbit, clientLinksMbit)
	case o.ClientCount < 1 || o.ClientCount > maxClientCount || o.RepeatCount < 0 || o.RepeatCount > maxRepeatCount:
		return fmt.Errorf("clients=%d must be from 1 to %d, and repeats=%d from 0 to %d", o.ClientCount, maxClientCount, o.RepeatCount, maxRepeatCount)
	case slices.Contains(o.Cases, caseCommand) != (len(o.Command) > 0):
		return fmt.Errorf("cases=%v must include %q exactly if there is a command; it is %q", o.Cases, caseCommand, o.Command)
	case o.LoadDirectory != "" && len(o.Cases) != 1:
		return fmt.Errorf("beside-load needs one case, not cases=%v", o.Cases)
	}
	return Files{FileCount: 1, EntryCount: 1, DataSets: o.DataSets}.Validate()
}

// transferRun is one call of [Mesh.MeasureTransfers].
type transferRun struct {
	TransferOptions
	mesh *Mesh
	// meshDirectory has a subdirectory for each machine of the plan. workDirectory lasts for this run.
	meshDirectory, workDirectory string
	report                       *TransferReport
	// requestLoad returns the interval of the reads beside the transfers, or the zero value.
	requestLoad func() (interval, error)
}

// MeasureTransfers times real programs that transfer data sets. It runs on the coordinator of a mesh
// of [RunInNamespaces], whose meshDirectory holds each machine's directory under its address. The
// report has the transfers that ended before any error.
func (m *Mesh) MeasureTransfers(ctx context.Context, options TransferOptions) (_ *TransferReport, err error) {
	t := &transferRun{TransferOptions: options, mesh: m, meshDirectory: filepath.Dir(m.network.Directory()), report: &TransferReport{options: options}}
	t.requestLoad = sync.OnceValues(func() (_ interval, err error) {
		if t.LoadDirectory != "" {
			t.report.load, err = waitForLoad(ctx, t.LoadDirectory)
		}
		return t.report.load, err
	})
	if len(t.DataSets) == 0 {
		t.DataSets = m.Files.DataSets
	}
	if t.Program == "" {
		t.Program = filepath.Join(m.network.State().BinaryDirectory, testnet.ProductBinaryName)
	}
	if t.workDirectory, err = os.MkdirTemp(t.meshDirectory, "transfer-"); err != nil {
		return t.report, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(t.workDirectory)) }()
	for _, name := range t.Cases {
		if err := t.measureCase(ctx, name); err != nil {
			return t.report, fmt.Errorf("case %s: %w", name, err)
		}
	}
	return t.report, nil
}

func (t *transferRun) measureCase(ctx context.Context, name string) (err error) {
	stopSource, err := t.prepareSource(ctx, name)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, stopSource()) }()
	dataSets := t.DataSets
	if name == caseControl {
		dataSets = []dataset.Specification{""}
	}
	isLoadRunning := t.RepeatCount == 0
	for index := 0; len(dataSets) > 0 && (index < t.RepeatCount*len(dataSets) || isLoadRunning); index++ {
		clients, ctx := errgroup.WithContext(ctx)
		for clientIndex := range t.ClientCount {
			clients.Go(func() error { return t.runNewClient(ctx, clientIndex, name, dataSets[index%len(dataSets)]) })
		}
		if err := clients.Wait(); err != nil {
			return err
		}
		isLoadRunning = isLoadRunning && time.Now().Before(t.report.load.End)
	}
	return nil
}

// prepareSource returns when the servers of the case name are ready.
func (t *transferRun) prepareSource(ctx context.Context, name string) (stop func() error, err error) {
	switch name {
	case caseControl:
		return t.startControlSource(ctx)
	case caseRsync:
		return t.startRsyncMirror(ctx)
	case caseRclone:
		return t.startNginxMirror(ctx)
	}
	for _, dataSet := range t.DataSets {
		if name != casePublish && !slices.Contains(t.mesh.Files.DataSets, dataSet) {
			return nil, fmt.Errorf("the mesh lacks the data set %q; it has %q", dataSet, t.mesh.Files.DataSets)
		}
	}
	if t.LoadDirectory == "" { // A run waits by itself, and then starts faults.
		err = t.mesh.waitUntilVerified(ctx)
	}
	return func() error { return nil }, err
}

// waitUntilVerified waits until every honest server reports all of them as verified.
func (m *Mesh) waitUntilVerified(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	servers := m.network.State().Select(isHonest)
	var observers errgroup.Group
	for index := range servers {
		observers.Go(func() error { return testnet.WaitForState(ctx, servers[index:index+1], servers, testnet.StateVerified) })
	}
	return observers.Wait()
}

func waitForLoad(ctx context.Context, directory string) (load interval, err error) {
	if err := os.Mkdir(directory, 0o755); err != nil {
		return load, err
	}
	ctx, cancel := context.WithTimeout(ctx, settleTimeout+prepareTimeout)
	defer cancel()
	err = testnet.WaitUntil(ctx, func() error { return readGobFile(filepath.Join(directory, intervalFileName), &load) })
	return load, err
}

// listServers returns each server as its own machine records it, with its process and its data directory.
func (t *transferRun) listServers() (servers []testnet.Server, err error) {
	for _, server := range t.mesh.network.State().Select(isHonest) {
		network, err := testnet.Open(filepath.Join(t.meshDirectory, server.Listeners.Host))
		if err != nil {
			return nil, err
		}
		servers = append(servers, network.State().Select(isLocal)...)
	}
	return servers, nil
}
