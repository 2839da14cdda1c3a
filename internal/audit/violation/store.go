package violation

import (
	"maps"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Failure records that this server, or most auditors of Server, failed it with Outcome.
type Failure struct {
	Server  signing.PublicKey   `cbor:"1,keyasint"`
	Outcome attestation.Outcome `cbor:"2,keyasint"`
	// Expiry is from [attestation.EncodeExpiry].
	Expiry uint64 `cbor:"3,keyasint"`
	// FileLists holds the unproven files of each verdict. The failure stands while MajorityCount of the lists
	// have an unproven file. Incarnation is part of the format, and unused.
	FileLists     [][]content.ID      `cbor:"4,keyasint,omitempty"`
	Incarnation   signing.Incarnation `cbor:"5,keyasint"`
	MajorityCount int                 `cbor:"6,keyasint,omitempty"`
	// IsOwn marks the files that this server found unproven itself, which are stored apart from those of a majority.
	IsOwn bool `cbor:"7,keyasint,omitempty"`
}

type failureKey struct {
	server  signing.PublicKey
	outcome attestation.Outcome
	isOwn   bool
}

func (f *Failure) getKey() failureKey { return failureKey{f.Server, f.Outcome, f.IsOwn} }

// Store holds at most seven failures of each server. Losing it delays a verdict and no more.
// The zero value is empty.
type Store struct {
	// IsChanged is set by any change, and HasNewFailure by one that is not a mere update. Whoever
	// writes the store to disk clears them.
	IsChanged, HasNewFailure bool

	failures map[failureKey]Failure
}

// Add keeps the failure with the later expiry.
func (s *Store) Add(failure Failure) {
	previous, isKnown := s.failures[failure.getKey()]
	if failure.Expiry <= previous.Expiry {
		return
	}
	if s.failures == nil {
		s.failures = map[failureKey]Failure{}
	}
	s.failures[failure.getKey()] = failure
	s.IsChanged, s.HasNewFailure = true, s.HasNewFailure || !isKnown
}

func (s *Store) remove(key failureKey) {
	if _, isKnown := s.failures[key]; isKnown {
		delete(s.failures, key)
		s.IsChanged = true
	}
}

// Encode returns the failures as an unordered array.
func (s *Store) Encode() []byte {
	return signing.Encode(slices.AppendSeq([]Failure{}, maps.Values(s.failures)))
}

// DecodeStore reverses [Store.Encode].
func DecodeStore(encoded []byte) (Store, error) {
	failures, err := signing.Decode[[]Failure](encoded)
	if err != nil {
		return Store{}, err
	}
	store := Store{failures: map[failureKey]Failure{}}
	for _, failure := range failures {
		store.failures[failure.getKey()] = failure
	}
	return store, nil
}
