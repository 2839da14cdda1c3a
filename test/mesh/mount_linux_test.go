package mesh

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/mount"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testprogram"
)

func startMeshForMount(t *testing.T, operatorCount int) *testMesh {
	t.Helper()
	if err := mount.CheckSupport(); err != nil {
		t.Skip(err)
	}
	return startMesh(t, testnet.Topology{OperatorCount: operatorCount})
}

// newClientCommand returns a program with a home directory of its own, which finds mirrormesh and the archive.
func (m *testMesh) newClientCommand(program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(m.newContext(), program, arguments...)
	command.Env = append(testprogram.BuildClientVariables(m.t), "PATH="+binaryDirectory+":"+os.Getenv("PATH"), "MIRRORMESH_ARCHIVE="+m.State().ArchiveFile)
	return command
}

func (m *testMesh) runClient(program string, arguments ...string) string {
	m.t.Helper()
	output, err := m.newClientCommand(program, arguments...).CombinedOutput()
	if err != nil {
		m.t.Fatalf("%s %q: %v\n%s", program, arguments, err, output)
	}
	return string(output)
}

// startMount returns once the process has mounted. The test unmounts at its end, whatever has become of the process.
func (m *testMesh) startMount(directory, mountPoint string, flags ...string) *exec.Cmd {
	m.t.Helper()
	command := m.newClientCommand(filepath.Join(binaryDirectory, "mirrormesh"), append([]string{"mount", directory, mountPoint, "--json"}, flags...)...)
	command.Stderr = m.t.Output()
	output, err := command.StdoutPipe()
	m.require(errors.Join(err, command.Start()))
	m.t.Cleanup(func() {
		_ = command.Process.Kill() // Each of these fails after a stop.
		_ = command.Wait()
		_ = exec.Command("fusermount3", "-u", "-z", mountPoint).Run()
	})
	var result struct{ Epoch uint64 }
	m.require(json.NewDecoder(output).Decode(&result))
	return command
}

func (m *testMesh) requireUnmounted(mountPoint string) {
	m.t.Helper()
	if entries, err := os.ReadDir(mountPoint); err != nil || len(entries) > 0 {
		m.t.Fatalf("mountPoint=%s has entries=%v err=%v, expected an empty directory", mountPoint, entries, err)
	}
}

// samtoolsScript indexes 30,000 alignments in the directory $1.
const samtoolsScript = `cd "$1"; awk 'BEGIN { OFS = "\t"; print "@SQ", "SN:chr1", "LN:4000000"
	for (i = 1; i <= 30000; i++) {
		bases = ""; for (j = 0; j < 60; j++) bases = bases substr("ACGT", 1 + int(rand() * 4), 1)
		print "read" i, 0, "chr1", 100 * i, 60, "60M", "*", 0, 0, bases, "*"
	} }' | samtools view -b -o reads.bam && samtools index reads.bam`

func TestScientificProgramsReadAMount(t *testing.T) {
	python := testprogram.FindInEnvironment(t, "python")
	testprogram.Require(t, "samtools", "tar")
	mesh := startMeshForMount(t, 2)
	source, mountPoint, copied := t.TempDir(), t.TempDir(), t.TempDir()
	mesh.runClient(python, "testdata/mount_clients.py", "write", source)
	mesh.runClient("sh", "-ec", samtoolsScript, "sh", source)
	mesh.run("publish", source, "--as", "study", "--key", mesh.State().PublisherKey)
	mesh.startMount("study", mountPoint)
	mesh.runClient(python, "testdata/mount_clients.py", "read", mountPoint)
	actual := mesh.runClient("samtools", "view", mountPoint+"/reads.bam", "chr1:2000000-2099900")
	if expected := mesh.runClient("samtools", "view", source+"/reads.bam", "chr1:2000000-2099900"); actual != expected || strings.Count(actual, "\n") != 1000 {
		t.Errorf("samtools printed %d bytes, expected the %d bytes of 1,000 alignments", len(actual), len(expected))
	}
	mesh.runClient("bash", "-eo", "pipefail", "-c", `tar -cSC "$1" . | tar -xC "$2" --no-same-permissions; chmod -R u+w "$2"; diff -r "$2" "$3"`, "bash", mountPoint, copied, source)

	for _, path := range []string{"study/values.zarr/values/c/0", "study/values.zarr/values/c/1/0"} {
		mesh.run("retire", "-r", path, "--key", mesh.State().PublisherKey, "--reason", "consent withdrawn", "--yes", "--allow-partial-zarr")
	}
	laterMountPoint := t.TempDir()
	mesh.startMount("study", laterMountPoint)
	mesh.runClient(python, "testdata/mount_clients.py", "read-retired", laterMountPoint)
	mesh.requireExitCode(4, "consent withdrawn", "mount", "study/values.zarr/values/c/0", t.TempDir())
}

