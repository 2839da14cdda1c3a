package changeset

import (
	"cmp"
	"fmt"
	"iter"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// checkFiles judges change against the parent epoch alone, and returns its publication. Unless it is the
// first of its set, it defers the end of a stage before it does the work of that check.
func (s State) checkFiles(change *FileChange, isFirst bool) (Publication, error) {
	if err := s.checkPublisher(change); err != nil {
		return Publication{}, err
	}
	publication, err := change.decodePublication()
	if err != nil {
		return Publication{}, err
	}
	if publication.Stage.endsStage() && !isFirst {
		return Publication{}, newRejection(CodeDeferred, "", "the end of a stage must be the only change of its set")
	}
	operations := publication.Operations
	if err := s.checkFormat(operations); err != nil {
		return Publication{}, err
	}
	if err := s.checkPrefixes(change.Publication.Signer, operations); err != nil {
		return Publication{}, err
	}
	if err := s.checkOrder(change, publication); err != nil {
		return Publication{}, err
	}
	if err := s.checkPrecondition(change.Publication.Signer, publication.Precondition); err != nil {
		return Publication{}, err
	}
	if err := cmp.Or(s.checkTag(change.Publication.Signer, publication), s.checkMergedHashes(change.Publication.Signer, publication.MergedHashes)); err != nil {
		return Publication{}, err
	}
	known, err := s.findKnownObjects(operations)
	if err != nil {
		return Publication{}, err
	}
	receipts, err := s.countReceipts(change.Receipts, operations, known)
	if err != nil {
		return Publication{}, err
	}
	if err := s.verifyReceipts(receipts, operations); err != nil {
		return Publication{}, err
	}
	if err := checkDescriptions(operations, known); err != nil {
		return Publication{}, err
	}
	if publication.Stage != nil { // The commit judges the paths, since another batch may delete what is in their way.
		return publication, checkStageChange(s, change, publication)
	}
	return publication, s.checkAdditions(operations)
}

func (s State) checkPublisher(change *FileChange) error {
	if publisher := change.Publication.Signer; !s.Members.IsPublisher(publisher) {
		return newRejection(CodeUnauthorized, "", "key %s is not a publisher of this archive", publisher)
	}
	if hasBase := change.BaseEpoch != nil; hasBase && !s.Members.HasFormat(4) {
		return newRejection(CodeInvalid, "", "a publication with a base epoch needs format=4; run `mirrormesh admin upgrade` first")
	} else if !hasBase && s.Members.HasFormat(4) {
		return newRejection(CodeInvalid, "", "format=4 needs a publication with a base epoch; install a later release of mirrormesh")
	}
	if change.verifySignature(s.ArchiveID) != nil {
		return newRejection(CodeInvalid, "", "the signature of publisher %s is invalid for archive %s", change.Publication.Signer, s.ArchiveID)
	}
	return nil
}

// checkOrder rejects a publication that is certified already, or that a later one has overtaken.
func (s State) checkOrder(change *FileChange, publication Publication) error {
	if change.BaseEpoch == nil {
		return s.checkLegacyOrder(publication)
	}
	if err := s.checkBase(change, publication.LastValidEpoch); err != nil {
		return err
	}
	if err := s.checkPriors(publication.Operations); err != nil || publication.Stage != nil { // No fence concerns a batch, which changes no path.
		return err
	}
	return s.checkFences(*change.BaseEpoch, publication.Operations)
}

// checkPriors compares each operation's Prior with the manifest. Before format 4, if they differ only
// because every operation has already taken effect, the rejection has CodeApplied.
func (s State) checkPriors(operations []Operation) error {
	var stale *Rejection
	appliedCount, priors := 0, manifest.NewEntryFinder(s.Tree)
	for _, operation := range operations {
		entry, isMatch, err := s.matchPrior(priors, operation)
		if err != nil {
			return err
		}
		if isMatch {
			continue
		}
		if stale == nil {
			stale = newRejection(CodeStale, operation.Path, "the version is %+v with retiredEpoch=%d, and the %s expects %+v",
				VersionOf(entry), entry.RetiredEpoch, operation.Kind, operation.Prior)
		}
		if operation.IsAppliedIn(entry) {
			appliedCount++
		}
	}
	if appliedCount == len(operations) && !s.Members.HasFormat(4) {
		return s.rejectAsApplied("the manifest already has the effect of every operation")
	}
	if stale != nil {
		return stale
	}
	return nil
}

// matchPrior returns the entry that operation is judged against, and whether operation can apply to it.
func (s State) matchPrior(priors *manifest.EntryFinder, operation Operation) (manifest.Entry, bool, error) {
	entry, _, err := priors.Lookup(operation.Path, operation.LookupEpoch())
	if err != nil || VersionOf(entry) != operation.Prior {
		return entry, false, err
	}
	if operation.Kind == Restore && operation.Object != entry.Object {
		return entry, false, nil
	}
	if operation.Kind == Restore || (operation.Kind == Retire && entry.IsRetired()) {
		isRestorable, err := s.Tree.IsRestorable(entry)
		return entry, isRestorable, err
	}
	return entry, true, nil
}

func (s State) checkFormat(operations []Operation) error {
	if limit := GetMaxOperationCount(s.Members); len(operations) > limit {
		return newRejection(CodeInvalid, "", "operationCount=%d must be between 1 and %d", len(operations), limit)
	}
	for _, operation := range operations {
		if format := operation.RequiredFormat(); !s.Members.HasFormat(format) {
			return newRejection(CodeInvalid, operation.Path, "this %s needs format=%d; run `mirrormesh admin upgrade` first", operation.Kind, format)
		}
	}
	return nil
}

// findKnownObjects returns what the index has for the objects of operations.
func (s State) findKnownObjects(operations []Operation) (map[content.Object]KnownObject, error) {
	objects := make([]content.Object, 0, len(operations))
	for _, operation := range operations {
		if operation.Kind.HasObject() {
			objects = append(objects, operation.Object)
		}
	}
	found, err := s.Objects.FindObjects(objects)
	known := make(map[content.Object]KnownObject, len(found))
	for index, object := range found {
		known[objects[index]] = object
	}
	return known, err
}

// checkAdditions checks each new path against the directory structure.
func (s State) checkAdditions(operations []Operation) error {
	checkedDirectories, isDeleted := map[string]bool{}, map[string]bool{}
	for _, operation := range operations {
		if operation.Kind == Delete && s.Members.HasFormat(3) {
			isDeleted[operation.Path] = true
		}
	}
	for _, operation := range operations {
		if operation.Kind == Add {
			if err := s.checkNewPath(operation.Path, checkedDirectories, func(entry manifest.Entry) (bool, error) { return isDeleted[entry.Path], nil }); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkDescriptions checks each object against the known one.
func checkDescriptions(operations []Operation, known map[content.Object]KnownObject) error {
	for _, operation := range operations {
		if other, ok := known[operation.Object]; ok && other.Object != operation.Object {
			return newRejection(CodeDescription, operation.Path, "%s", describeMismatch(operation.Object, other.Object))
		}
	}
	return nil
}

// checkNewPath ignores the live files that isDeleted selects, which end in the epoch that adds path.
func (s State) checkNewPath(path string, checkedDirectories map[string]bool, isDeleted func(manifest.Entry) (bool, error)) error {
	isFree, lookupErr := true, error(nil)
	err := s.Tree.ScanLive(path+"/", manifest.Key{}, manifest.NewestEpoch, func(entry manifest.Entry) bool {
		isFree, lookupErr = isDeleted(entry)
		return isFree
	})
	if err := cmp.Or(err, lookupErr); err != nil {
		return err
	}
	if !isFree {
		return newRejection(CodePathConflict, path, "it is a directory; delete or retire its files first")
	}
	for directory := range listAncestors(path) {
		if checkedDirectories[directory] {
			break
		}
		latest, ok, err := s.Tree.Latest(directory)
		if ok && latest.IsLive() {
			isFree, err = isDeleted(latest)
		}
		if err != nil {
			return err
		}
		if !isFree {
			return newRejection(CodePathConflict, path, "%q is a file; delete or retire it first", directory)
		}
		checkedDirectories[directory] = true
	}
	return nil
}

// listAncestors yields the directories above path, the nearest first, without the root.
func listAncestors(path string) iter.Seq[string] {
	return func(yield func(string) bool) {
		end := strings.LastIndexByte(path, '/')
		for end > 0 && yield(path[:end]) {
			end = strings.LastIndexByte(path[:end], '/')
		}
	}
}

func describeMismatch(object, known content.Object) string {
	return fmt.Sprintf("blake3=%s sha256=%s size=%d contradicts blake3=%s sha256=%s size=%d",
		object.ID, object.SHA256, object.Size, known.ID, known.SHA256, known.Size)
}

// appendEntries appends the manifest entries that operations, which signer has signed, write. It judges nothing.
func (s State) appendEntries(entries []manifest.Entry, operations []Operation, signer signing.PublicKey) ([]manifest.Entry, error) {
	publisherNumber, priors := s.getPublisherNumber(signer), manifest.NewEntryFinder(s.Tree)
	for _, operation := range operations {
		if operation.Kind != Add {
			entry, ok, err := priors.Lookup(operation.Path, operation.LookupEpoch())
			if err != nil {
				return nil, err
			}
			if !ok {
				return nil, newRejection(CodeStale, operation.Path, "there is no version to %s", operation.Kind)
			}
			entries = append(entries, s.updateEntry(entry, operation, publisherNumber))
		}
		if operation.Kind.addsEntry() {
			entries = append(entries, manifest.Entry{
				Path: operation.Path, AddedEpoch: s.nextEpoch(), Object: operation.Object, ModifiedUnix: operation.ModifiedUnix, AddedBy: publisherNumber,
			})
		}
	}
	return entries, nil
}

// updateEntry returns the existing entry as operation leaves it.
func (s State) updateEntry(entry manifest.Entry, operation Operation, publisherNumber uint16) manifest.Entry {
	if entry.IsRetired() { // It is restorable, and stops being so whether it is restored or retired.
		entry.SupersededEpoch, entry.RestoredEpoch = entry.RetiredEpoch, s.nextEpoch()
		entry.RetiredEpoch, entry.Reason = 0, ""
	}
	if operation.Kind == Retire || !s.Members.HasFormat(2) {
		entry.RetiredEpoch, entry.RetiredBy, entry.Reason = s.nextEpoch(), publisherNumber, operation.Reason
	} else if entry.IsLive() {
		entry.SupersededEpoch, entry.SupersededBy = s.nextEpoch(), publisherNumber
	}
	return entry
}
