package client

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

const (
	// drainEpochCount epochs certify a pending change, even if a proposer omits it.
	drainEpochCount = 3
	// minorityWaitTimeout bounds the wait on the word of a minority, since a status is unsigned.
	minorityWaitTimeout = 5 * time.Second
)

// isOvertaken reports, for a plan with an unchanged file or a directory, whether a change that was pending has made it wrong.
// Such a file, or an absent path, has no operation, so no prior keeps an earlier command that failed from changing it later.
func (p *publication) isOvertaken(ctx context.Context) (bool, error) {
	hasUnchanged := slices.ContainsFunc(p.files, func(file plannedFile) bool { return file.Action == ActionUnchanged })
	if p.options.DryRun || (!hasUnchanged && p.options.Directory == "") {
		return false, nil
	}
	paths, err := p.computeCoveringRange()
	if err == nil {
		err = p.resolveIntents(ctx, p.members, paths)
	}
	if err != nil {
		return false, err
	}
	if !hasUnchanged {
		return p.isOutdated(ctx, p.client.Epoch().Number)
	}
	for startTime := time.Now(); ; {
		poll, err := retryUnavailable(ctx, p.Timeout, p.client.pollPendingChanges)
		if err != nil {
			return false, err
		}
		newest, err := retryUnavailable(ctx, p.Timeout, p.client.Refresh)
		if err != nil {
			return false, err
		}
		elapsed := time.Since(startTime)
		if poll.waitingCount == 0 || newest.Number >= p.startEpoch+drainEpochCount ||
			(2*poll.waitingCount <= poll.answerCount && elapsed >= min(minorityWaitTimeout, p.Timeout)) {
			return p.isOutdated(ctx, newest.Number)
		}
		if elapsed >= p.Timeout {
			return false, fmt.Errorf("%w: for timeout=%v the mesh had no quorum or an undecided change, which may alter the files that are unchanged; "+
				"`mirrormesh status` says which", ErrUnavailable, p.Timeout)
		}
		if err := wakeup.Sleep(ctx, firstRetryDelay); err != nil {
			return false, err
		}
	}
}

// computeCoveringRange returns the least range that holds the source paths and the directory. The plan has either.
func (p *publication) computeCoveringRange() (paths manifest.PathRange, _ error) {
	if p.options.Directory == "" {
		paths = manifest.NewPathRange(p.files[0].Path, p.files[0].Path)
	} else if directory, err := parseDirectory(p.options.Directory); err != nil {
		return paths, err
	} else {
		paths = manifest.NewDirectoryRange(directory)
	}
	for _, file := range p.files {
		if paths.Start = min(paths.Start, file.Path); paths.IsBefore(file.Path) {
			paths = manifest.NewPathRange(paths.Start, file.Path)
		}
	}
	return paths, nil
}

// isOutdated reports whether a path of the plan, or the set of extra paths, has changed by epoch or later.
func (p *publication) isOutdated(ctx context.Context, epoch uint64) (bool, error) {
	if epoch <= p.startEpoch {
		return false, nil
	}
	keys, isSource := p.listKeys(manifest.NewestEpoch)
	entries, err := p.lookupVersionsWithRetry(ctx, keys)
	if err != nil {
		return false, err
	}
	for index, entry := range entries {
		if changeset.VersionOf(entry) != p.files[index].prior {
			return true, nil
		}
	}
	extra, err := p.findExtraFiles(ctx, isSource, epoch)
	return !slices.Equal(extra, p.deletions), err
}

// pendingPoll counts the servers that answered, and those that report a pending change or no quorum.
type pendingPoll struct{ answerCount, waitingCount int }

// pollPendingChanges asks a few servers that are not cut off.
func (c *Client) pollPendingChanges(ctx context.Context) (poll pendingPoll, err error) {
	pending := c.prepareQuery(requireConfirmation(protocol.Query{}), c.checkpoint(), nil)
	call := func(ctx context.Context, target *server) (bool, error) {
		answer, err := c.sendQuery(ctx, target, pending)
		if err != nil {
			return false, err
		} else if !answer.isConfirmed {
			return false, ErrUnconfirmed
		}
		data, err := c.callServer(ctx, target.url, http.MethodGet, protocol.StatusRoute, nil, maxStatusBytes)
		if err != nil {
			return false, err
		}
		status, err := parseStatus(data)
		return status.Consensus.PendingChangeCount > 0 || status.Consensus.IsStalled || status.Consensus.QuorumMargin < 0, err
	}
	err = collectAnswers(ctx, c.servers, askPlan{answerCount: polledOperatorCount}, call, func(isWaiting bool) int {
		poll.answerCount++
		if isWaiting {
			poll.waitingCount++
		}
		return polledOperatorCount - poll.answerCount
	})
	return poll, err
}
