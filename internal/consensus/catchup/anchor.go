package catchup

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// maintainAnchor saves the ledger's epoch once in each epoch interval. It saves at once a new
// membership, and each epoch of a sole voter, which no other server needs to have seen.
func (s *Service) maintainAnchor(ctx context.Context) {
	s.introduceAnchorPeers() // Otherwise the first save could drop them.
	policy := s.ledger.Genesis().Policy
	for savedAt := time.Now(); ; {
		anchor, state := s.anchor.Get(), s.ledger.Current()
		if header, saved := state.Header, anchor.Checkpoint.Header; header.Epoch >= max(1, saved.Epoch) {
			isDue := header.MembershipRoot != saved.MembershipRoot || len(state.Voters) == 1 || time.Since(savedAt) >= policy.EpochInterval
			addresses := s.listPeerAddresses(state)
			if (isDue && header.Epoch > saved.Epoch) || !maps.Equal(addresses, anchor.PeerAddresses) || s.anchor.GetSaveError() != nil {
				_ = s.anchor.SaveCheckpoint(state.Checkpoint(), state.Certificate.Commits, addresses) // The store reports a failure.
				savedAt = time.Now()
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-state.Superseded():
		case <-wakeup.AfterTick(policy.AttestationMinInterval):
		}
	}
}

// listPeerAddresses returns the known addresses of the first voters and witnesses, or else of other active servers.
func (s *Service) listPeerAddresses(state *ledger.State) map[signing.PublicKey]string {
	addresses := map[signing.PublicKey]string{}
	add := func(key signing.PublicKey) {
		if key == s.self || len(addresses) == trustfile.SuggestedURLCount {
			return
		}
		if address := s.addresses.GetAddress(key); address != "" {
			addresses[key] = address
		}
	}
	for _, voter := range slices.Concat(state.Voters, state.Members.Witnesses) {
		add(voter)
	}
	for _, server := range state.Members.Servers {
		if server.State == membership.ServerActive {
			add(server.Key)
		}
	}
	return addresses
}

// introduceAnchorPeers gives the transport the anchor's addresses that it lacks, and returns their keys.
func (s *Service) introduceAnchorPeers() []signing.PublicKey {
	addresses := s.anchor.Get().PeerAddresses
	for key, address := range addresses {
		if s.addresses.GetAddress(key) == "" {
			s.addresses.SetAddress(key, address)
		}
	}
	return slices.Collect(maps.Keys(addresses))
}

// AddressBook holds the HOST:PORT of peers. transport.Transport implements it.
type AddressBook interface {
	GetAddress(key signing.PublicKey) string
	SetAddress(key signing.PublicKey, address string)
}

type emptyAddressBook struct{}

func (emptyAddressBook) GetAddress(signing.PublicKey) string  { return "" }
func (emptyAddressBook) SetAddress(signing.PublicKey, string) {}
