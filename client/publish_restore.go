package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/upload"
)

// lossCheckTimeout bounds the time that the search for lost files adds to a repeated publication.
const lossCheckTimeout = 3 * time.Second

// markRestoredFiles sets Restored on the unchanged files that no online server claims, or on all
// unchanged files if restoresAll is set. Without current attestations it finds no file lost.
func (p *Publisher) markRestoredFiles(ctx context.Context, plan []plannedFile, restoresAll bool) {
	if !slices.ContainsFunc(plan, func(file plannedFile) bool { return file.Action == ActionUnchanged }) {
		return
	}
	isLost := func(Hash) bool { return true }
	if !restoresAll {
		ctx, cancel := context.WithTimeout(ctx, lossCheckTimeout)
		defer cancel()
		mesh, err := p.client.fetchMeshView(ctx)
		if err != nil || !slices.ContainsFunc(mesh.snapshot.Servers, isOnline) {
			return
		}
		isLost = func(id Hash) bool { return !slices.ContainsFunc(mesh.snapshot.Claimants(id), isOnline) }
	}
	for index := range plan {
		plan[index].Restored = plan[index].Action == ActionUnchanged && isLost(plan[index].BLAKE3)
	}
}

func isOnline(server *audit.ServerStatus) bool {
	return server.IsActive() && server.Cause != audit.CauseOffline && server.Cause != audit.CauseNeverAttested
}

// restoreBatch uploads files that are in the manifest to the ranked holders that lack them.
func (p *publication) restoreBatch(ctx context.Context, files []*plannedFile) error {
	items := make([]upload.Item, len(files))
	for index, file := range files {
		items[index] = file.newItem()
	}
	err := p.replicateItems(ctx, items, p.Timeout)
	if errors.Is(err, upload.ErrTooFewReceipts) {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return err
}
