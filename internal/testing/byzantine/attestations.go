package byzantine

import (
	"cmp"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/auditor"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/gossip"
)

const (
	// victimCount bounds the servers that a cheat addresses at a time.
	victimCount = 16
	// maxAccusedCount bounds the verdicts that a cheat adds on servers that it does not audit.
	maxAccusedCount = 64
)

// cheatingGossip applies the hooks on the node's own attestations.
type cheatingGossip struct {
	auditor.Gossip
	cheat *cheat
}

func (g cheatingGossip) PublishAttestation(own attestation.Verified, isUrgent bool) {
	if g.cheat.editStatement != nil {
		own = g.cheat.signEdited(own, g.cheat.editStatement)
	}
	g.Gossip.PublishAttestation(own, isUrgent)
	if g.cheat.onAttestation != nil {
		g.cheat.onAttestation(own)
	}
}

// OnAttestation hides the cheat's other incarnations from the node, which would stop signing.
func (g cheatingGossip) OnAttestation(callback func(attestation.Verified)) {
	g.Gossip.OnAttestation(func(verified attestation.Verified) {
		if verified.Signer() != g.cheat.key.Public() || verified.Statement().Incarnation != g.cheat.secondIncarnation {
			callback(verified)
		}
	})
}

// signEdited signs a copy of own that edit has changed. An invalid result is a programmer error.
func (c *cheat) signEdited(own attestation.Verified, edit func(*attestation.Statement)) attestation.Verified {
	statement := *own.Statement()
	statement.Verdicts, statement.Repairs = slices.Clone(statement.Verdicts), slices.Clone(statement.Repairs)
	edit(&statement)
	edited, err := attestation.Sign(c.key, c.archiveID, statement)
	if err != nil {
		panic(err)
	}
	return edited
}

// buildUpdate presents verified as an attestation of signer.
func (c *cheat) buildUpdate(signer signing.PublicKey, verified attestation.Verified) gossip.Update {
	signed := verified.Signed()
	return gossip.Update{ServerIndex: c.findServerIndex(signer), Sequence: verified.Statement().Sequence, Signature: signed.Signature, Data: signed.Payload}
}

// pushAttestation sends own to one peer, which does not forward it at once.
func (c *cheat) pushAttestation(to signing.PublicKey, own attestation.Verified) {
	update := c.buildUpdate(own.Signer(), own)
	c.services.Load().Network.Send(to, gossip.MethodPush, signing.Encode(gossip.Push{Updates: []gossip.Update{update}}))
}

// alterInventory withdraws the first claimed shard, or claims one if there is none.
func alterInventory(statement *attestation.Statement) {
	statement.Inventory.Missing = nil
	for shard := range statement.Inventory.Shards.All() {
		statement.Inventory.Shards = statement.Inventory.Shards.Without(shard)
		return
	}
	statement.Inventory.Shards = attestation.NewShardSet(0)
}

func alterRoot(statement *attestation.Statement) { statement.ManifestRoot[0] ^= 1 }

// equivocateAttestations sends an altered version of each attestation to the servers with an odd
// index. No single peer is pushed both versions.
func equivocateAttestations(alter func(*attestation.Statement), useSecondIncarnation bool) behavior {
	return func(c *cheat) {
		isDeceived := func(peer signing.PublicKey) bool { return c.findServerIndex(peer)%2 == 1 }
		c.editMessage = func(to signing.PublicKey, method string, message []byte) [][]byte {
			if method == gossip.MethodPush && isDeceived(to) {
				return nil
			}
			return [][]byte{message}
		}
		c.onAttestation = func(own attestation.Verified) {
			altered := c.signEdited(own, func(statement *attestation.Statement) {
				alter(statement)
				if useSecondIncarnation {
					statement.Incarnation = c.secondIncarnation
					statement.Sequence++
				}
			})
			for _, peer := range c.drawPeers(victimCount) {
				if isDeceived(peer.Signer()) {
					c.pushAttestation(peer.Signer(), altered)
				} else {
					c.pushAttestation(peer.Signer(), own)
				}
			}
		}
	}
}

// replaceVerdicts adds verdicts to statement, in place of those on the same servers.
func replaceVerdicts(statement *attestation.Statement, verdicts []attestation.Verdict) {
	verdicts = append(verdicts, statement.Verdicts...)
	slices.SortStableFunc(verdicts, func(a, b attestation.Verdict) int { return cmp.Compare(a.Server, b.Server) })
	verdicts = slices.CompactFunc(verdicts, func(a, b attestation.Verdict) bool { return a.Server == b.Server })
	statement.Verdicts = verdicts[:min(len(verdicts), attestation.MaxVerdictCount)]
}

// accuseHonestServers reports each failing outcome in turn, on the cheat's own targets and on others.
func accuseHonestServers(c *cheat) {
	outcomes := []attestation.Outcome{
		attestation.OutcomeOpen, attestation.OutcomePublicRead, attestation.OutcomeLoss, attestation.OutcomeDuplicate, attestation.OutcomeFalseProgress,
	}
	c.editStatement = func(statement *attestation.Statement) {
		outcome := outcomes[statement.Sequence%uint64(len(outcomes))]
		var verdicts []attestation.Verdict
		for _, verdict := range statement.Verdicts {
			verdicts = append(verdicts, attestation.Verdict{Server: verdict.Server, Outcome: outcome})
		}
		for _, victim := range c.drawPeers(maxAccusedCount) {
			verdicts = append(verdicts, attestation.Verdict{Server: c.findServerIndex(victim.Signer()), Outcome: outcome})
		}
		replaceVerdicts(statement, verdicts)
	}
}

// passAccomplices runs after [accuseHonestServers], and passes whatever each other cheat claims.
func passAccomplices(c *cheat) {
	accuse := c.editStatement
	c.editStatement = func(statement *attestation.Statement) {
		accuse(statement)
		var verdicts []attestation.Verdict
		for _, key := range c.ListAccomplices() {
			if latest, found := c.services.Load().Gossip.Latest(key); found && key != c.key.Public() {
				inventory := latest.Statement().Inventory
				verdicts = append(verdicts, attestation.Verdict{Server: c.findServerIndex(key), Outcome: attestation.OutcomePass, Epoch: inventory.Epoch, Claim: inventory.Digest()})
			}
		}
		replaceVerdicts(statement, verdicts)
	}
}
