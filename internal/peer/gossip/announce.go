package gossip

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// announcementsPerExchange sets the delay of the second announcement of a report: 0.25 to 0.75 s under the default policy.
const announcementsPerExchange = 8

// announcementQueue holds the new reports that only some peers have been told of.
type announcementQueue struct {
	mutex sync.Mutex
	// informed holds, for each report, the peers that it was announced to or by.
	informed map[ReportID]map[signing.PublicKey]bool
	ready    chan struct{}
}

// announceReport tells pushFanout peers at once, which reaches nearly every server. The other peers are
// told later, unless they have announced it by then, so servers that withhold it only delay it. See journal/gossip.md.
func (s *Service) announceReport(id ReportID) {
	informed := map[signing.PublicKey]bool{}
	for _, peer := range s.sendToPeers(MethodAnnounce, signing.Encode([]ReportID{id})) {
		informed[peer] = true
	}
	s.announcements.mutex.Lock()
	defer s.announcements.mutex.Unlock()
	s.announcements.informed[id] = informed
	wakeup.Signal(s.announcements.ready)
}

// recordInformed notes that peer has announced ids.
func (q *announcementQueue) recordInformed(peer signing.PublicKey, ids []ReportID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, id := range ids {
		if informed := q.informed[id]; informed != nil {
			informed[peer] = true
		}
	}
}

// runAnnouncements tells the remaining peers of the reports of announceReport.
func (s *Service) runAnnouncements(ctx context.Context) {
	queue, minDelay := &s.announcements, s.exchangeInterval/announcementsPerExchange
	for {
		select {
		case <-ctx.Done():
			return
		case <-queue.ready:
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(minDelay + rand.N(2*minDelay)):
		}
		queue.mutex.Lock()
		reports := queue.informed
		queue.informed = map[ReportID]map[signing.PublicKey]bool{}
		queue.mutex.Unlock()
		for _, peer := range s.peers.sample(math.MaxInt) {
			var ids []ReportID
			for id, informed := range reports {
				if !informed[peer] {
					ids = append(ids, id)
				}
			}
			for chunk := range slices.Chunk(ids, maxAnnouncedCount) {
				s.config.Network.Send(peer, MethodAnnounce, signing.Encode(chunk))
			}
		}
	}
}
