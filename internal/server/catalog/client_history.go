package catalog

import (
	"context"
	"errors"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
)

const maxMeasurementCount, maxPastTotalsCount = 16384, 1024

// ClientHistory is a lookup.History that trusts no server.
type ClientHistory struct {
	client *client.Client
	// measurements has the last one of each directory, so that the next costs only the changes between them.
	measurements *lru.Cache[string, measurement]
	// pastTotals has complete results for past epochs, whose retirements cost the changes since then.
	pastTotals *lru.Cache[pastDirectory, lookup.Totals]
}

type pastDirectory struct {
	directory          string
	epoch, newestEpoch uint64
}

type measurement struct {
	lookup.Totals
	epoch uint64
}

// NewClientHistory returns the history of archive.
func NewClientHistory(archive *client.Client) *ClientHistory {
	measurements, _ := lru.New[string, measurement](maxMeasurementCount) // It fails only for a size below 1.
	pastTotals, _ := lru.New[pastDirectory, lookup.Totals](maxPastTotalsCount)
	return &ClientHistory{archive, measurements, pastTotals}
}

// ScanChanges implements lookup.History.
func (h *ClientHistory) ScanChanges(ctx context.Context, fromEpoch, toEpoch uint64, visit func(lookup.Change)) error {
	for difference, err := range h.client.Diff(ctx, "", fromEpoch, toEpoch) {
		if err != nil {
			return translateError(err)
		}
		change := lookup.Change{Path: difference.Path}
		if difference.After != nil {
			change.File = new(convertClientFile(*difference.After))
		}
		visit(change)
	}
	return nil
}

// MeasureDirectory implements lookup.History.
func (h *ClientHistory) MeasureDirectory(ctx context.Context, directory string, view lookup.View) (lookup.Totals, error) {
	key := pastDirectory{directory, view.Epoch, view.NewestEpoch}
	if totals, isCached := h.pastTotals.Get(key); isCached {
		return totals, nil
	}
	totals, err := h.countFiles(ctx, directory, view.Epoch)
	if err != nil || view.Epoch == view.NewestEpoch {
		return totals, err
	}
	if err := h.countRetiredFiles(ctx, key, &totals); err != nil {
		return lookup.Totals{}, translateError(err)
	}
	h.pastTotals.Add(key, totals)
	return totals, nil
}

// countRetiredFiles needs two scans of the same pages: a difference omits a retired file whose bytes were published again.
func (h *ClientHistory) countRetiredFiles(ctx context.Context, key pastDirectory, totals *lookup.Totals) error {
	countedPaths := map[string]bool{}
	addVersion := func(file client.File) {
		wasLive := file.AddedEpoch <= key.epoch && (file.SupersededEpoch == 0 || file.SupersededEpoch > key.epoch)
		if wasLive && file.RetiredEpoch != 0 && !countedPaths[file.Path] {
			countedPaths[file.Path] = true
			totals.AddRetiredFile(file.Path)
		}
	}
	for difference, err := range h.client.Diff(ctx, key.directory, key.epoch, key.newestEpoch) {
		if err != nil {
			return err
		}
		if difference.Before != nil {
			addVersion(*difference.Before)
		}
	}
	for file, err := range h.client.ListRetiredVersions(ctx, key.directory, key.epoch, key.newestEpoch) {
		if err != nil {
			return err
		}
		addVersion(file)
	}
	return nil
}

func (h *ClientHistory) countFiles(ctx context.Context, directory string, epoch uint64) (lookup.Totals, error) {
	known, _ := h.measurements.Get(directory)
	if membership.GetGeneration(known.epoch) != membership.GetGeneration(epoch) {
		known = measurement{}
	}
	if known.epoch == epoch {
		return known.Totals, nil
	}
	for difference, err := range h.client.Diff(ctx, directory, known.epoch, epoch) {
		if err != nil {
			return lookup.Totals{}, translateError(err)
		}
		if file := difference.Before; file != nil {
			known.FileCount, known.ByteCount = known.FileCount-1, known.ByteCount-file.Size
		}
		if file := difference.After; file != nil {
			known.FileCount, known.ByteCount = known.FileCount+1, known.ByteCount+file.Size
		}
	}
	h.measurements.Add(directory, measurement{known.Totals, epoch})
	return known.Totals, nil
}

// ListTags implements lookup.History. The client never goes back from an epoch that it has returned.
func (h *ClientHistory) ListTags(ctx context.Context, directory string, _ uint64) (tags []lookup.Tag, _ error) {
	listed, err := h.client.ListTags(ctx, directory)
	if errors.Is(err, client.ErrUnconfirmed) {
		return nil, nil // The directory has no tag in the client's epoch.
	}
	for _, tag := range listed {
		tags = append(tags, lookup.Tag{Name: tag.Name, Epoch: tag.Epoch})
	}
	return tags, translateError(err)
}
