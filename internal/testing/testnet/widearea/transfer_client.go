package widearea

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

const (
	// unchangedSuffix marks the second run of a command, which has nothing to transfer.
	unchangedSuffix = " again"
	// interruptedSuffix marks a command that the end of the load has interrupted.
	interruptedSuffix = " interrupted"
	// timeoutExitCode is that of timeout(1).
	timeoutExitCode = 124
	maxOutputBytes  = 1000
)

// transferClient is a user who starts with only the archive file.
type transferClient struct {
	run     *transferRun
	machine transferMachine
	dataSet dataset.Specification
	// directory is the home directory, and holds the data set.
	directory string
}

func (t *transferRun) runNewClient(ctx context.Context, index int, caseName string, dataSet dataset.Specification) (err error) {
	c := &transferClient{run: t, dataSet: dataSet, machine: findTransferMachine(t.meshDirectory, formatClientName(t.Region, t.LinkMbit, index))}
	if c.directory, err = os.MkdirTemp(cmp.Or(t.ClientDirectory, t.workDirectory), "client-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(c.directory)) }()
	if err := cloneFile(t.mesh.network.State().ArchiveFile, filepath.Join(c.directory, "archive.json"), true); err != nil {
		return err
	}
	name, mirror := dataSet.Name(), t.findMirror().Address.String()
	output := filepath.Join(c.directory, name)
	switch caseName {
	case caseControl:
		return c.measureControl(ctx)
	case casePublish:
		return c.measurePublish(ctx)
	case caseGet:
		return c.measureDownload(ctx, caseName, t.Program, "get", "--quiet", "-r", name, "-o", output)
	case caseRsync:
		return c.measureDownload(ctx, caseName, "rsync", "-a", "rsync://"+mirror+"/files/"+name+"/", output)
	case caseRclone:
		return c.measureDownload(ctx, caseName, "rclone", "copy", "--quiet", "--transfers=256", "--checkers=256", "--multi-thread-streams=8",
			"--http-url=http://"+mirror, ":http:"+name+"/", output)
	default:
		return c.measureDownload(ctx, caseName, t.Command...)
	}
}

func (c *transferClient) measureControl(ctx context.Context) error {
	url := fmt.Sprintf("http://%s/%s", c.run.findControlSource().Address, controlFileName)
	arguments := append([]string{"curl", "--fail", "--no-progress-meter", "--noproxy", "*", "--parallel", "--parallel-immediate"},
		slices.Repeat([]string{"-o", os.DevNull, url}, controlStreamCount)...)
	sample, err := c.measureCommand(ctx, caseControl, computeLinkBytes(c.run.LinkMbit, controlDuration), arguments)
	return c.recordSample(sample, err)
}

// measureDownload runs arguments into an empty directory, and again unless a load is running. It compares every byte after each.
// After an interruption, only the files with their final names count.
func (c *transferClient) measureDownload(ctx context.Context, caseName string, arguments ...string) error {
	files := c.dataSet.Plan(c.run.mesh.Files.Seed, c.dataSet.Name())
	for _, label := range c.listLabels(caseName) {
		sample, err := c.measureCommand(ctx, label, dataset.SumSizes(files), arguments)
		if strings.HasSuffix(sample.label, interruptedSuffix) {
			files = slices.DeleteFunc(files, func(file dataset.File) bool {
				_, err := os.Lstat(filepath.Join(c.directory, file.Path))
				return errors.Is(err, fs.ErrNotExist)
			})
			sample.byteCount = dataset.SumSizes(files)
		}
		if err == nil {
			err = dataset.Compare(c.directory, files)
		}
		if err := c.recordSample(sample, err); err != nil {
			return err
		}
	}
	return nil
}

// measurePublish publishes new bytes under a new path, and again unless a load is running.
func (c *transferClient) measurePublish(ctx context.Context) error {
	seed := rand.Uint64()
	name := fmt.Sprintf("%s-%016x", c.dataSet.Name(), seed)
	files := c.dataSet.Plan(seed, name)
	if err := dataset.Write(c.directory, files); err != nil {
		return err
	}
	arguments := []string{c.run.Program, "publish", filepath.Join(c.directory, name), "--as", name, "--key", c.run.mesh.network.State().PublisherKey}
	for _, label := range c.listLabels(casePublish) {
		sample, err := c.measureCommand(ctx, label, dataset.SumSizes(files), arguments)
		if err == nil && label == casePublish && c.run.LoadDirectory == "" {
			err = c.run.waitUntilReplicated(ctx, files)
			sample.replicationTime = time.Since(sample.startTime)
			if errors.Is(err, context.DeadlineExceeded) {
				c.run.mesh.logProgress("copies are missing: %v", err)
				sample.replicationTime, err = infiniteLatency, nil
			}
		}
		if err := c.recordSample(sample, err); err != nil {
			return err
		}
	}
	return nil
}

func (c *transferClient) listLabels(caseName string) []string {
	if c.run.LoadDirectory != "" || caseName == caseRclone {
		return []string{caseName}
	}
	return []string{caseName, caseName + unchangedSuffix}
}

func (c *transferClient) recordSample(sample transferSample, err error) error {
	if err == nil {
		c.run.report.addSample(sample)
		c.run.mesh.logProgress("%s %s on %s: %.2f s", sample.label, sample.dataSet, c.machine.name, sample.wallTime.Seconds())
	}
	return err
}

// measureCommand runs arguments on the client's machine, and not before the load has started.
func (c *transferClient) measureCommand(ctx context.Context, label string, byteCount int64, arguments []string) (transferSample, error) {
	sample := transferSample{label: label, dataSet: c.dataSet, byteCount: byteCount}
	load, err := c.run.requestLoad()
	if err := cmp.Or(err, testnet.Sleep(ctx, time.Until(load.Start))); err != nil {
		return sample, err
	}
	if c.run.RepeatCount == 0 {
		timeout := max(time.Until(load.End), time.Second)
		arguments = append([]string{"timeout", "--foreground", fmt.Sprint(timeout.Seconds())}, arguments...)
	}
	// The kernel's peak memory for a direct child would include that of this process.
	memoryPath := filepath.Join(c.directory, "peak-memory")
	command := c.machine.newCommand(ctx, "/usr/bin/time", append([]string{"--quiet", "--format=%M", "--output", memoryPath}, arguments...)...)
	command.WaitDelay = time.Second
	command.Env = append(os.Environ(), "HOME="+c.directory, "XDG_CACHE_HOME=", "XDG_STATE_HOME=", "XDG_CONFIG_HOME=",
		"MIRRORMESH_ARCHIVE="+filepath.Join(c.directory, "archive.json"), "MIRRORMESH_CACHE="+filepath.Join(c.directory, "cache"),
		"DATA_SET="+c.dataSet.Name(), "OUTPUT="+filepath.Join(c.directory, c.dataSet.Name()))
	servers, serversErr := c.run.listServers()
	firstCPUTimes := readCPUTimes(servers)
	var output []byte
	var trafficErr error
	sample.traffic, trafficErr = c.machine.measureTraffic(func() {
		sample.startTime = time.Now()
		output, err = command.CombinedOutput()
		sample.wallTime = time.Since(sample.startTime)
	})
	if c.run.RepeatCount == 0 && command.ProcessState.ExitCode() == timeoutExitCode {
		sample.label, sample.byteCount, err = label+interruptedSuffix, int64(sample.traffic.byteCount), nil
	}
	if err := cmp.Or(trafficErr, err); err != nil {
		return sample, fmt.Errorf("%q: %w: %s", arguments, err, output[max(0, len(output)-maxOutputBytes):])
	}
	for processID, cpuTime := range readCPUTimes(servers) {
		sample.serverCPUTime += cpuTime - firstCPUTimes[processID]
	}
	sample.cpuTime = command.ProcessState.UserTime() + command.ProcessState.SystemTime()
	memoryText, err := os.ReadFile(memoryPath)
	if err == nil {
		_, err = fmt.Sscan(string(memoryText), &sample.peakMemoryKiB)
	}
	return sample, errors.Join(serversErr, err)
}

// readCPUTimes returns the CPU time of each of servers that is running, by process ID.
func readCPUTimes(servers []testnet.Server) map[int]time.Duration {
	cpuTimes := map[int]time.Duration{}
	for _, server := range servers {
		if usage, err := testnet.ReadUsage(server.PID); err == nil {
			cpuTimes[server.PID] = usage.CPUTime
		}
	}
	return cpuTimes
}

// waitUntilReplicated waits until the policy's number of operators have each of files in a data directory.
func (t *transferRun) waitUntilReplicated(ctx context.Context, files []dataset.File) error {
	ctx, cancel := context.WithTimeout(ctx, t.ReplicationTimeout)
	defer cancel()
	servers, err := t.listServers()
	if err != nil {
		return err
	}
	topology := t.mesh.network.State().Topology
	expectedCount := min(topology.OperatorCount, topology.Policy().HolderCount)
	return runOnAllCores(func(worker, workerCount int) error {
		index := worker
		return testnet.WaitUntil(ctx, func() error {
			for ; index < len(files); index += workerCount {
				operators := map[string]bool{}
				for _, server := range servers {
					if server.HasObject(files[index].ID) {
						operators[server.Operator] = true
					}
				}
				if len(operators) < expectedCount {
					return fmt.Errorf("path=%s is stored by %d operators, expected %d", files[index].Path, len(operators), expectedCount)
				}
			}
			return nil
		})
	})
}
