package gossip

import (
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
)

// maxReplacedClaimBytes bounds the result of [Service.ListAuditedPredecessors].
const maxReplacedClaimBytes = 8 << 20

// replacedClaim is the last attestation of a server with one claim. Passes refer to that claim until they are renewed.
type replacedClaim struct {
	signed     attestation.Signed
	digest     attestation.ClaimDigest
	replacedAt time.Time
}

// listClaimsReplacedBy returns the replaced claims of next, which succeeds r.
func (r *record) listClaimsReplacedBy(next *record, passLifetime time.Duration) []replacedClaim {
	claims := slices.DeleteFunc(slices.Clone(r.replacedClaims), func(claim replacedClaim) bool { return next.receivedAt.Sub(claim.replacedAt) > passLifetime })
	inventory := &r.verified.Statement().Inventory
	if r.latest.sequence < next.latest.sequence && !inventory.HasSameClaim(&next.verified.Statement().Inventory) {
		claims = append(claims, replacedClaim{r.latest.signed, inventory.Digest(), next.receivedAt})
	}
	return slices.Delete(claims, 0, max(0, len(claims)-attestation.MaxPredecessorCount))
}

// ListAuditedPredecessors returns the earlier attestations whose claims the latest verdicts refer to.
// Without them, a client gives no holder credit to a server whose claim changed since its last audits.
func (s *Service) ListAuditedPredecessors() (predecessors []attestation.Signed) {
	type auditedClaim struct {
		serverIndex uint32
		digest      attestation.ClaimDigest
	}
	isAudited, byteCount := map[auditedClaim]bool{}, 0
	records := s.store.copyRecords(len(s.config.Ledger.Current().Members.Servers))
	for _, held := range records {
		if held != nil {
			for _, verdict := range held.verified.Statement().Verdicts {
				isAudited[auditedClaim{verdict.Server, verdict.Claim}] = true
			}
		}
	}
	for index, held := range records {
		if held == nil {
			continue
		}
		for _, claim := range held.replacedClaims {
			if isAudited[auditedClaim{uint32(index), claim.digest}] && byteCount < maxReplacedClaimBytes {
				predecessors, byteCount = append(predecessors, claim.signed), byteCount+len(claim.signed.Payload)
			}
		}
	}
	return predecessors
}
