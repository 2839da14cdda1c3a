//go:build linux

package widearea

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

var (
	largeEntryCount  = flag.Int("entries", 200_000, "the number of manifest entries in the benchmarks of a large mesh")
	largeServerCount = flag.Int("servers", 2000, "their number of servers, four for each operator")
	largeDirectory   = flag.String("directory", "", "keeps their generated ledger for later runs with the same counts")
	largeBinaries    = flag.String("bin", "../../../../bin", "the directory with both programs")
	largePhase       = flag.Duration("phase", time.Minute, "the duration of each of their measurements")
)

// largeMesh has real processes for a few servers, and [syntheticServers] for the others.
type largeMesh struct {
	*Mesh
	b         *testing.B
	directory string
	source    *ledgertest.Ledger
	// subjectIndex is the measured server, which does not vote.
	subjectIndex int
}

func newLargeMesh(b *testing.B) *largeMesh {
	m := &largeMesh{Mesh: &Mesh{Files: Files{Seed: 1, FileCount: 1, EntryCount: *largeEntryCount}}, b: b, directory: cmp.Or(*largeDirectory, b.TempDir())}
	runDirectory := filepath.Join(m.directory, fmt.Sprint("run-", os.Getpid()))
	b.Cleanup(func() { require.NoError(b, testnet.RemoveDirectory(runDirectory)) })
	var err error
	m.network, err = testnet.Create(testnet.Options{
		Topology:  testnet.Topology{ArchiveName: "large-mesh", Seed: 1, OperatorCount: *largeServerCount / 4, ServerCount: *largeServerCount},
		Directory: runDirectory, BinaryDirectory: *largeBinaries, Attached: true,
	})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, m.network.Down()) })
	state := m.network.State()
	archive, err := trustfile.Load(state.ArchiveFile)
	require.NoError(b, err)
	if _, err := os.Stat(filepath.Join(m.directory, ledgerDirectory)); err != nil {
		objects, err := m.Files.describeObjects("")
		require.NoError(b, err)
		require.NoError(b, m.writeLedger(b.Context(), filepath.Join(m.directory, ledgerDirectory), archive, objects, time.Now()))
	}
	keys := membershiptest.Archive{Genesis: archive.Genesis, ID: archive.ArchiveID, PublisherKey: state.Topology.DeriveKey("publisher")}
	for _, server := range state.Servers {
		keys.ServerKeys = append(keys.ServerKeys, state.Topology.DeriveKey(server.Name))
	}
	require.NoError(b, cloneLedger(m.directory, runDirectory))
	m.source = ledgertest.OpenDirectory(b, keys, filepath.Join(runDirectory, ledgerDirectory), ledger.Options{})
	m.source.Advance()
	// The subject has the usual number of targets.
	targets := listAuditTargets(archive.Genesis, time.Now(), isAlwaysOnline)
	for state.Servers[m.subjectIndex].Voter || len(targets[m.subjectIndex]) != archive.Genesis.Policy.AuditorCount {
		m.subjectIndex++
	}
	return m
}

func (m *largeMesh) getSubject() testnet.Server { return m.network.State().Servers[m.subjectIndex] }

