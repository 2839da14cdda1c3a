package widearea

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/load"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

// maxDescribedCount bounds the slow reads of one group whose requests are kept.
const maxDescribedCount = 300

func (r *run) replayAll(ctx context.Context) (all []sample, err error) {
	var mutex sync.Mutex
	addSamples := func(samples []sample) {
		mutex.Lock()
		defer mutex.Unlock()
		all = append(all, samples...)
	}
	var replays errgroup.Group
	for group, trace := range r.traces {
		replays.Go(func() error {
			readers := r.openReaders(group)
			addSamples(r.replayRequests(ctx, group.region, trace, readers.performRead))
			return readers.close()
		})
	}
	if r.IsCoordinator() && !r.IsPeer {
		replays.Go(func() error {
			samples, err := r.replaySaves(ctx)
			addSamples(samples)
			return err
		})
	}
	err = replays.Wait()
	return all, err
}

func (r *run) replaySaves(ctx context.Context) ([]sample, error) {
	archiveClient, err := client.New(r.archive, client.Options{DialContext: r.state.NewReaderDialer(0, 0)})
	if err != nil {
		return nil, err
	}
	var saves []request
	for index := range int(r.SavesPerSecond * r.Duration.Seconds()) {
		saves = append(saves, request{
			offset: time.Duration(float64(index) / r.SavesPerSecond * float64(time.Second)), kind: kindSave, length: savedFileBytes,
			file: dataset.File{Path: fmt.Sprintf("saves/%d/%d.dat", r.startTime.Unix(), index), Size: savedFileBytes},
		})
	}
	publisher := r.newPublisher(archiveClient)
	samples := r.replayRequests(ctx, 0, saves, func(ctx context.Context, _ int, save request) (string, error) {
		return "", load.SaveFile(ctx, publisher, save.file)
	})
	return samples, archiveClient.Close()
}

// replayRequests calls perform for each request in open loop.
func (r *run) replayRequests(ctx context.Context, region int, requests []request, perform func(context.Context, int, request) (string, error)) []sample {
	rows := make([]load.Request, len(requests))
	for index, request := range requests {
		rows[index] = load.Request{Offset: request.offset, Reference: strconv.Itoa(index)}
	}
	causes, descriptions := make([]causeTimes, len(requests)), make([]string, len(requests))
	var slowCount atomic.Int64
	reader := func(ctx context.Context, row load.Request, _ io.Writer) (string, error) {
		index, _ := strconv.Atoi(row.Reference) // It was formatted above.
		ctx, cancel := context.WithDeadline(ctx, r.startTime.Add(row.Offset+computeTimeout(requests[index].length)))
		defer cancel()
		var traces []schedule.RequestTrace
		start := time.Now()
		mirrorURL, err := perform(download.WithTrace(ctx, func(trace schedule.RequestTrace) { traces = append(traces, trace) }), index, requests[index])
		if len(traces) > 0 && requests[index].kind != kindSave {
			causes[index] = r.splitLatency(region, start, time.Now(), traces)
			causes[index][causeProcess] += start.Sub(r.startTime.Add(row.Offset))
			if time.Since(start) > baseDeadline && slowCount.Add(1) <= maxDescribedCount {
				descriptions[index] = r.describeRequests(start, traces)
			}
		}
		return mirrorURL, err
	}
	records := load.Replay(ctx, rows, load.Options{Readers: []load.Reader{reader}, StartTime: r.startTime, Timeout: computeTimeout(maxCrowdFileBytes)})
	samples := make([]sample, len(records))
	for index, record := range records {
		request := requests[index]
		samples[index] = sample{
			Offset: request.offset, Kind: request.kind, Region: region, Path: request.file.Path, ByteCount: request.length,
			Latency:    time.Duration(record.LatencyMicroseconds) * time.Microsecond,
			StartDelay: time.Duration(record.StartDelayMicroseconds) * time.Microsecond,
			Error:      record.Error[:min(len(record.Error), maxErrorBytes)],
			Causes:     causes[index], ServerNumber: 1 + r.findServerIndex(record.Mirror), Requests: descriptions[index],
		}
	}
	return samples
}

// findServerIndex returns the index of the server at rawURL, or -1.
func (r *run) findServerIndex(rawURL string) int {
	if index, ok := r.serverIndexes[findURLHost(rawURL)]; ok {
		return index
	}
	return -1
}

// indexServers returns each server's index, by the host and port at which the run reads from it.
func (r *run) indexServers() map[string]int {
	indexes := map[string]int{}
	for index, server := range r.state.Servers {
		if r.IsPeer {
			server.PublicURL = r.formatPeerURL(r.findMirrorSite(server))
		}
		indexes[findURLHost(server.PublicURL)] = index
	}
	return indexes
}

func findURLHost(rawURL string) string {
	_, rest, _ := strings.Cut(rawURL, "://")
	host, _, _ := strings.Cut(rest, "/")
	return host
}