func TestMountStopsAtASignalAndRestartsAfterACrash(t *testing.T) {
	mesh := startMeshForMount(t, 1)
	file, mountPoint := mesh.publish("surveys", 1, dataset.FixedSize(100))[0], t.TempDir()
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM, syscall.SIGINT} {
		process := mesh.startMount("/", mountPoint)
		open, err := os.Open(filepath.Join(mountPoint, file.Path))
		mesh.require(err)
		t.Cleanup(func() { _ = open.Close() })
		data, err := io.ReadAll(open)
		mesh.require(errors.Join(err, checkContent(file, data)))
		mesh.requireExitCode(2, "already mounted", "mount", mountPoint)
		mesh.require(process.Process.Signal(signal))
		if err := process.Wait(); signal != syscall.SIGKILL {
			mesh.require(err)
			mesh.requireUnmounted(mountPoint)
		}
	}
	process := mesh.startMount("/", mountPoint)
	mesh.runClient("fusermount3", "-u", mountPoint)
	mesh.require(process.Wait())

	mesh.requireExitCode(2, "empty directory", "mount", mountPoint+"/absent")
	mesh.requireExitCode(2, "is a file", "mount", file.Path, mountPoint)
	mesh.requireExitCode(2, "must not both", "mount", mountPoint, "--epoch", "1", "--tag", "v1")
	mesh.requireExitCode(3, "not found", "mount", "absent", mountPoint)
	mesh.requireExitCode(3, "v9", "mount", "surveys", mountPoint, "--tag", "v9")
	mesh.requireUnmounted(mountPoint)
}

func TestSlurmScriptOfTheManualReadsItsTag(t *testing.T) {
	mesh := startMeshForMount(t, 1)
	source, workDirectory, temporaryDirectory := filepath.Join(t.TempDir(), "7.csv"), t.TempDir(), t.TempDir()
	for _, text := range []string{"tagged", "later"} {
		mesh.require(os.WriteFile(source, []byte(text), 0o644))
		mesh.run("publish", source, "--as", "surveys/parts/7.csv", "--key", mesh.State().PublisherKey, "--replace")
		if text == "tagged" {
			mesh.run("tag", "surveys", "v2", "--key", mesh.State().PublisherKey)
		}
	}
	page, err := os.ReadFile("../../docs/manual/clusters.md")
	mesh.require(errors.Join(err, os.WriteFile(workDirectory+"/analyze", []byte("#!/bin/sh\nexec cat \"$1\"\n"), 0o755)))
	_, script, _ := strings.Cut(string(page), "#!/bin/bash\n#SBATCH")
	script, _, _ = strings.Cut(script, "```")
	job := mesh.newClientCommand("bash", "-c", "#"+script)
	job.Dir, job.Env = workDirectory, append(job.Env, "SLURM_ARRAY_TASK_ID=7", "TMPDIR="+temporaryDirectory)
	if output, err := job.CombinedOutput(); err != nil || !strings.HasSuffix(string(output), "\ntagged") {
		t.Errorf("the job printed %q with err=%v, expected the tagged file", output, err)
	}
	if mounts, err := os.ReadFile("/proc/self/mounts"); err != nil || bytes.Contains(mounts, []byte(temporaryDirectory)) {
		t.Errorf("the job has left its mount in %s (err=%v)", temporaryDirectory, err)
	}
}

// checkMountedRange reads a range of file past the kernel's cache. It returns an error for any outcome but its bytes or EIO.
func checkMountedRange(mountPoint string, file dataset.File, offset, length int64) (isRead bool, err error) {
	actual := make([]byte, length)
	open, err := os.Open(filepath.Join(mountPoint, file.Path))
	count := 0
	if err == nil {
		count, err = open.ReadAt(actual, offset)
		err = errors.Join(err, unix.Fadvise(int(open.Fd()), 0, 0, unix.FADV_DONTNEED), open.Close())
	}
	expected, _ := io.ReadAll(file.NewReader(offset, int64(count))) // The generator cannot fail.
	if !bytes.Equal(actual[:count], expected) || (err != nil && !errors.Is(err, syscall.EIO)) {
		return false, fmt.Errorf("path=%s offset=%d length=%d: count=%d err=%s, expected the published bytes or EIO", file.Path, offset, length, count, fmt.Sprint(err))
	}
	return err == nil, nil
}