// listAuditPeers returns the subject, and its auditors and targets from now until end.
func (m *largeMesh) listAuditPeers(end time.Time) []int {
	indexes := []int{m.subjectIndex}
	for _, at := range []time.Time{time.Now(), end} {
		targets := listAuditTargets(m.source.Archive.Genesis, at, isAlwaysOnline)
		indexes = append(indexes, targets[m.subjectIndex]...)
		for auditor := range targets {
			if slices.Contains(targets[auditor], m.subjectIndex) {
				indexes = append(indexes, auditor)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(indexes)))
}

// populateServer gives a server the ledger and its assigned objects, and returns those.
func (m *largeMesh) populateServer(server testnet.Server, shards []uint32) (files []dataset.File, err error) {
	err = errors.Join(markVolume(server.DataDirectory, m.source.Archive.ID), cloneLedger(m.directory, server.DataDirectory))
	for _, shard := range shards {
		scanErr := m.source.ScanShard(shard, func(record ledger.ObjectRecord) bool {
			file, id := dataset.File{Seed: m.Files.Seed, Path: record.Path, Size: record.Object.Size}, record.Object.ID.String()
			directory := filepath.Join(server.DataDirectory, objectsDirectory, id[:2])
			data, readErr := io.ReadAll(file.NewReader(0, file.Size))
			files, err = append(files, file), cmp.Or(err, readErr, os.MkdirAll(directory, 0o755), os.WriteFile(filepath.Join(directory, id), data, 0o644))
			return err == nil
		})
		err = cmp.Or(err, scanErr)
	}
	return files, err
}

// certifyEpochs commits an epoch with fileCount new files at each interval, until ctx ends. The files are in none of excludedShards.
func (m *largeMesh) certifyEpochs(ctx context.Context, interval time.Duration, fileCount int, excludedShards []uint32) {
	for due := time.Now().Add(interval); wakeup.Sleep(ctx, time.Until(due)) == nil; due = due.Add(interval) {
		var changes []changeset.Change
		for len(changes) < fileCount {
			path := fmt.Sprintf("archive/series-0000/sample-0000000.%d.saved-%x", rand.IntN(m.Files.EntryCount), rand.Uint32())
			if operation := changesettest.Add(path, []byte(path)); !slices.Contains(excludedShards, content.Shard(operation.Object.ID, m.source.Archive.Genesis.Policy.ShardBits)) {
				changes = append(changes, m.source.Sign(operation))
			}
		}
		m.source.Advance(changes...)
	}
}

// measureSubject prints what the subject uses in one phase, during which the tasks run.
func (m *largeMesh) measureSubject(name string, tasks ...func(context.Context)) {
	subject := m.getSubject()
	readCounters := func() (testnet.Usage, []float64) {
		usage, err := testnet.ReadUsage(subject.PID)
		counters, metricsErr := testnet.SumMetrics(m.b.Context(), []testnet.Server{subject}, "mirrormesh_peer_sent_bytes_total", "mirrormesh_peer_received_bytes_total")
		require.NoError(m.b, errors.Join(err, metricsErr))
		return usage, counters
	}
	fmt.Printf("%s starts: pid=%d admin=%s\n", name, subject.PID, subject.AdminURL)
	before, earlier := readCounters()
	ctx, cancel := context.WithTimeout(m.b.Context(), *largePhase)
	defer cancel()
	var running sync.WaitGroup
	for _, task := range tasks {
		running.Go(func() { task(ctx) })
	}
	<-ctx.Done()
	after, counters := readCounters()
	running.Wait()
	seconds := largePhase.Seconds()
	fmt.Printf("%s: cpu=%.2f%% sent=%.1fkB/s received=%.1fkB/s resident=%dMiB %s\n", name, 100*(after.CPUTime-before.CPUTime).Seconds()/seconds,
		(counters[0]-earlier[0])/1000/seconds, (counters[1]-earlier[1])/1000/seconds, after.ResidentBytes>>20, m.describePeakMemory())
	metrics, err := testnet.Fetch(m.b.Context(), subject.AdminURL+"/metrics")
	require.NoError(m.b, err)
	fmt.Printf("  %s\n", bytes.Join(regexp.MustCompile(`(?m)^mirrormesh_(\w*audits_total|servers|epoch)\b.*`).FindAll(metrics, -1), []byte("; ")))
}

func (m *largeMesh) describePeakMemory() string {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", m.getSubject().PID))
	require.NoError(m.b, err)
	return fmt.Sprintf("peak=%skB", regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1])
}

// readFile reads file from the subject by its path, and checks its bytes.
func (m *largeMesh) readFile(ctx context.Context, file dataset.File) error {
	actual, err := testnet.Fetch(ctx, m.getSubject().PublicURL+"/files/"+file.Path)
	if expected, _ := io.ReadAll(file.NewReader(0, file.Size)); err == nil && !bytes.Equal(actual, expected) {
		m.b.Errorf("path=%s has other bytes", file.Path)
	}
	return err
}

// BenchmarkServerInLargeMesh prints the costs of one server, idle, under the reference network's reads and saves, and while
// a tenth of the others go offline. Run it with -benchtime 1x. Its auditors and its targets are real processes too.
func BenchmarkServerInLargeMesh(b *testing.B) {
	const settleTime, offlineDelay, readInterval = 2 * time.Minute, 40 * time.Second, time.Second / 33
	m := newLargeMesh(b)
	state, indexes, shards := m.network.State(), m.listAuditPeers(time.Now().Add(settleTime+offlineDelay+3**largePhase+time.Minute)), listAssignedShards(m.source.Archive.Genesis)
	var servers []testnet.Server
	var realShards []uint32
	for _, index := range indexes {
		servers, realShards = append(servers, state.Servers[index]), slices.AppendSeq(realShards, shards[index].All())
	}
	files := make([][]dataset.File, len(state.Servers))
	require.NoError(b, runOnAllCores(func(worker, workerCount int) (err error) {
		for position := worker; position < len(indexes) && err == nil; position += workerCount {
			index := indexes[position]
			files[index], err = m.populateServer(state.Servers[index], slices.Collect(shards[index].All()))
		}
		return err
	}))
	synthetic := startSyntheticServers(b, state, m.source, indexes)
	require.NoError(b, m.network.Start(testnet.Names(servers)...))
	synthetic.startSubscriber(m.getSubject())
	fmt.Printf("processCount=%d subjectFileCount=%d log=%s\n", len(servers), len(files[m.subjectIndex]), m.getSubject().LogFile)
	certifyEmptyEpochs := func(ctx context.Context) {
		m.certifyEpochs(ctx, m.source.Archive.Genesis.Policy.EpochInterval*9/10, 0, nil)
	}
	ctx, cancel := context.WithTimeout(b.Context(), settleTime)
	defer cancel()
	certifyEmptyEpochs(ctx)
	m.measureSubject("idle", certifyEmptyEpochs)
	var latencies []time.Duration
	m.measureSubject("loaded", func(ctx context.Context) { m.certifyEpochs(ctx, time.Second, 2, realShards) }, func(ctx context.Context) {
		var mutex sync.Mutex
		var reads sync.WaitGroup
		defer reads.Wait()
		for due := time.Now(); wakeup.Sleep(ctx, time.Until(due)) == nil; due = due.Add(readInterval) {
			scheduledAt, held := due, files[m.subjectIndex]
			reads.Go(func() {
				if err := m.readFile(b.Context(), held[rand.IntN(len(held))]); err != nil {
					b.Error(err)
				}
				mutex.Lock()
				defer mutex.Unlock()
				latencies = append(latencies, time.Since(scheduledAt))
			})
		}
	})
	slices.Sort(latencies)
	fmt.Printf("readCount=%d p50=%v p99=%v\n", len(latencies), latencies[len(latencies)/2], latencies[len(latencies)*99/100])
	m.measureServerLists()
	synthetic.isTenthOffline.Store(true)
	ctx, cancel = context.WithTimeout(b.Context(), offlineDelay)
	defer cancel()
	certifyEmptyEpochs(ctx)
	m.measureSubject("outage", certifyEmptyEpochs)
}

