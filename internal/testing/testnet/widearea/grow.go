package widearea

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/load"
)

// filesPerPublish spreads the files of a grown archive over several publishes and epochs.
const filesPerPublish = 500

// growArchive admits the members to the archive that init created, and saves the files as a publisher does.
func (m *Mesh) growArchive(ctx context.Context) error {
	stepContext, cancel := context.WithTimeout(ctx, populateTimeout)
	defer cancel()
	err := m.network.Grow(stepContext)
	if err == nil {
		err = m.startServers(stepContext)
	}
	_, _, err = m.waitAtBarrier(ctx, "grown", populateTimeout, nil, err)
	if err != nil {
		return err
	}
	if m.IsCoordinator() {
		err = m.publishFiles(ctx)
	}
	_, _, err = m.waitAtBarrier(ctx, "published", populateTimeout, nil, err)
	return err
}

func (m *Mesh) publishFiles(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, populateTimeout)
	defer cancel()
	if err := m.network.WaitUntilWritable(ctx); err != nil {
		return err
	}
	state := m.network.State()
	archiveClient, err := client.Open(state.ArchiveFile, client.Options{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, archiveClient.Close()) }()
	publisher := m.newPublisher(archiveClient)
	startTime := time.Now()
	files := m.Files.listFiles()
	for batch := range slices.Chunk(files, filesPerPublish) {
		var sources []client.SourceFile
		for _, file := range batch {
			sources = append(sources, load.NewSourceFile(file))
		}
		if _, err := publisher.Publish(ctx, sources, client.PublishOptions{}); err != nil {
			return fmt.Errorf("publish %d files from path=%s: %w", len(sources), batch[0].Path, err)
		}
	}
	m.logProgress("published %d files in %.1f s", len(files), time.Since(startTime).Seconds())
	return nil
}
