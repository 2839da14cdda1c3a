package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// methodDialBack takes the caller's peer address. The response is one byte if the caller answers
	// there, and empty otherwise. It gives no reason, so it cannot be used to scan the peer's network.
	methodDialBack   = "transport.dial-back/1"
	maxDialBackBytes = 300
	// dialBackOperatorCount is the number of other operators that one check asks.
	dialBackOperatorCount = 3
)

// CheckInbound returns an error unless a server of another operator can dial this one at address.
// An open link does not show that, since this server may have dialed it. There is nothing to check
// while no other operator votes.
func (t *Transport) CheckInbound(ctx context.Context, address string) error {
	members := t.config.Members()
	index, isMember := members.FindServer(t.self)
	if !isMember {
		return ErrNotMember
	}
	operatorIndex := members.Servers[index].OperatorIndex
	if slices.Equal(members.VoterSet(), membership.VoterSet{members.Operators[operatorIndex].Voter}) {
		return nil
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	peers := t.selectDialers(members, operatorIndex)
	results := make(chan bool, len(peers))
	for _, peer := range peers {
		calls.Go(func() {
			response, err := t.Call(ctx, peer, methodDialBack, []byte(address))
			results <- err == nil && len(response) > 0
		})
	}
	for range peers {
		if <-results {
			return nil
		}
	}
	return fmt.Errorf("none of operatorCount=%d other operators reached this server at address=%s; check peer.address and the firewall", len(peers), address)
}

// selectDialers returns random reachable servers of distinct operators other than ownOperator.
func (t *Transport) selectDialers(members *membership.Membership, ownOperator int) (peers []signing.PublicKey) {
	isUsed := map[int]bool{ownOperator: true}
	for _, index := range rand.Perm(len(members.Servers)) {
		server := members.Servers[index]
		if len(peers) < dialBackOperatorCount && server.State == membership.ServerActive && !isUsed[server.OperatorIndex] && t.IsReachable(server.Key) {
			isUsed[server.OperatorIndex] = true
			peers = append(peers, server.Key)
		}
	}
	return peers
}

// dialBack presents a new key, so that the caller does not take the connection for a link to this server.
func (t *Transport) dialBack(ctx context.Context, from signing.PublicKey, address []byte) ([]byte, error) {
	certificate, err := newCertificate(signing.GenerateKey())
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	plain, err := t.config.Dial(ctx, string(address))
	if err != nil {
		return nil, nil
	}
	defer func() { _ = plain.Close() }()
	settings := t.newTLSConfig()
	settings.Certificates = []tls.Certificate{certificate}
	key, err := readPeerKey(ctx, tls.Client(plain, settings))
	if err != nil || key != from {
		return nil, nil
	}
	return []byte{1}, nil
}
