package gossip

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

// restoreTimeout bounds the wait for the reports of peers.
const restoreTimeout = 3 * time.Second

// RestoreReports accepts the reports that the start has missed, because their files were unreadable or
// the ledger lacked their servers: first the stored ones, and then those of a few peers. Call it once
// the ledger has caught up, before any answer depends on reports.
func (s *Service) RestoreReports(ctx context.Context) {
	members := s.config.Ledger.Current().Members
	if s.reports.isComplete && members.Root() == s.reports.loadedMembers.Root() {
		return
	}
	s.visitReportFiles(func(r report) {
		_ = s.submitReport(r.kind, r.encoded) // It refuses what loadReports skips.
	})
	ctx, cancel := context.WithTimeout(ctx, restoreTimeout)
	defer cancel()
	var exchanges sync.WaitGroup
	defer exchanges.Wait()
	askedOperators := map[int]bool{}
	for _, index := range rand.Perm(len(members.Servers)) {
		server := members.Servers[index]
		if len(askedOperators) < syncPeerCount && !askedOperators[server.OperatorIndex] && server.Key != s.self &&
			!s.reports.isExcluded(index) && s.config.Network.IsReachable(server.Key) {
			askedOperators[server.OperatorIndex] = true
			exchanges.Go(func() { s.exchange(ctx, server.Key, func(exchangeResult) {}) })
		}
	}
}
