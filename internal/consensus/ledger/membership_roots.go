package ledger

import (
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// writeMembershipRoots records both sides of a commit or an import that changes the membership.
func writeMembershipRoots(writes batch, current, next certificate.Header) {
	if current.MembershipRoot == next.MembershipRoot {
		return
	}
	for _, header := range []certificate.Header{current, next} {
		writes.set(makeEpochKey(membershipRootPrefix, header.Epoch), signing.Encode(header.MembershipRoot))
	}
}

// pruneMembershipRoots keeps the records of at least the last [ChangeCertificateCount] changes.
func (l *Ledger) pruneMembershipRoots(writes batch) error {
	oldestKept, err := l.database.findKeyFromEnd([]byte(membershipRootPrefix), makePrefixEnd(membershipRootPrefix), 2*l.changeCertificateCount)
	if oldestKept != nil {
		writes.deleteRange([]byte(membershipRootPrefix), oldestKept)
	}
	return err
}

// FindMembershipRoot returns the membership root of epoch without its certificate. A membership never
// recurs, so the root is known if the nearest records on both sides agree. It is unknown for a future epoch,
// and between two changes that an import skipped or that an earlier release stored.
func (l *Ledger) FindMembershipRoot(epoch uint64) (root signing.Hash, isKnown bool, err error) {
	current := l.Current().Header
	if epoch >= current.Epoch {
		return current.MembershipRoot, epoch == current.Epoch, nil
	}
	decodeInto := func(target *signing.Hash) visitor {
		return func(_, value []byte) (_ bool, err error) {
			*target, err = signing.Decode[signing.Hash](value)
			return false, err
		}
	}
	root, laterRoot := l.genesis.Members.Root(), current.MembershipRoot
	err = l.database.scanBackward([]byte(membershipRootPrefix), makeEpochKey(membershipRootPrefix, epoch+1), decodeInto(&root))
	if err == nil {
		err = l.database.scan(makeEpochKey(membershipRootPrefix, epoch), makeEpochKey(membershipRootPrefix, current.Epoch), decodeInto(&laterRoot))
	}
	return root, err == nil && root == laterRoot, err
}
