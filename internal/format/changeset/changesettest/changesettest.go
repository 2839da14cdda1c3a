// Package changesettest signs publications and receipts with the keys of a test archive.
package changesettest

import (
	"cmp"
	"math"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// NeverExpires is the last valid epoch of the receipts that this package signs, and of its publications before format 4.
const NeverExpires = math.MaxUint64

// Add returns the operation that adds data at a path that never existed.
func Add(path string, data []byte) changeset.Operation {
	return changeset.Operation{Kind: changeset.Add, Path: path, Object: content.DescribeBytes(data), ModifiedUnix: 1_700_000_000}
}

// Put returns the add or the replace that makes data the content of path in tree. It panics if tree is unreadable.
func Put(tree manifest.Tree, path string, data []byte) changeset.Operation {
	operation := Add(path, data)
	operation.Prior = findVersion(tree, path)
	if operation.Prior.IsLive() {
		operation.Kind = changeset.Replace
	}
	return operation
}

// Retire returns the operation that retires path in tree. It panics if tree is unreadable.
func Retire(tree manifest.Tree, path, reason string) changeset.Operation {
	return changeset.Operation{Kind: changeset.Retire, Path: path, Prior: findVersion(tree, path), Reason: reason}
}

// Delete returns the operation that deletes path in tree. It panics if tree is unreadable.
func Delete(tree manifest.Tree, path string) changeset.Operation {
	return changeset.Operation{Kind: changeset.Delete, Path: path, Prior: findVersion(tree, path)}
}

// RetireVersion returns the operation that retires entry, which need not be live.
func RetireVersion(entry manifest.Entry, reason string) changeset.Operation {
	return changeset.Operation{Kind: changeset.Retire, Path: entry.Path, Prior: changeset.VersionOf(entry), Reason: reason}
}

// Restore returns the operation that restores entry.
func Restore(entry manifest.Entry) changeset.Operation {
	return changeset.Operation{Kind: changeset.Restore, Path: entry.Path, Prior: changeset.VersionOf(entry), Object: entry.Object}
}

func findVersion(tree manifest.Tree, path string) changeset.Version {
	entry, _, err := tree.Latest(path)
	if err != nil {
		panic(err)
	}
	return changeset.VersionOf(entry)
}

// Sign is [SignAt] for a publisher that knows only the genesis.
func Sign(archive membershiptest.Archive, operations ...changeset.Operation) changeset.Change {
	return SignAt(archive, archive.Genesis.Members, 0, changeset.Publication{Operations: operations})
}

// SignAt returns publication as a change that was drafted in epoch, which has members, with a receipt from the
// voter of each of the first operators. A LastValidEpoch of 0 becomes the highest that the format allows.
func SignAt(archive membershiptest.Archive, members *membership.Membership, epoch uint64, publication changeset.Publication) changeset.Change {
	operations, files := publication.Operations, &changeset.FileChange{}
	if members.HasFormat(4) {
		publication.LastValidEpoch = cmp.Or(publication.LastValidEpoch, epoch+archive.Genesis.Policy.ValidEpochCount)
		files = changeset.SignPublication(archive.PublisherKey, archive.ID, epoch, publication)
	} else {
		publication.LastValidEpoch = cmp.Or(publication.LastValidEpoch, NeverExpires)
		files.Publication = signing.Sign(archive.PublisherKey, archive.ID, publication)
	}
	voters := archive.Genesis.Members.VoterSet()
	for _, server := range voters[:min(len(voters), archive.Genesis.Policy.HolderCount)] {
		if receipt := SignReceipt(archive, archive.FindServerKey(server), NeverExpires, operations); len(receipt.OperationIndexes) > 0 {
			files.Receipts = append(files.Receipts, receipt)
		}
	}
	return changeset.Change{Files: files}
}

// SignReceipt returns the receipt of serverKey for every object that operations add.
func SignReceipt(archive membershiptest.Archive, serverKey signing.PrivateKey, lastValidEpoch uint64, operations []changeset.Operation) changeset.AttachedReceipt {
	var objects []content.Object
	attached := changeset.AttachedReceipt{Server: serverKey.Public(), LastValidEpoch: lastValidEpoch}
	for index, operation := range operations {
		if operation.Kind.HasObject() {
			objects, attached.OperationIndexes = append(objects, operation.Object), append(attached.OperationIndexes, uint32(index))
		}
	}
	receipt := changeset.Receipt{LastValidEpoch: lastValidEpoch, ObjectsHash: changeset.HashObjects(objects)}
	attached.Signature = signing.Sign(serverKey, archive.ID, receipt).Signature
	return attached
}
