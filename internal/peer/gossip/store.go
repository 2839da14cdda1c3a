package gossip

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"sync"
	"time"

	"lukechampine.com/blake3"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// version is one verified attestation, reduced to what gossip compares and relays.
type version struct {
	signed      attestation.Signed
	hash        [2]uint64 // Of the payload.
	sequence    uint64
	incarnation signing.Incarnation
}

func newVersion(verified attestation.Verified) *version {
	signed, statement := verified.Signed(), verified.Statement()
	sum := blake3.Sum256(signed.Payload)
	hash := [2]uint64{binary.BigEndian.Uint64(sum[:]), binary.BigEndian.Uint64(sum[8:])}
	return &version{signed, hash, statement.Sequence, statement.Incarnation}
}

// getTag returns the nonzero value that names v as the base of a delta.
func (v *version) getTag() uint64 { return v.hash[0] | 1 }

func (v *version) summarize(salt uint64) digestEntry {
	return digestEntry{digestHeld, computeFingerprint(v.hash, salt), v.sequence}
}

// supersedes orders all versions of a server, so that every node keeps the same one.
func (v *version) supersedes(other *version) bool {
	return cmp.Or(cmp.Compare(v.sequence, other.sequence), bytes.Compare(v.signed.Payload, other.signed.Payload)) > 0
}

// record is what a node holds of one server. It is immutable.
type record struct {
	verified attestation.Verified
	latest   *version
	// previous is the version that latest replaced, or nil.
	previous *version
	// getDelta returns the delta from previous to latest.
	getDelta   func() []byte
	receivedAt time.Time
	// replacedClaims is oldest first.
	replacedClaims []replacedClaim
}

// listVersions returns the held versions, newest first. r may be nil.
func (r *record) listVersions() []*version {
	switch {
	case r == nil:
		return nil
	case r.previous == nil:
		return []*version{r.latest}
	default:
		return []*version{r.latest, r.previous}
	}
}

// attestationStore holds a record per server index.
type attestationStore struct {
	mutex   sync.Mutex
	records []*record
}

func (a *attestationStore) get(index int) *record {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if index >= len(a.records) {
		return nil
	}
	return a.records[index]
}

// copyRecords returns the records of the first serverCount servers.
func (a *attestationStore) copyRecords(serverCount int) []*record {
	records := make([]*record, serverCount)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	copy(records, a.records)
	return records
}

// put makes added the latest version if it supersedes the held one, and returns the record
// that was held before. delta, if not nil, leads to added from the version with baseTag.
func (a *attestationStore) put(index int, verified attestation.Verified, added *version, baseTag uint64, delta []byte, passLifetime time.Duration) (held *record, isLatest bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if index >= len(a.records) {
		a.records = append(a.records, make([]*record, index+1-len(a.records))...)
	}
	held = a.records[index]
	if held != nil && !added.supersedes(held.latest) {
		return held, false
	}
	next := &record{verified: verified, latest: added, receivedAt: time.Now()}
	if held != nil {
		previous := held.latest
		next.previous, next.replacedClaims = previous, held.listClaimsReplacedBy(next, passLifetime)
		if baseTag == previous.getTag() {
			next.getDelta = func() []byte { return delta }
		} else {
			next.getDelta = sync.OnceValue(func() []byte { return encodeDelta(previous.signed.Payload, added.signed.Payload) })
		}
	}
	a.records[index] = next
	return held, true
}

// hasOperatorMajority reports whether more than half of the storing operators have a server
// whose attestation arrived within maxAge.
func (a *attestationStore) hasOperatorMajority(members *membership.Membership, maxAge time.Duration) bool {
	operators, cutoff := map[int]bool{}, time.Now().Add(-maxAge)
	for index, held := range a.copyRecords(len(members.Servers)) {
		if held != nil && held.receivedAt.After(cutoff) {
			operators[members.Servers[index].OperatorIndex] = true
		}
	}
	return 2*len(operators) > members.StoringOperatorCount()
}

// Latest returns the attestation of key with the highest sequence that this node has seen.
func (s *Service) Latest(key signing.PublicKey) (attestation.Verified, bool) {
	if index, isMember := s.config.Ledger.Current().Members.FindServer(key); isMember {
		if held := s.store.get(index); held != nil {
			return held.verified, true
		}
	}
	return attestation.Verified{}, false
}

// Attestations returns the latest attestation of each server that has one, in index order.
func (s *Service) Attestations() []attestation.Verified {
	records := s.store.copyRecords(len(s.config.Ledger.Current().Members.Servers))
	attestations := make([]attestation.Verified, 0, len(records))
	for _, held := range records {
		if held != nil {
			attestations = append(attestations, held.verified)
		}
	}
	return attestations
}
