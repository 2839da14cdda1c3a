package gossip

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// ErrWithheld is wrapped by the error of [Service.CheckRelay] for a peer that answers, but without the attestation.
var ErrWithheld = errors.New("it does not serve an attestation that it was sent")

// findViolation returns an error if a served report is in a format that this release knows, and does
// not verify. A server verifies a report each time it serves it, so a damaged disk cannot cause that.
func (s *Service) findViolation(kind ReportKind, encoded []byte) error {
	_, err := verifyReport(s.config.ArchiveID, kind, encoded)
	if err == nil || kind >= reportKindCount || errors.Is(err, signing.ErrMalformed) {
		return nil
	}
	if kind == ReportEvidence {
		decoded, decodeErr := signing.Decode[evidence.Evidence](encoded)
		if decodeErr != nil || decoded.Version != evidence.Version || decoded.Kind > evidence.KindWrongRoot {
			return nil
		}
	}
	return err
}

// CheckReport fetches the report id from peer. violation is nil unless peer serves one that no
// released server would. A refusal or a timeout is no violation.
func (s *Service) CheckReport(ctx context.Context, peer signing.PublicKey, id ReportID) (encoded []byte, violation error) {
	if !s.reports.lacks(id) {
		return nil, nil
	}
	if encoded, err := s.config.Network.Call(ctx, peer, MethodFetch, signing.Encode(id)); err == nil {
		return encoded, s.findViolation(id.Kind, encoded)
	}
	return nil, nil
}

// CheckRelay returns an error unless peer serves this server's latest attestation in an exchange,
// after it has been sent that attestation if it lacked it. It returns nil before the first attestation.
func (s *Service) CheckRelay(ctx context.Context, peer signing.PublicKey) error {
	index, isMember := s.config.Ledger.Current().Members.FindServer(s.self)
	own, hasAttested := s.Latest(s.self)
	if !isMember || !hasAttested {
		return nil
	}
	if isServed, err := s.requestOwnAttestation(ctx, peer, index, own); isServed || err != nil {
		return err
	}
	// A call, unlike a one-way push, returns after the peer has stored the attestation.
	if _, err := s.config.Network.Call(ctx, peer, MethodPush, signing.Encode(Push{Updates: []Update{newFullUpdate(index, own)}})); err != nil {
		return err
	}
	if isServed, err := s.requestOwnAttestation(ctx, peer, index, own); isServed || err != nil {
		return err
	}
	return fmt.Errorf("%w: sequence=%d", ErrWithheld, own.Statement().Sequence)
}

// requestOwnAttestation sends a digest that refuses every attestation but that of this server, at
// index. It reports whether peer returns expected, or one that this server has signed since.
func (s *Service) requestOwnAttestation(ctx context.Context, peer signing.PublicKey, index int, expected attestation.Verified) (bool, error) {
	state := s.config.Ledger.Current()
	_, reportsHash := s.reports.summarize()
	digest := bytes.Repeat(appendDigestEntry(nil, digestEntry{state: digestRefused}), index)
	request := ExchangeRequest{
		Epoch: state.Header.Epoch, Salt: rand.Uint64(), ReportsHash: reportsHash, Digest: appendDigestEntry(digest, digestEntry{state: digestEmpty}),
	}
	response, _, err := s.callExchange(ctx, peer, request, index+1)
	position := slices.IndexFunc(response.Updates, func(update Update) bool { return int(update.ServerIndex) == index })
	if position < 0 {
		return false, err
	}
	served := attestation.Signed{Signer: s.self, Signature: response.Updates[position].Signature, Payload: response.Updates[position].Data}
	if isSameEnvelope(served, expected.Signed()) {
		return true, err
	}
	later, verifyErr := attestation.Verify(s.config.ArchiveID, served)
	return verifyErr == nil && later.Statement().Incarnation == expected.Statement().Incarnation && later.Statement().Sequence > expected.Statement().Sequence, err
}
