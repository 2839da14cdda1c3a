package benchmark

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/load"
)

const (
	saveTimeout    = 30 * time.Second
	savedFileBytes = 16 << 10
	// hotFileLeadTime is how long before its first read the save of the hot file starts.
	hotFileLeadTime = 3 * time.Second
)

// saver is one long-lived publisher that saves single files.
type saver struct {
	client    *client.Client
	publisher *client.Publisher
	seed      uint64
	prefix    string
	interval  time.Duration
}

func (r *runner) newSaver(ctx context.Context, prefix string) (*saver, error) {
	state := r.network.State()
	archiveClient, err := client.Open(state.ArchiveFile, client.Options{})
	if err != nil {
		return nil, err
	}
	if _, err := archiveClient.Refresh(ctx); err != nil {
		return nil, errors.Join(err, archiveClient.Close())
	}
	return &saver{archiveClient, archiveClient.NewPublisher(state.Topology.DeriveKey("publisher")), r.Seed, prefix, r.SaveInterval}, nil
}

func (s *saver) saveFile(ctx context.Context, file dataset.File) error {
	open := func() (io.ReadCloser, error) { return io.NopCloser(file.NewReader(0, file.Size)), nil }
	_, err := s.publisher.Publish(ctx, []client.SourceFile{{Path: file.Path, Size: file.Size, ModifiedTime: time.Now(), Open: open}}, client.PublishOptions{})
	return err
}

// saveUntil starts one save every interval, in open loop, and returns their latencies.
func (s *saver) saveUntil(ctx context.Context, startTime, endTime time.Time) []load.Record {
	var requests []load.Request
	for offset := time.Duration(0); s.interval > 0 && startTime.Add(offset).Before(endTime); offset += s.interval {
		requests = append(requests, load.Request{Offset: offset, Reference: fmt.Sprintf("%s/%d.bin", s.prefix, len(requests))})
	}
	save := func(ctx context.Context, request load.Request, _ io.Writer) (string, error) {
		return "", s.saveFile(ctx, dataset.File{Seed: s.seed, Path: request.Reference, Size: savedFileBytes})
	}
	return load.Replay(ctx, requests, load.Options{Readers: []load.Reader{save}, StartTime: startTime, Timeout: saveTimeout})
}

// saveHotFile starts the save hotFileLeadTime before firstReadTime. If it takes longer, the first
// reads fail and count against the case.
func (s *saver) saveHotFile(ctx context.Context, file dataset.File, firstReadTime time.Time) error {
	if err := testnet.Sleep(ctx, time.Until(firstReadTime)-hotFileLeadTime); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	if err := s.saveFile(ctx, file); err != nil {
		return fmt.Errorf("save the hot file: %w", err)
	}
	return nil
}
