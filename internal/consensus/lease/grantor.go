package lease

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

// recentEpochCount is the number of epochs by which the receiver of a grant may lag.
const recentEpochCount = 8

// Grantor is a voter's record of its grants and of recent changes. It is safe for concurrent use.
type Grantor struct {
	duration time.Duration

	mutex sync.Mutex
	// epoch is 0 until this process has committed one: an earlier process may have signed the next.
	epoch uint64
	// committed ends with epoch, and proposed covers every proposal for the next one.
	committed []keySet
	proposed  keySet
	// expiresAt is the end of the last grant, and commitAt that of the last one that lacks a part of proposed.
	expiresAt, commitAt time.Time
}

type keySet struct {
	keys map[Key]struct{}
	// isUnlisted means that the epoch changes the voters, or more than MaxKeyCount keys.
	isUnlisted bool
}

// addEpoch reports whether the set has changed.
func (s *keySet) addEpoch(header certificate.Header, entries []manifest.Entry) bool {
	if s.isUnlisted {
		return false
	}
	if s.keys == nil {
		s.keys = map[Key]struct{}{}
	}
	previousCount := len(s.keys)
	for index := 0; index < len(entries) && len(s.keys) <= MaxKeyCount; index++ {
		entry := &entries[index]
		s.keys[ComputeHashKey(entry.Object.ID)] = struct{}{}
		s.keys[ComputeHashKey(entry.Object.SHA256)] = struct{}{}
		for path := entry.Path; path != ""; path = path[:max(strings.LastIndexByte(path, '/'), 0)] {
			s.keys[ComputePathKey(path)] = struct{}{}
		}
	}
	s.isUnlisted = header.ChangesVoters() || len(s.keys) > MaxKeyCount
	return s.isUnlisted || len(s.keys) > previousCount
}

// NewGrantor returns the grantor of a process that starts at now, and assumes that its predecessor
// has just made a grant. Grants last at most 0.4 of roundTimeout, so that they end no round.
func NewGrantor(now time.Time, roundTimeout time.Duration) *Grantor {
	duration := min(MaxDuration, roundTimeout*2/5)
	return &Grantor{duration: duration, expiresAt: now.Add(duration)}
}

// Duration returns that of every grant in this archive.
func (g *Grantor) Duration() time.Duration { return g.duration }

// RecordProposal is called before any vote for header, which changes entries.
func (g *Grantor) RecordProposal(header certificate.Header, entries []manifest.Entry) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if header.Epoch > g.epoch && g.proposed.addEpoch(header, entries) {
		g.commitAt = g.expiresAt
	}
}

// RecordCommit is called before any proposal for the epoch after header.
func (g *Grantor) RecordCommit(header certificate.Header, entries []manifest.Entry) {
	var changed keySet
	changed.addEpoch(header, entries)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if header.Epoch != g.epoch+1 {
		g.committed = nil
	}
	g.committed = append(g.committed[max(0, len(g.committed)+1-recentEpochCount):], changed)
	g.epoch, g.proposed = header.Epoch, keySet{}
}

// IssueGrant returns nil if the changes of the epoch after ledgerEpoch cannot be listed.
func (g *Grantor) IssueGrant(now time.Time, ledgerEpoch uint64) *Grant {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.epoch == 0 || g.epoch < ledgerEpoch || g.proposed.isUnlisted {
		return nil
	}
	grant := &Grant{Duration: g.duration, BaseEpoch: g.epoch, ChangedKeys: slices.Collect(maps.Keys(g.proposed.keys))}
	for _, changed := range slices.Backward(g.committed) {
		if changed.isUnlisted || len(grant.ChangedKeys)+len(changed.keys) > MaxKeyCount {
			break
		}
		grant.BaseEpoch--
		grant.ChangedKeys = slices.AppendSeq(grant.ChangedKeys, maps.Keys(changed.keys))
	}
	if expiresAt := now.Add(g.duration); expiresAt.After(g.expiresAt) {
		g.expiresAt = expiresAt
	}
	return grant
}

// ComputeCommitDelay returns how long the voter must still wait before it signs a commit. It is at most one grant's duration.
func (g *Grantor) ComputeCommitDelay(now time.Time) time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return max(g.commitAt.Sub(now), 0)
}