// measureServerLists prints the size and the subject's CPU time of each answer that lists every server.
func (m *largeMesh) measureServerLists() {
	const requestCount = 20
	subject, header := m.getSubject(), m.source.Current().Header
	encodeQuery := func(query protocol.Query) []byte {
		query.Epoch, query.Root = header.Epoch, header.ManifestRoot
		return signing.Encode(query)
	}
	for _, request := range []struct {
		name, method, route string
		body                []byte
	}{
		{"holder map", http.MethodPost, protocol.QueryRoute, encodeQuery(protocol.Query{WithHolderMap: true})},
		{"directory", http.MethodPost, protocol.QueryRoute, encodeQuery(protocol.Query{WithDirectory: true})},
		{"attestations", http.MethodGet, protocol.AttestationsRoute, nil},
		{"servers", http.MethodGet, protocol.ServersRoute, nil},
		{"status", http.MethodGet, protocol.StatusRoute, nil},
	} {
		before, err := testnet.ReadUsage(subject.PID)
		require.NoError(m.b, err)
		var byteCount int64
		var statusCode int
		for range requestCount {
			sent, err := http.NewRequestWithContext(m.b.Context(), request.method, subject.PublicURL+request.route, bytes.NewReader(request.body))
			require.NoError(m.b, err)
			response, err := http.DefaultTransport.RoundTrip(sent)
			require.NoError(m.b, err)
			statusCode = response.StatusCode
			byteCount, err = io.Copy(io.Discard, response.Body)
			require.NoError(m.b, errors.Join(err, response.Body.Close()))
		}
		after, err := testnet.ReadUsage(subject.PID)
		require.NoError(m.b, err)
		fmt.Printf("%s: status=%d size=%dkB cpu=%v\n", request.name, statusCode, byteCount/1000, (after.CPUTime-before.CPUTime)/requestCount)
	}
}

// BenchmarkJoinLargeMesh prints the costs of a server with an empty disk, until it is ready. Run it with -benchtime 1x.
func BenchmarkJoinLargeMesh(b *testing.B) {
	dataDirectory := b.TempDir()
	m := newLargeMesh(b)
	startSyntheticServers(b, m.network.State(), m.source, []int{m.subjectIndex})
	ctx, cancel := context.WithCancel(b.Context())
	var saves sync.WaitGroup
	defer saves.Wait()
	defer cancel()
	saves.Go(func() { m.certifyEpochs(ctx, time.Second, 2, nil) })
	// The server does not share a disk with its source if -directory is on another one than TMPDIR.
	require.NoError(b, errors.Join(os.Remove(m.getSubject().DataDirectory), os.Symlink(dataDirectory, m.getSubject().DataDirectory)))
	startedAt := time.Now()
	require.NoError(b, m.network.Start(m.getSubject().Name))
	subject := m.getSubject()
	fmt.Printf("join starts: pid=%d admin=%s log=%s\n", subject.PID, subject.AdminURL, subject.LogFile)
	require.NoError(b, testnet.WaitUntilReady(b.Context(), []testnet.Server{subject}))
	usage, err := testnet.ReadUsage(subject.PID)
	received, metricsErr := testnet.SumMetrics(b.Context(), []testnet.Server{subject}, "mirrormesh_peer_received_bytes_total")
	require.NoError(b, errors.Join(err, metricsErr))
	fmt.Printf("join: wall=%.1fs cpu=%.1fs received=%.0fMB read=%dMB written=%dMB %s\n%s", time.Since(startedAt).Seconds(), usage.CPUTime.Seconds(),
		received[0]/1e6, usage.ReadBytes/1e6, usage.WrittenBytes/1e6, m.describePeakMemory(), subject.ReadLogTail())
}
