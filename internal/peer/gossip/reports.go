package gossip

import (
	"context"
	"fmt"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// fetchHedgeDelay is how long a fetch waits for another fetch of the same report. It is
	// all that a peer gains by announcing a report and withholding it.
	fetchHedgeDelay = 300 * time.Millisecond
	fetchTimeout    = time.Minute
	// maxAnnouncedCount keeps an announcement within the default message limit.
	maxAnnouncedCount = 2048
)

func (s *Service) submitReport(kind ReportKind, encoded []byte) error {
	slot, err := s.acceptReport(kind, encoded)
	if err == nil {
		s.syncReport(slot)
	}
	return err
}

// acceptReport is submitReport without the write to disk.
func (s *Service) acceptReport(kind ReportKind, encoded []byte) (reportSlot, error) {
	r, err := verifyReport(s.config.ArchiveID, kind, encoded)
	if err != nil {
		return reportSlot{}, err
	}
	members := s.config.Ledger.Current().Members
	index, isMember := members.FindServer(r.server)
	if !isMember {
		return reportSlot{}, fmt.Errorf("%w: server %s is not in the membership", evidence.ErrInvalid, r.server)
	}
	id := ReportID{Kind: kind, ServerIndex: uint32(index), Rank: r.rank}
	if s.isPostdated(id) {
		return reportSlot{}, fmt.Errorf("loss of server %s: its time is more than %v ahead", r.server, maxLossLead)
	}
	if s.reports.add(id.getSlot(), &storedReport{server: r.server, rank: r.rank, unsynced: encoded}) {
		s.announceReport(id)
		s.metrics.newReports.Inc()
		s.config.Logger.Info("report accepted", "kind", kind.String(), "server", r.server)
		if kind == ReportLoss {
			s.budgets.lossCount.spend(members.Servers[index].OperatorIndex, 1)
		}
		for _, callback := range s.onReport[kind].list() {
			callback(r)
		}
	}
	return id.getSlot(), nil
}

func (s *Service) isPostdated(id ReportID) bool {
	return id.Kind == ReportLoss && id.Rank > uint64(max(0, s.Now().Add(maxLossLead).UnixMilli()))
}

func (s *Service) subscribeReports(kind ReportKind, callback func(report)) {
	s.onReport[kind].add(callback)
	ids, _ := s.reports.summarize()
	for _, id := range ids {
		if id.Kind != kind {
			continue
		}
		if r, found := s.readReport(id.getSlot()); found {
			callback(r)
		}
	}
}

// offerReports announces to peer the reports that theirs, its complete list, lacks.
func (s *Service) offerReports(peer signing.PublicKey, theirs []ReportID) {
	ranks := make(map[reportSlot]uint64, len(theirs))
	for _, id := range theirs {
		ranks[id.getSlot()] = id.Rank
	}
	var offered []ReportID
	ours, _ := s.reports.summarize()
	for _, id := range ours {
		if rank, found := ranks[id.getSlot()]; (!found || rank < id.Rank) && len(offered) < maxAnnouncedCount {
			offered = append(offered, id)
		}
	}
	if len(offered) > 0 {
		s.config.Network.Send(peer, MethodAnnounce, signing.Encode(offered))
	}
}

func (s *Service) handleAnnouncement(ctx context.Context, from signing.PublicKey, ids []ReportID) ([]byte, error) {
	s.fetchReports(ctx, from, ids)
	s.announcements.recordInformed(from, ids)
	return nil, nil
}

// fetchReports fetches the reports in ids that this node lacks, until peer fails to deliver one.
func (s *Service) fetchReports(ctx context.Context, peer signing.PublicKey, ids []ReportID) {
	members := s.config.Ledger.Current().Members
	peerOperator := s.findAccount(members, peer)
	for _, id := range ids {
		if id.Kind >= reportKindCount || int(id.ServerIndex) >= len(members.Servers) || !s.reports.lacks(id) || s.isPostdated(id) {
			continue
		}
		if id.Kind == ReportLoss && s.budgets.lossCount.isExhausted(members.Servers[id.ServerIndex].OperatorIndex, time.Now()) {
			continue
		}
		if s.budgets.invalidReportCount.isExhausted(peerOperator, time.Now()) {
			return
		}
		if err := s.fetchReport(ctx, peer, id); err != nil {
			s.config.Logger.Debug("cannot fetch an announced report", "peer", peer, "error", err)
			s.metrics.invalidReports.Inc()
			s.budgets.invalidReportCount.spend(peerOperator, 1)
			return
		}
	}
}

func (s *Service) fetchReport(ctx context.Context, peer signing.PublicKey, id ReportID) error {
	defer s.reports.beginFetch(id.getSlot())()
	if !s.reports.lacks(id) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	encoded, err := s.config.Network.Call(ctx, peer, MethodFetch, signing.Encode(id))
	if !s.reports.lacks(id) {
		return nil
	}
	if err == nil {
		err = s.submitReport(id.Kind, encoded)
		if err != nil && s.config.OnInvalidReport != nil {
			if violation := s.findViolation(id.Kind, encoded); violation != nil {
				s.config.OnInvalidReport(peer, id, encoded, violation)
			}
		}
	}
	if err == nil && s.reports.lacks(id) {
		err = fmt.Errorf("the %s differs from the one announced for serverIndex=%d", id.Kind, id.ServerIndex)
	}
	return err
}

// beginFetch waits up to fetchHedgeDelay if slot is being fetched, so that a report that many
// peers announce is usually transferred once. The caller calls end after its own fetch.
func (r *reportStore) beginFetch(slot reportSlot) (end func()) {
	r.mutex.Lock()
	done, isRunning := r.fetches[slot]
	if !isRunning {
		done = make(chan struct{})
		r.fetches[slot] = done
	}
	r.mutex.Unlock()
	if isRunning {
		select {
		case <-done:
		case <-time.After(fetchHedgeDelay):
		}
		return func() {}
	}
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.fetches, slot)
		close(done)
	}
}

func (s *Service) handleFetch(_ context.Context, _ signing.PublicKey, id ReportID) ([]byte, error) {
	r, found := s.readReport(id.getSlot())
	if !found {
		return nil, fmt.Errorf("no %s is held for serverIndex=%d", id.Kind, id.ServerIndex)
	}
	return r.encoded, nil
}
