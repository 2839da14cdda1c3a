package upload

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
)

const (
	// confirmationCount operators must have checked a copy, so that one false answer hides no loss.
	confirmationCount = 2
	// Further servers are asked after hedgeDelay plus the disk time of a slow holder over hedgeDiskFactor.
	hedgeDelay      = time.Second
	hedgeDiskFactor = 20
)

// storedAnswer is one server's answer to an offer without bytes.
type storedAnswer struct {
	// transfer's itemIndexes are those of the items that the server stores.
	transfer *transfer
	receipt  changeset.AttachedReceipt
	err      error
}

// storedSearch asks more and more servers whether they store the items of a batch. It sends no bytes, and calls no Item.Open.
type storedSearch struct {
	*collector
	// mode is the query parameter of each offer.
	mode string
	// operatorCount operators must store an item.
	operatorCount int
	// rankings lists, for each item, the servers that have not been asked, best first.
	rankings [][]placement.ServerIndex
	answers  chan storedAnswer
}

// FindUnconfirmed reports, for each item, whether fewer than two operators of its placement window have
// verified a copy, or a sample of a large one. The batch has at most [protocol.MaxUploadObjects] items.
func (b Batch) FindUnconfirmed(ctx context.Context) ([]bool, error) {
	c := b.newCollector()
	s := &storedSearch{collector: c, mode: protocol.CheckParameter, operatorCount: min(confirmationCount, c.rule.OperatorCount)}
	err := s.askServers(ctx, s.operatorCount, func(shard uint32) []placement.ServerIndex { return c.table.FindWindow(shard, &b.Policy, nil) })
	isUnconfirmed := make([]bool, len(b.Items))
	for index := range isUnconfirmed {
		isUnconfirmed[index] = !s.isFound(index)
	}
	return isUnconfirmed, err
}

// CollectStored gets a receipt for each item that some server stores already, and asks every server
// before it gives up on one. The batch has at most [protocol.MaxUploadObjects] items. If an item is
// in no receipt, unanswered has the error of each server that gave no answer.
func (b Batch) CollectStored(ctx context.Context) (receipts []changeset.AttachedReceipt, unanswered []error, err error) {
	c := b.newCollector()
	s := &storedSearch{collector: c, mode: protocol.StoredParameter, operatorCount: 1}
	err = s.askServers(ctx, b.Policy.RankedHolderCount, func(shard uint32) []placement.ServerIndex {
		ranking := slices.Clone(c.table.RankAll(shard))
		for index, server := range b.Members.Servers {
			if server.State == membership.ServerActive && !slices.Contains(ranking, placement.ServerIndex(index)) {
				ranking = append(ranking, placement.ServerIndex(index))
			}
		}
		return ranking
	})
	if slices.ContainsFunc(c.states, func(state itemState) bool { return len(state.signers) == 0 }) {
		unanswered = slices.Collect(maps.Values(c.failures))
	}
	return c.receipts, unanswered, err
}

func (s *storedSearch) isFound(index int) bool {
	return len(s.states[index].signers) >= s.operatorCount
}

