// Package violation holds the rules by which an auditor fails a server that proves its claims: for
// invalid messages, withheld gossip, false verdicts, and files that it reported as stored and lacks.
// docs/design/audits.md describes them. Nothing here uses the network or writes to disk.
//
// Invariants: a violation counts against the key that sent it, never against its operator or a
// relay; one invalid message flags nobody; and a minority of auditors neither starts nor prolongs a failure.
package violation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
)

const (
	// flaggedViolationCount violations within one period flag a peer. One violation expires in each period.
	flaggedViolationCount = 3
	// maxRequestCount is one key's limit on the watched methods, per attestation interval.
	// The released server sends a peer about 5, and its own pacing allows fewer than 600.
	maxRequestCount = 2000
	// maxDigestCount bounds the invalid messages of one peer that are recognized when they are repeated.
	maxDigestCount = 8
)

var (
	errFlood     = errors.New("too many gossip messages and challenges")
	errInherited = errors.New("most of its auditors fail it for what it sent them")
)

// peerRecord holds two leaky buckets, each as the time at which it is empty.
type peerRecord struct {
	violationsExpireAt, requestsExpireAt time.Time
	lastViolation                        error
	digests                              []signing.Hash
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

// addViolation requires the mutex.
func (m *Monitor) addViolation(record *peerRecord, violation error) {
	record.lastViolation = violation
	addToBucket(&record.violationsExpireAt, m.period, flaggedViolationCount*m.period)
}

// ReportViolation counts one violation of peer.
func (m *Monitor) ReportViolation(peer signing.PublicKey, violation error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.addViolation(m.getRecord(peer), violation)
}

// ReportInvalidMessage counts one violation for each distinct message. Repeats do not count, since a
// newer release offers a report that this one cannot verify again at every exchange.
func (m *Monitor) ReportInvalidMessage(peer signing.PublicKey, message []byte, violation error) (isCounted bool) {
	digest := signing.HashBytes("misconduct/1", message)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	record := m.getRecord(peer)
	if slices.Contains(record.digests, digest) {
		return false
	}
	record.digests = append(slices.Delete(record.digests, 0, max(len(record.digests)+1-maxDigestCount, 0)), digest)
	m.addViolation(record, violation)
	return true
}

// FlagPeer flags peer for at least duration, which is capped at one period. It is for a flag that
// most of peer's auditors hold. As with any flag, one further violation renews it.
func (m *Monitor) FlagPeer(peer signing.PublicKey, duration time.Duration) {
	if duration <= 0 {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	record := m.getRecord(peer)
	if expireAt := time.Now().Add(min(duration, m.period) + (flaggedViolationCount-1)*m.period); expireAt.After(record.violationsExpireAt) {
		record.violationsExpireAt, record.lastViolation = expireAt, cmp.Or(record.lastViolation, errInherited)
	}
}

// GetFlagExpiry returns the local time at which the flag of peer ends. It is in the past if there is no flag.
func (m *Monitor) GetFlagExpiry(peer signing.PublicKey) time.Time {
	expiry, _ := m.readFlag(peer)
	return expiry
}

func (m *Monitor) readFlag(peer signing.PublicKey) (expiry time.Time, lastViolation error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if record := m.peers[peer]; record != nil {
		return record.violationsExpireAt.Add(-(flaggedViolationCount - 1) * m.period), record.lastViolation
	}
	return time.Time{}, nil
}

func (m *Monitor) countRequest(peer signing.PublicKey) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	record := m.getRecord(peer)
	if addToBucket(&record.requestsExpireAt, m.requestInterval/maxRequestCount, m.requestInterval) {
		m.addViolation(record, fmt.Errorf("%w: peer=%s requestCount exceeds limit=%d in interval=%v", errFlood, peer, maxRequestCount, m.requestInterval))
	}
}

// CheckPeer returns the last violation of peer while it is flagged, and nil otherwise.
func (m *Monitor) CheckPeer(peer signing.PublicKey) error {
	if expiry, lastViolation := m.readFlag(peer); time.Until(expiry) > 0 {
		return lastViolation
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
