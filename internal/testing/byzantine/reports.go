package byzantine

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/gossip"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
)

// reportOffers announces false reports through gossip, and serves them to the peers that fetch them.
type reportOffers struct {
	cheat   *cheat
	encoded sync.Map // gossip.ReportID without its rank -> []byte
}

func (c *cheat) offerReports() *reportOffers {
	offers := &reportOffers{cheat: c}
	c.handlerWrappers[gossip.MethodFetch] = func(next transport.Handler) transport.Handler {
		return func(ctx context.Context, from signing.PublicKey, request []byte) ([]byte, error) {
			id, err := signing.Decode[gossip.ReportID](request)
			id.Rank = 0
			if encoded, found := offers.encoded.Load(id); err == nil && found {
				return encoded.([]byte), nil
			}
			return next(ctx, from, request)
		}
	}
	return offers
}

func (o *reportOffers) announce(kind gossip.ReportKind, victim signing.PublicKey, report any) {
	id := gossip.ReportID{Kind: kind, ServerIndex: o.cheat.findServerIndex(victim)}
	o.encoded.Store(id, signing.Encode(report))
	if kind == gossip.ReportLoss {
		id.Rank = uint64(time.Now().UnixMilli())
	}
	for _, peer := range o.cheat.drawPeers(victimCount) {
		o.cheat.services.Load().Network.Send(peer.Signer(), gossip.MethodAnnounce, signing.Encode([]gossip.ReportID{id}))
	}
}

// evidenceBuilder returns false evidence from two genuine attestations of one honest server. They may be equal.
type evidenceBuilder func(c *cheat, earlier, latest attestation.Verified) []evidence.Evidence

func offerEvidence(build evidenceBuilder) behavior {
	return func(c *cheat) {
		offers, firstSeen := c.offerReports(), make(map[signing.PublicKey]attestation.Verified)
		c.repeatTask(c.policy.AuditInterval/3, func(context.Context) {
			for _, latest := range c.drawPeers(1) {
				if firstSeen[latest.Signer()].IsZero() {
					firstSeen[latest.Signer()] = latest
				}
				candidates := build(c, firstSeen[latest.Signer()], latest)
				offers.announce(gossip.ReportEvidence, latest.Signer(), candidates[rand.IntN(len(candidates))])
			}
		})
	}
}

// forgeEvidence attributes to the victim statements that it never signed.
func forgeEvidence(c *cheat, _, latest attestation.Verified) []evidence.Evidence {
	signedByCheat := c.signEdited(latest, alterRoot).Signed()
	signedByCheat.Signer = latest.Signer()
	withCopiedSignature := signedByCheat
	withCopiedSignature.Signature = latest.Signed().Signature
	response := signing.Sign(c.key, c.archiveID, challenge.Response{Answers: []challenge.Answer{{Status: challenge.StatusProven, Size: 1}}})
	response.Signer = latest.Signer()
	return []evidence.Evidence{
		evidence.NewDoubleAttestation(c.archiveID, latest.Signed(), signedByCheat),
		evidence.NewDoubleAttestation(c.archiveID, latest.Signed(), withCopiedSignature),
		evidence.NewWrongRoot(c.archiveID, withCopiedSignature, c.getLedgerState().Header),
		evidence.NewInvalidProof(c.archiveID, response),
	}
}

// replayEvidence combines genuine statements that do not conflict.
func replayEvidence(c *cheat, earlier, latest attestation.Verified) []evidence.Evidence {
	header := c.getLedgerState().Header
	header.ManifestRoot[0] ^= 1
	return []evidence.Evidence{
		evidence.NewDoubleAttestation(c.archiveID, latest.Signed(), latest.Signed()),
		evidence.NewDoubleAttestation(c.archiveID, earlier.Signed(), latest.Signed()),
		evidence.NewWrongRoot(c.archiveID, earlier.Signed(), header),
	}
}

// relabelEvidence names another archive. The cheat lacks the victim's key, so evidence that is valid
// in another archive is left to the tests, which hold every key.
func relabelEvidence(c *cheat, earlier, latest attestation.Verified) []evidence.Evidence {
	candidates := append(forgeEvidence(c, earlier, latest), replayEvidence(c, earlier, latest)...)
	for index := range candidates {
		candidates[index].ArchiveID = signing.HashValue("byzantine-archive/1", c.archiveID)
	}
	return candidates
}