// askServers starts with serverCount servers for each item, and doubles that number whenever those
// have answered or are late. Its only error is that of ctx.
func (s *storedSearch) askServers(ctx context.Context, serverCount int, rankServers func(shard uint32) []placement.ServerIndex) error {
	ctx, cancel := context.WithCancel(ctx)
	defer s.transfers.Wait()
	defer cancel()
	rankings := map[uint32][]placement.ServerIndex{}
	for index := range s.Items {
		shard := s.getShard(index)
		if rankings[shard] == nil {
			rankings[shard] = rankServers(shard)
		}
		s.rankings = append(s.rankings, rankings[shard])
	}
	s.answers = make(chan storedAnswer)
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	var roundTime time.Time
	var roundTimeout time.Duration
	for {
		isComplete, hasServers := true, false
		for index, ranking := range s.rankings {
			isComplete, hasServers = isComplete && s.isFound(index), hasServers || (!s.isFound(index) && len(ranking) > 0)
		}
		switch {
		case isComplete || (!hasServers && s.runningCount == 0):
			return context.Cause(ctx)
		case hasServers && (s.runningCount == 0 || s.Link.MeasureIdleTime(roundTime) > roundTimeout):
			roundTime, roundTimeout = time.Now(), s.startRound(ctx, serverCount)
			serverCount *= 2
			continue
		}
		select {
		case answer := <-s.answers:
			s.recordAnswer(answer)
		case <-ticker.C:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// startRound asks the next serverCount servers of each item that is not found, and returns when they are late.
func (s *storedSearch) startRound(ctx context.Context, serverCount int) (timeout time.Duration) {
	itemIndexes := map[placement.ServerIndex][]uint32{}
	for index, ranking := range s.rankings {
		if !s.isFound(index) {
			askedCount := min(serverCount, len(ranking))
			for _, serverIndex := range ranking[:askedCount] {
				itemIndexes[serverIndex] = append(itemIndexes[serverIndex], uint32(index))
			}
			s.rankings[index] = ranking[askedCount:]
		}
	}
	for serverIndex, indexes := range itemIndexes {
		server := s.Members.Servers[serverIndex]
		mirror, isKnown := s.Mirrors[server.Key]
		if !isKnown {
			s.failures[server.Key] = fmt.Errorf("server %q has no known address", server.Name)
		}
		if s.failures[server.Key] != nil {
			continue
		}
		t := &transfer{batch: s.collector, mirror: mirror, itemIndexes: indexes, mode: s.mode}
		timeout = max(timeout, hedgeDelay+estimateAnswerTime(t)/hedgeDiskFactor)
		s.runningCount++
		s.transfers.Go(func() {
			receipt, err := t.askStored(ctx)
			select {
			case s.answers <- storedAnswer{t, receipt, err}:
			case <-ctx.Done():
			}
		})
	}
	return timeout
}

// estimateAnswerTime is the disk time of a slow holder, which reads only a sample of a large object for a check.
func estimateAnswerTime(t *transfer) time.Duration {
	if t.mode == protocol.CheckParameter {
		return min(t.estimateDiskTime(), time.Duration(len(t.itemIndexes))*protocol.MaxFullyCheckedSize*(time.Second/slowDiskBytesPerSecond))
	}
	return t.estimateDiskTime()
}

func (s *storedSearch) recordAnswer(answer storedAnswer) {
	s.runningCount--
	t := answer.transfer
	if answer.err != nil {
		s.failures[t.mirror.ID] = fmt.Errorf("mirror %s: %w", t.mirror.URL, answer.err)
		return
	}
	isUseful, operator := false, s.findOperator(t.mirror.ID)
	for _, index := range t.itemIndexes {
		if state := &s.states[index]; !slices.Contains(state.signers, operator) {
			isUseful, state.signers = isUseful || !s.isFound(int(index)), append(state.signers, operator)
		}
	}
	if isUseful {
		s.receipts = append(s.receipts, answer.receipt)
	}
}

// askStored removes the items that the server lacks from itemIndexes. Unless it is a check, it
// repeats the offer without them, since only a complete offer earns a receipt.
func (t *transfer) askStored(ctx context.Context) (changeset.AttachedReceipt, error) {
	const maxOfferCount = 4
	ctx, cancel := context.WithCancelCause(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel(nil)
	diskTime := t.estimateDiskTime()
	tasks.Go(func() { t.watchProgress(ctx, diskTime, func() {}, cancel) })
	lastValidEpoch := t.batch.LastValidEpoch
	for range maxOfferCount {
		offer := t.newOffer(lastValidEpoch)
		result, err := t.post(ctx, protocol.UploadHeader{Offer: signing.Sign(t.batch.Key, t.batch.ArchiveID, offer)})
		switch {
		case errors.Is(err, errOutdatedOffer) && t.batch.RefreshLastValidEpoch != nil:
			lastValidEpoch = t.batch.RefreshLastValidEpoch(ctx)
			continue
		case err != nil:
			return changeset.AttachedReceipt{}, err
		case result.Receipt != nil:
			return t.verifyReceipt(offer, *result.Receipt)
		}
		// Missing names a repeated object once.
		isAbsent := map[content.Object]bool{}
		for _, position := range slices.Concat(result.Purged, result.Missing) {
			if uint64(position) < uint64(len(offer.Objects)) {
				isAbsent[offer.Objects[position]] = true
			}
		}
		t.itemIndexes = slices.DeleteFunc(t.itemIndexes, func(index uint32) bool { return isAbsent[t.batch.Items[index].Object] })
		if len(t.itemIndexes) == 0 || (t.mode == protocol.CheckParameter && len(result.Purged) == 0) {
			// The server has only sampled these, so it must also prove a group of the publisher's choice.
			sampled := slices.DeleteFunc(slices.Clone(offer.Objects), func(object content.Object) bool {
				return isAbsent[object] || object.Size <= protocol.MaxFullyCheckedSize
			})
			return changeset.AttachedReceipt{}, t.spotCheck(ctx, sampled)
		}
	}
	return changeset.AttachedReceipt{}, fmt.Errorf("no final answer to offerCount=%d offers", maxOfferCount)
}
