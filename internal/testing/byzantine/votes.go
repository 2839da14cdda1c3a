package byzantine

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/voter"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// editOwnVotes passes each epoch message that carries the cheat's own vote through
// edit, which returns the messages to send. edit may modify its argument.
func (c *cheat) editOwnVotes(edit func(to signing.PublicKey, message *epoch.Message, original []byte) [][]byte) {
	c.editMessage = func(to signing.PublicKey, method string, encoded []byte) [][]byte {
		if method == voter.MethodMessage || method == voter.MethodBulkMessage {
			if message, err := epoch.ParseMessage(encoded); err == nil && message.Vote != nil && message.Vote.Voter == c.key.Public() {
				return edit(to, message, encoded)
			}
		}
		return [][]byte{encoded}
	}
}

// signForHeader returns the encoding of message, with its vote signed for another header.
func (c *cheat) signForHeader(message *epoch.Message, headerHash signing.Hash) []byte {
	message.Vote.Vote.HeaderHash = headerHash
	message.Vote.Signature = signing.Sign(c.key, c.archiveID, message.Vote.Vote).Signature
	return signing.Encode(message)
}

func equivocateVotes(c *cheat) {
	c.editOwnVotes(func(_ signing.PublicKey, message *epoch.Message, original []byte) [][]byte {
		if message.Kind != epoch.KindVote {
			return [][]byte{original}
		}
		return [][]byte{original, c.signForHeader(message, signing.HashValue("byzantine-header/1", message.Vote.Vote.HeaderHash))}
	})
}

// splitProposals gives the voters with an odd operator index a second valid header.
func splitProposals(c *cheat) {
	c.editOwnVotes(func(to signing.PublicKey, message *epoch.Message, original []byte) [][]byte {
		if message.Kind != epoch.KindProposal || c.getLedgerState().Members.Servers[c.findServerIndex(to)].OperatorIndex%2 == 0 {
			return [][]byte{original}
		}
		message.Header.UnixMilli++
		message.Lock = nil
		return [][]byte{c.signForHeader(message, message.Header.Hash())}
	})
}

// omitSavedFiles keeps presenting the first manifest that the cheat saw, as if later saves had not
// happened. Its attestations lie after it has proposed, so that the proposal is tested first, or after
// two minutes without a turn.
func omitSavedFiles(c *cheat) {
	var first atomic.Pointer[certificate.Header]
	var hasProposed atomic.Bool
	var forgedHashes sync.Map                           // Genuine header hash -> forged header hash.
	proposalDeadline := time.Now().Add(2 * time.Minute) // Not accelerated, so a short test needs a forged proposal.
	c.editStatement = func(statement *attestation.Statement) {
		first.CompareAndSwap(nil, &c.getLedgerState().Header)
		if hasProposed.Load() || time.Now().After(proposalDeadline) {
			statement.ManifestRoot = first.Load().ManifestRoot
		}
	}
	c.editOwnVotes(func(_ signing.PublicKey, message *epoch.Message, original []byte) [][]byte {
		old := first.Load()
		if message.Kind == epoch.KindProposal && old != nil && old.ManifestRoot != c.getLedgerState().Header.ManifestRoot {
			message.Header.ManifestRoot, message.Header.FileCount, message.Header.ByteCount = old.ManifestRoot, old.FileCount, old.ByteCount
			message.Lock = nil
			forgedHashes.Store(message.Vote.Vote.HeaderHash, message.Header.Hash())
			hasProposed.Store(true)
		}
		if forgedHash, found := forgedHashes.Load(message.Vote.Vote.HeaderHash); found {
			return [][]byte{c.signForHeader(message, forgedHash.(signing.Hash))}
		}
		return [][]byte{original}
	})
}
