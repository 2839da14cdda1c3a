package epoch

import (
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/signing"
)

// maxDeferredBytes bounds the change sets and signatures in a messageBuffer.
const maxDeferredBytes = 2 * MaxChangeSetBytes

type deferredMessage struct {
	from    signing.PublicKey
	message *Message
}

// messageBuffer holds messages of later epochs: the latest of each sender and kind.
// Dropping one costs time only, as losing it would.
type messageBuffer struct {
	entries   []deferredMessage
	byteCount int
}

func (b *messageBuffer) add(from signing.PublicKey, message *Message) {
	b.entries = slices.DeleteFunc(b.entries, func(entry deferredMessage) bool {
		isReplaced := entry.message.Kind == message.Kind && entry.from == from
		if isReplaced {
			b.byteCount -= entry.message.estimateBytes()
		}
		return isReplaced
	})
	if size := message.estimateBytes(); b.byteCount+size <= maxDeferredBytes {
		b.entries = append(b.entries, deferredMessage{from, message})
		b.byteCount += size
	}
}

// take removes and returns the messages of epochs up to epoch, in order of arrival.
func (b *messageBuffer) take(epoch uint64) (taken []deferredMessage) {
	b.entries = slices.DeleteFunc(b.entries, func(entry deferredMessage) bool {
		if entry.message.Epoch > epoch {
			return false
		}
		taken = append(taken, entry)
		b.byteCount -= entry.message.estimateBytes()
		return true
	})
	return taken
}

// estimateBytes returns the size of the variable-length fields of m.
func (m *Message) estimateBytes() int {
	const signatureBytes = 84
	size := len(m.ChangeSet) + 4*len(m.RelayTo)
	if m.Entry != nil {
		size += signatureBytes * len(m.Entry.Signatures)
	}
	if m.Quorum != nil {
		size += signatureBytes * len(m.Quorum.Signatures)
	}
	if m.Lock != nil {
		size += signatureBytes * len(m.Lock.Prepares.Signatures)
	}
	return size
}
