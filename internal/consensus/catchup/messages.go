package catchup

import (
	"context"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
)

// The peer methods. docs/design/formats/manifest.md describes their use.
const (
	statusMethod      = "catchup.status/1"      // statusRequest -> status
	epochMethod       = "catchup.epoch/1"       // epoch -> epochResponse
	snapshotMethod    = "catchup.snapshot/1"    // snapshotRequest -> snapshotResponse
	pagesMethod       = "catchup.pages/1"       // array of hashes -> array of pages
	ancestorsMethod   = "catchup.ancestors/1"   // ancestorsRequest -> array of header hashes
	certificateMethod = "catchup.certificate/1" // epoch -> certificate.Certificate
	haltedMethod      = "catchup.halted/1"      // status -> no payload
	recoveredMethod   = "catchup.recovered/1"   // certificate.Chain -> no payload
	locateMethod      = "catchup.locate/1"      // protocol.Digest -> a live path, or the empty string
)

const maxRequestBytes = 16 << 10

type status struct {
	Epoch uint64 `cbor:"1,keyasint"`
	// IsReady is false while the server is itself catching up after a start.
	IsReady    bool          `cbor:"2,keyasint,omitempty"`
	HeaderHash *signing.Hash `cbor:"9,keyasint,omitempty"`
}

type statusRequest struct{}

// epochResponse is sent with a raw Set, which saves the server from decoding it.
type epochResponse[Set changeset.Set | cbor.RawMessage] struct {
	Certificate certificate.Certificate `cbor:"1,keyasint"`
	Set         Set                     `cbor:"2,keyasint"`
}

type snapshotRequest struct {
	AfterEpoch     uint64       `cbor:"1,keyasint"`
	MembershipRoot signing.Hash `cbor:"2,keyasint"`
	// OwnEpoch is that of the header whose ancestry the answer proves.
	OwnEpoch     uint64 `cbor:"3,keyasint,omitempty"`
	OmitsMembers bool   `cbor:"4,keyasint,omitempty"`
}

type ancestorsRequest struct {
	Start uint64 `cbor:"1,keyasint"`
	Count uint64 `cbor:"2,keyasint"`
}

type snapshotResponse struct {
	Chain certificate.Chain `cbor:"1,keyasint"`
	// Members is absent if it has the requested root, or if the chain is partial.
	Members *membership.Membership `cbor:"2,keyasint,omitempty"`
	// IsPartial means that Chain ends at a transition before the server's epoch.
	IsPartial bool `cbor:"3,keyasint,omitempty"`
}

func (s *Service) registerHandlers() {
	registerHandler(s.network, statusMethod, transport.PriorityHigh, func(statusRequest) (status, error) { return s.getStatus(), nil })
	registerWaitingHandler(s.network, epochMethod, transport.PriorityBulk, s.serveEpoch)
	registerHandler(s.network, snapshotMethod, transport.PriorityBulk, s.serveSnapshot)
	registerHandler(s.network, pagesMethod, transport.PriorityBulk, s.servePages)
	registerHandler(s.network, ancestorsMethod, transport.PriorityBulk, func(request ancestorsRequest) ([]signing.Hash, error) {
		return s.ledger.Current().History.ListHeaderHashes(context.Background(), request.Start, request.Count)
	})
	registerHandler(s.network, certificateMethod, transport.PriorityBulk, s.ledger.Certificate)
	s.network.Handle(haltedMethod, transport.Options{MaxBytes: maxRequestBytes, Priority: transport.PriorityNormal}, s.serveHaltNotice)
	s.network.Handle(recoveredMethod, transport.Options{MaxBytes: maxRecoveryNoticeBytes, Priority: transport.PriorityBulk}, s.serveRecoveryNotice)
	registerHandler(s.network, locateMethod, transport.PriorityNormal, s.serveLocation)
}

func registerHandler[Request, Response any](network transport.Network, method string, priority transport.Priority, serve func(Request) (Response, error)) {
	registerWaitingHandler(network, method, priority, func(_ context.Context, request Request) (Response, error) { return serve(request) })
}

func registerWaitingHandler[Request, Response any](network transport.Network, method string, priority transport.Priority, serve func(context.Context, Request) (Response, error)) {
	options := transport.Options{MaxBytes: maxRequestBytes, Priority: priority}
	network.Handle(method, options, func(ctx context.Context, _ signing.PublicKey, data []byte) ([]byte, error) {
		request, err := signing.Decode[Request](data)
		if err != nil {
			return nil, err
		}
		response, err := serve(ctx, request)
		if err != nil {
			return nil, err
		}
		return signing.Encode(response), nil
	})
}

func callPeer[Response any](ctx context.Context, s *Service, peer signing.PublicKey, method string, request any) (response Response, err error) {
	data, err := s.network.Call(ctx, peer, method, signing.Encode(request))
	if err == nil {
		s.receivedBytes.Add(float64(len(data)))
		response, err = signing.Decode[Response](data)
	}
	if err != nil {
		err = fmt.Errorf("%s on server %s: %w", method, peer, err)
	}
	return response, err
}

func (s *Service) getStatus() status {
	state := s.ledger.Current()
	return status{Epoch: state.Header.Epoch, IsReady: wakeup.IsClosed(s.ready), HeaderHash: &state.HeaderHash}
}

func (s *Service) serveEpoch(ctx context.Context, epoch uint64) (response epochResponse[cbor.RawMessage], err error) {
	s.waitForNextEpoch(ctx, epoch)
	response.Certificate, err = s.ledger.Certificate(epoch)
	if err == nil {
		response.Set, err = s.ledger.EncodedChangeSet(epoch)
	}
	return response, err
}

func (s *Service) serveSnapshot(request snapshotRequest) (snapshotResponse, error) {
	state := s.ledger.Current()
	chain, err := s.ledger.ChainTo(state, request.AfterEpoch, certificate.MaxChainPartBytes)
	if err == nil && request.OwnEpoch != request.AfterEpoch {
		chain.Ancestry, err = state.History.Prove(request.OwnEpoch, chain.Latest.Header)
	}
	if err != nil {
		return snapshotResponse{}, err
	}
	response := snapshotResponse{Chain: chain, IsPartial: chain.Latest.Header.Epoch < state.Header.Epoch}
	if !response.IsPartial && !request.OmitsMembers && request.MembershipRoot != state.Header.MembershipRoot {
		response.Members = state.Members
	}
	return response, nil
}

func (s *Service) servePages(hashes []signing.Hash) ([][]byte, error) {
	if len(hashes) > ledger.MaxFetchedPageCount {
		return nil, fmt.Errorf("pageCount=%d exceeds the limit of %d", len(hashes), ledger.MaxFetchedPageCount)
	}
	pages := make([][]byte, len(hashes))
	for index, hash := range hashes {
		var err error
		pages[index], err = s.ledger.EncodedPage(hash)
		if err != nil {
			return nil, err
		}
	}
	return pages, nil
}

func (s *Service) serveLocation(digest protocol.Digest) (string, error) {
	record, exists, err := s.ledger.LookupHash(digest.Hash, digest.IsSHA256)
	if !exists || !record.IsLive() {
		return "", err
	}
	return record.Path, nil
}
