package publish

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/merge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

const (
	lostEpochsTimeout         = 5 * time.Second
	maxLostEpochsRequestCount = 32
	maxLostEpochsBytes        = 64 << 10
)

// checkLaterHistories refuses plan if it saves files, and a server reports a lost retirement that may follow those saves.
// A server that does not answer is ignored: its own merge retires them.
func (m *historyMerge) checkLaterHistories(ctx context.Context, plan merge.Plan) error {
	if m.options.IgnoreLaterHistories || !slices.ContainsFunc(plan.Operations, func(operation changeset.Operation) bool { return operation.Kind.HasObject() }) {
		return nil
	}
	directory, err := waitForDirectory(ctx, m.Publisher, m.members)
	if err != nil {
		return err
	}
	isLater := func(epoch uint64) bool {
		isInPlan := func(last uint64) bool {
			return last >= epoch && membership.GetGeneration(last) == membership.GetGeneration(epoch)
		}
		return m.members.BaseEpochs.IsSkipped(epoch, plan.Epoch) && epoch > slices.Min(plan.LastEpochs) && !slices.ContainsFunc(plan.LastEpochs, isInPlan)
	}
	requests, requestsCtx := errgroup.WithContext(ctx)
	requests.SetLimit(maxLostEpochsRequestCount)
	for _, server := range m.members.Servers {
		if mirror, isKnown := directory[server.Key]; isKnown {
			requests.Go(func() error {
				epochs := fetchLostEpochs(requestsCtx, m.client.HTTPClient, mirror.URL)
				if index := slices.IndexFunc(epochs, isLater); index >= 0 {
					return fmt.Errorf("%w: server %q has a lost history up to at least epoch=%d, which may retire what this merge would save; "+
						"merge beside it first, after `mirrormesh recover accept` if it has halted, or pass --ignore-later-histories", model.ErrConflict, server.Name, epochs[index])
				}
				return context.Cause(ctx)
			})
		}
	}
	return requests.Wait()
}

// fetchLostEpochs returns the answer to [merge.LostEpochsRoute], or nil if there is none.
func fetchLostEpochs(ctx context.Context, httpClient *http.Client, serverURL string) []uint64 {
	ctx, cancel := context.WithTimeout(ctx, lostEpochsTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, serverURL+merge.LostEpochsRoute, nil)
	if err != nil {
		return nil
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return nil
	}
	defer func() { _ = response.Body.Close() }()
	var report merge.LostEpochsReport
	if response.StatusCode != http.StatusOK || json.NewDecoder(io.LimitReader(response.Body, maxLostEpochsBytes)).Decode(&report) != nil {
		return nil
	}
	return report.Epochs
}
