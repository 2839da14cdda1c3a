package gossip

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	maxExchangeRequestBytes = 11*membership.MaxServerCount + 256
	// maxUpdateBytes is the size after which a list of updates is truncated. It lets a link
	// of 5 KB/s complete an exchange within exchangeTimeout.
	maxUpdateBytes = 128 << 10
	// minUpdateBytes replaces it for an operator that has exhausted its budget.
	minUpdateBytes      = 2 << 10
	updateOverheadBytes = 96
	maxPushBytes        = maxUpdateBytes + attestation.MaxEncodedBytes + 1024
	maxResponseBytes    = 2 << 20
	exchangeTimeout     = 30 * time.Second
)

// exchangeResult tells the scheduler how one exchange went.
type exchangeResult struct {
	peer signing.PublicKey
	err  error
	// isBehind means that the peer named unknown servers or holds further updates.
	isBehind bool
}

// exchange sends the local digest to peer, accepts what it returns, and sends what it needs.
// It passes the result to finish before it fetches reports, which may take longer.
func (s *Service) exchange(ctx context.Context, peer signing.PublicKey, finish func(exchangeResult)) {
	state := s.config.Ledger.Current()
	members := state.Members
	_, reportsHash := s.reports.summarize()
	request := ExchangeRequest{Epoch: state.Header.Epoch, Salt: rand.Uint64(), ReportsHash: reportsHash}
	records := s.store.copyRecords(len(members.Servers))
	request.Digest = make([]byte, 0, 4*len(records))
	for index, isRefused := range s.listRefused(members) {
		request.Digest = appendDigestEntry(request.Digest, summarizeRecord(records[index], isRefused, request.Salt))
	}
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	startedAt := time.Now()
	response, needed, err := s.callExchange(ctx, peer, request, len(records))
	if err != nil {
		s.metrics.failedExchanges.Inc()
		s.clock.removeSample(peer)
		s.config.Logger.Debug("gossip exchange failed", "server", peer, "error", err)
		finish(exchangeResult{peer: peer, err: err})
		return
	}
	s.metrics.exchanges.Inc()
	s.sampleClock(peer, response, startedAt)
	s.observeExchangedEpoch(peer, response.Epoch)
	if updates, _ := selectUpdates(records, needed, request.Salt, maxUpdateBytes); len(updates) > 0 {
		s.config.Network.Send(peer, MethodPush, signing.Encode(Push{Updates: updates}))
	}
	accepted := s.acceptUpdates(peer, response.Updates)
	finish(exchangeResult{peer: peer, isBehind: accepted.hasNewServer || (response.Truncated && len(accepted.indexes) > 0)})
	if response.ReportsDiffer {
		s.offerReports(peer, response.Reports)
		s.fetchReports(ctx, peer, response.Reports)
	}
}

func (s *Service) callExchange(ctx context.Context, peer signing.PublicKey, request ExchangeRequest, serverCount int) (ExchangeResponse, []peerEntry, error) {
	body, err := s.config.Network.Call(ctx, peer, MethodExchange, signing.Encode(request))
	if err != nil {
		return ExchangeResponse{}, nil, err
	}
	if len(body) > maxResponseBytes {
		return ExchangeResponse{}, nil, fmt.Errorf("exchange response: size=%d exceeds %d bytes", len(body), maxResponseBytes)
	}
	response, err := signing.Decode[ExchangeResponse](body)
	if err != nil {
		return ExchangeResponse{}, nil, err
	}
	needed, err := parseNeededEntries(response.Needed, serverCount)
	return response, needed, err
}