func TestMountUnderLoadReturnsNoWrongByteDuringFaults(t *testing.T) {
	const readerCount, phaseDuration = 16, 1500 * time.Millisecond
	mesh := startMeshForMount(t, 7)
	files := append(mesh.publish("large", 4, dataset.FixedSize(8<<20)), mesh.publish("small", 300, dataset.MixedSizes)...)
	mesh.waitForHolders(files, mesh.policy.HolderTarget(7))
	mountPoint := t.TempDir()
	mesh.startMount("/", mountPoint, "--cache", "16MiB") // It holds a third of the files.
	ctx, stopReaders := context.WithCancel(mesh.newContext())
	readers, ctx := errgroup.WithContext(ctx)
	defer func() {
		stopReaders()
		if err := readers.Wait(); err != nil {
			t.Error(err)
		}
	}()
	var readCount, failureCount atomic.Int64
	for index := range readerCount {
		readers.Go(func() error {
			for random := rand.New(rand.NewPCG(uint64(index), 0)); ctx.Err() == nil; {
				file := files[random.IntN([]int{4, len(files)}[index%2])]
				offset := random.Int64N(file.Size) * random.Int64N(2)
				isRead, err := checkMountedRange(mountPoint, file, offset, min(file.Size-offset, 1+random.Int64N(2<<20)))
				if err != nil {
					return err
				}
				if readCount.Add(1); !isRead {
					failureCount.Add(1)
				}
			}
			return nil
		})
	}
	// Every file keeps an honest holder, except during the restart of all servers, which is shorter than --outage-timeout.
	for index, startFault := range []func() error{
		func() error { return mesh.SetByzantine("wrong-bytes-readers", mesh.selectNames(0, 1)...) },
		func() error { return mesh.SetByzantine("shifted-bytes-readers", mesh.selectNames(2)...) },
		func() error { return mesh.SetByzantine("truncated-bytes-readers", mesh.selectNames(3)...) },
		func() error {
			return errors.Join(mesh.Kill(mesh.selectNames(4)...), mesh.Pause(mesh.selectNames(5)...))
		},
		func() error { return mesh.Partition(mesh.selectNames(0, 6)...) },
		func() error {
			return errors.Join(mesh.Heal(), mesh.Kill(mesh.selectNames(0, 1, 2, 3, 5, 6)...), testnet.Sleep(ctx, phaseDuration), mesh.Start(mesh.selectNames(0, 1, 2, 3, 4, 5, 6)...))
		},
	} {
		mesh.require(startFault())
		minReadCount := readCount.Load() + 10*readerCount
		mesh.require(errors.Join(testnet.Sleep(ctx, phaseDuration), testnet.WaitUntil(ctx, func() error {
			if readCount.Load() < minReadCount {
				return fmt.Errorf("phase=%d: readCount=%d, expected %d", index, readCount.Load(), minReadCount)
			}
			return nil
		})))
		t.Logf("phase=%d readCount=%d failureCount=%d", index, readCount.Load(), failureCount.Load())
	}
	if failureCount.Load() > 0 {
		t.Errorf("%d of %d reads gave EIO, expected none", failureCount.Load(), readCount.Load())
	}
}

func TestCachedFileNeedsNoRequestToTheMount(t *testing.T) {
	mesh := startMeshForMount(t, 1)
	file, mountPoint := mesh.publish("surveys", 1, dataset.FixedSize(100))[0], t.TempDir()
	process := mesh.startMount("/", mountPoint).Process
	readFile := func() error {
		data, err := os.ReadFile(filepath.Join(mountPoint, file.Path))
		return errors.Join(err, checkContent(file, data))
	}
	mesh.require(errors.Join(readFile(), process.Signal(syscall.SIGSTOP)))
	mesh.require(unix.Waitid(unix.P_PID, process.Pid, new(unix.Siginfo), unix.WSTOPPED, nil))
	resumption := time.AfterFunc(10*time.Second, func() { _ = process.Signal(syscall.SIGCONT) })
	if mesh.require(readFile()); !resumption.Stop() {
		t.Error("the second read waited for the paused process, expected no request")
	}
}

func TestMountRestartsBehindASymbolicLinkAndKeepsAnIgnoredInterrupt(t *testing.T) {
	mesh := startMeshForMount(t, 1)
	file, mountPoint, link := mesh.publish("surveys", 1, dataset.FixedSize(100))[0], t.TempDir(), filepath.Join(t.TempDir(), "link")
	mesh.require(os.Symlink(mountPoint, link))
	crashed := mesh.startMount("/", mountPoint)
	mesh.require(crashed.Process.Kill())
	_ = crashed.Wait()
	t.Cleanup(func() { _ = exec.Command("fusermount3", "-uz", mountPoint).Run() })
	process := mesh.newClientCommand("sh", "-c", `trap '' INT; exec mirrormesh mount "$0"`, link)
	output, err := process.StdoutPipe()
	mesh.require(errors.Join(err, process.Start()))
	_, err = output.Read(make([]byte, 1024))
	mesh.require(errors.Join(err, process.Process.Signal(syscall.SIGINT)))
	time.Sleep(time.Second)
	data, err := os.ReadFile(filepath.Join(link, file.Path))
	mesh.require(errors.Join(err, checkContent(file, data), process.Process.Signal(syscall.SIGTERM), process.Wait()))
	mesh.requireUnmounted(mountPoint)
}
