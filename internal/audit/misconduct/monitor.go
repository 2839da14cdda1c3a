// Package misconduct records what peers send on authenticated links that the released server never
// sends. An auditor fails a server that its monitor has flagged. docs/design/audits.md describes the rules.
//
// Invariants: an offense counts against the key that sent it, never against its operator or a
// relay; one offense flags nobody; and a flag expires one period after the last offense.
package misconduct

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
)

const (
	// flaggedOffenseCount offenses within one period flag a peer. One offense expires in each period.
	flaggedOffenseCount = 3
	// maxRequestCount is one key's limit on the watched methods, per attestation interval.
	// The released server sends a peer about 5, and its own pacing allows fewer than 600.
	maxRequestCount = 2000
	// maxDigestCount bounds the invalid messages of one peer that are recognized when they are repeated.
	maxDigestCount = 8
)

var (
	errFlood     = errors.New("it sent gossip and challenges far above the rate of any released server")
	errInherited = errors.New("most of its auditors fail it for what it sent them")
)

// peerRecord holds two leaky buckets, each as the time at which it is empty.
type peerRecord struct {
	offensesExpireAt, requestsExpireAt time.Time
	lastOffense                        error
	digests                            []signing.Hash
}

// Monitor is safe for concurrent use. The transport admits only members, which bounds its size.
type Monitor struct {
	period, requestInterval time.Duration

	mutex sync.Mutex
	peers map[signing.PublicKey]*peerRecord
}

// NewMonitor returns a monitor whose period is the policy's AuditorRotationInterval.
func NewMonitor(policy membership.Policy) *Monitor {
	return &Monitor{period: policy.AuditorRotationInterval, requestInterval: policy.AttestationInterval, peers: map[signing.PublicKey]*peerRecord{}}
}

// getRecord requires the mutex.
func (m *Monitor) getRecord(peer signing.PublicKey) *peerRecord {
	record := m.peers[peer]
	if record == nil {
		record = new(peerRecord)
		m.peers[peer] = record
	}
	return record
}

// addToBucket adds cost to the bucket that is empty at emptyAt, and reports whether it exceeded capacity.
func addToBucket(emptyAt *time.Time, cost, capacity time.Duration) (isExceeded bool) {
	now := time.Now()
	level := max(emptyAt.Sub(now), 0) + cost
	*emptyAt = now.Add(min(level, capacity))
	return level > capacity
}

// addOffense requires the mutex.
func (m *Monitor) addOffense(record *peerRecord, offense error) {
	record.lastOffense = offense
	addToBucket(&record.offensesExpireAt, m.period, flaggedOffenseCount*m.period)
}

// ReportOffense counts one offense of peer.
func (m *Monitor) ReportOffense(peer signing.PublicKey, offense error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.addOffense(m.getRecord(peer), offense)
}

// ReportInvalidMessage counts one offense for each distinct message. Repeats do not count, since a
// newer release offers a report that this one cannot verify again at every exchange.
func (m *Monitor) ReportInvalidMessage(peer signing.PublicKey, message []byte, offense error) (isCounted bool) {
	digest := signing.HashBytes("misconduct/1", message)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	record := m.getRecord(peer)
	if slices.Contains(record.digests, digest) {
		return false
	}
	record.digests = append(slices.Delete(record.digests, 0, max(len(record.digests)+1-maxDigestCount, 0)), digest)
	m.addOffense(record, offense)
	return true
}

// FlagPeer flags peer for at least duration, which is capped at one period. It is for a flag that
// most of peer's auditors hold. As with any flag, one further offense renews it.
func (m *Monitor) FlagPeer(peer signing.PublicKey, duration time.Duration) {
	if duration <= 0 {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	record := m.getRecord(peer)
	if expireAt := time.Now().Add(min(duration, m.period) + (flaggedOffenseCount-1)*m.period); expireAt.After(record.offensesExpireAt) {
		record.offensesExpireAt, record.lastOffense = expireAt, cmp.Or(record.lastOffense, errInherited)
	}
}

// GetFlagExpiry returns the local time at which the flag of peer ends. It is in the past if there is no flag.
func (m *Monitor) GetFlagExpiry(peer signing.PublicKey) time.Time {
	expiry, _ := m.readFlag(peer)
	return expiry
}

func (m *Monitor) readFlag(peer signing.PublicKey) (expiry time.Time, lastOffense error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if record := m.peers[peer]; record != nil {
		return record.offensesExpireAt.Add(-(flaggedOffenseCount - 1) * m.period), record.lastOffense
	}
	return time.Time{}, nil
}

func (m *Monitor) countRequest(peer signing.PublicKey) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	record := m.getRecord(peer)
	if addToBucket(&record.requestsExpireAt, m.requestInterval/maxRequestCount, m.requestInterval) {
		m.addOffense(record, errFlood)
	}
}

// CheckPeer returns the last offense of peer while it is flagged, and nil otherwise.
func (m *Monitor) CheckPeer(peer signing.PublicKey) error {
	if expiry, lastOffense := m.readFlag(peer); time.Until(expiry) > 0 {
		return lastOffense
	}
	return nil
}

// WatchNetwork returns network, with each request of methods counted against its sender's limit.
// Name only methods that the sender paces by its own timers, so that no third party can raise their rate.
func (m *Monitor) WatchNetwork(network transport.Network, methods ...string) transport.Network {
	return watchedNetwork{network, m, methods}
}

type watchedNetwork struct {
	transport.Network
	monitor *Monitor
	methods []string
}

func (n watchedNetwork) Handle(method string, options transport.Options, handler transport.Handler) {
	if !slices.Contains(n.methods, method) {
		n.Network.Handle(method, options, handler)
		return
	}
	n.Network.Handle(method, options, func(ctx context.Context, from signing.PublicKey, request []byte) ([]byte, error) {
		n.monitor.countRequest(from)
		return handler(ctx, from, request)
	})
}
