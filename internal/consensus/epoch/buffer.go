package epoch

import (
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/aggregate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// signatureBytes is the size of one voter's share of a quorum.
const signatureBytes = 84

type deferredMessage struct {
	from    signing.PublicKey
	message *Message
}

// messageBuffer holds messages of later epochs: the latest of each sender and kind.
// Dropping one costs time only, as losing it would.
type messageBuffer struct{ entries []deferredMessage }

// add keeps message if its sender stays within its own budget, which fits a small change set
// and four quorums of voterCount voters, so that no sender displaces another.
func (b *messageBuffer) add(from signing.PublicKey, message *Message, voterCount int) {
	byteCount := message.estimateBytes()
	b.entries = slices.DeleteFunc(b.entries, func(entry deferredMessage) bool {
		if entry.from == from && entry.message.Kind != message.Kind {
			byteCount += entry.message.estimateBytes()
		}
		return entry.from == from && entry.message.Kind == message.Kind
	})
	if byteCount <= MaxInlineBytes+4*voterCount*signatureBytes {
		b.entries = append(b.entries, deferredMessage{from, message})
	}
}

// take removes and returns the messages of epochs up to epoch, in order of arrival.
func (b *messageBuffer) take(epoch uint64) (taken []deferredMessage) {
	b.entries = slices.DeleteFunc(b.entries, func(entry deferredMessage) bool {
		if entry.message.Epoch > epoch {
			return false
		}
		taken = append(taken, entry)
		return true
	})
	return taken
}

// estimateBytes returns the size of the variable-length fields of m.
func (m *Message) estimateBytes() int {
	size := len(m.ChangeSet) + 4*len(m.RelayTo) + estimateQuorumBytes(m.Entry) + estimateQuorumBytes(m.Quorum)
	if m.Lock != nil {
		size += estimateQuorumBytes(&m.Lock.Prepares)
	}
	return size
}

// estimateQuorumBytes omits the size of a valid sum, which does not vary.
func estimateQuorumBytes(quorum *certificate.Quorum) (size int) {
	if quorum == nil {
		return 0
	}
	if quorum.Aggregate != nil {
		size = len(quorum.Aggregate.Signers) + max(0, len(quorum.Aggregate.Sum)-aggregate.ShareBytes)
	}
	return size + signatureBytes*len(quorum.Signatures)
}
