package ledger

import (
	"encoding/binary"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Key prefixes. Integers in keys are big-endian. Every key that starts with "i" describes the
// current epoch only, and changes atomically.
const (
	ancestorPrefix    = "a"  // level, index -> value of a certificate.AncestorNode
	certificatePrefix = "c"  // epoch -> certificate.Certificate
	emptyEpochPrefix  = "e"  // epoch -> certificate.Certificate, if the epoch is recent and its change set empty
	garbagePrefix     = "g"  // time in nanoseconds, first hash, perhaps deletedMarker -> hashes of pages that may be unreferenced
	aliasPrefix       = "ia" // ID, location -> nothing: a readable version other than that of the ObjectRecord
	sha256Prefix      = "ih" // SHA-256 -> ID
	exceptionPrefix   = "im" // ID -> nothing: a staged object whose record is not pending
	objectPrefix      = "io" // ID -> indexRecord
	purgePrefix       = "ip" // ID -> nothing: an object with a purged version
	shardPrefix       = "is" // shard -> ShardSummary
	sequencePrefix    = "iv" // write number -> nothing: see writeSequence
	pagePrefix        = "p"  // hash -> manifest page
	discardedPrefix   = "r"  // ID -> indexRecord: an object that left a stage without being committed
	setPrefix         = "s"  // epoch -> changeset.Set, if it is recent and not empty
	transitionPrefix  = "t"  // epoch -> certificate.Transition
	// Earlier releases left keys with the prefix "m", which nothing reads.
)

var (
	firstPrunedEpochKey = []byte("f") // -> the epoch before which no key of certificatePrefix is deleted

	stagesKey  = []byte("iq") // -> stageNumbers
	headKey    = []byte("it") // -> head
	membersKey = []byte("iu") // -> membership.Membership, once it differs from that of the genesis
)

func makeEpochKey(prefix string, epoch uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(prefix), epoch)
}

func makeHashKey(prefix string, hash signing.Hash) []byte {
	return append(append(make([]byte, 0, len(prefix)+len(hash)), prefix...), hash[:]...)
}

// makePrefixEnd returns the first key after every key that starts with prefix, one of the constants above.
func makePrefixEnd(prefix string) []byte {
	end := []byte(prefix)
	end[len(end)-1]++
	return end
}