func (s *Service) handleExchange(_ context.Context, from signing.PublicKey, request ExchangeRequest) ([]byte, error) {
	state := s.config.Ledger.Current()
	members := state.Members
	entries, err := parseDigest(request.Digest, len(members.Servers))
	if err != nil {
		return nil, err
	}
	s.observeExchangedEpoch(from, request.Epoch)
	operatorIndex, subscriberLimit, maxBytes := s.findAccount(members, from), maxSubscribersPerOperator, maxUpdateBytes
	if operatorIndex != membership.UnknownOperator && operatorIndex == members.FindServerOperator(s.self) {
		subscriberLimit = maxSiblingSubscribers
	} else if s.budgets.servedBytes.isExhausted(operatorIndex, time.Now()) {
		maxBytes = minUpdateBytes
	}
	s.peers.subscribe(from, operatorIndex, subscriberLimit, subscriptionRounds*s.exchangeInterval)

	response := ExchangeResponse{Epoch: state.Header.Epoch, UnixMilli: s.clock.readReportedTime().UnixMilli()}
	records, refused := s.store.copyRecords(len(entries)), s.listRefused(members)
	var differing []peerEntry
	for index, theirs := range entries {
		ours := summarizeRecord(records[index], refused[index], request.Salt)
		if ours == theirs.digestEntry {
			continue
		}
		if theirs.state == digestHeld && ours.state != digestRefused && isUnseen(records[index], theirs.digestEntry, request.Salt) {
			response.Needed = appendNeededEntry(response.Needed, peerEntry{index, ours})
		}
		differing = append(differing, theirs)
	}
	if len(differing) > 0 {
		// A random start keeps truncation fair. The requester's own attestation goes first,
		// since it waits for that one before it signs.
		start := rand.IntN(len(differing))
		differing = slices.Concat(differing[start:], differing[:start])
		if own := slices.IndexFunc(differing, func(e peerEntry) bool { return members.Servers[e.index].Key == from }); own > 0 {
			differing[0], differing[own] = differing[own], differing[0]
		}
	}
	response.Updates, response.Truncated = selectUpdates(records, differing, request.Salt, maxBytes)
	if ids, hash := s.reports.summarize(); hash != request.ReportsHash {
		response.ReportsDiffer, response.Reports = true, ids
	}
	body := signing.Encode(response)
	if maxBytes == maxUpdateBytes {
		s.budgets.servedBytes.spend(operatorIndex, len(body))
	}
	return body, nil
}

func summarizeRecord(held *record, isRefused bool, salt uint64) digestEntry {
	switch {
	case isRefused:
		return digestEntry{state: digestRefused}
	case held == nil:
		return digestEntry{state: digestEmpty}
	default:
		return held.latest.summarize(salt)
	}
}

// isUnseen reports whether a peer's attestation is newer than the held ones, or differs from
// a held one with its sequence.
func isUnseen(held *record, theirs digestEntry, salt uint64) bool {
	if held == nil || theirs.sequence > held.latest.sequence {
		return true
	}
	hasSequence := false
	for _, candidate := range held.listVersions() {
		if candidate.summarize(salt) == theirs {
			return false
		}
		hasSequence = hasSequence || candidate.sequence == theirs.sequence
	}
	return hasSequence
}

// selectUpdates returns what a peer with entries lacks, up to about maxBytes.
func selectUpdates(records []*record, entries []peerEntry, salt uint64, maxBytes int) (updates []Update, isTruncated bool) {
	for _, theirs := range entries {
		held := records[theirs.index]
		if held == nil || theirs.state == digestRefused || theirs.digestEntry == held.latest.summarize(salt) {
			continue
		}
		if maxBytes <= 0 {
			return updates, true
		}
		update := newFullUpdate(theirs.index, held.verified)
		switch {
		case held.previous != nil && theirs.digestEntry == held.previous.summarize(salt):
			if delta := held.getDelta(); len(delta) < len(update.Data) {
				update.BaseTag, update.Data = held.previous.getTag(), delta
			}
		case theirs.sequence > held.latest.sequence:
			continue
		}
		updates, maxBytes = append(updates, update), maxBytes-len(update.Data)-updateOverheadBytes
	}
	return updates, false
}
