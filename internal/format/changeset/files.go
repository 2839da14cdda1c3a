package changeset

import (
	"fmt"
	"iter"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// checkFiles judges change against the parent epoch alone, and returns its operations.
func (s State) checkFiles(change *FileChange) ([]Operation, error) {
	if err := s.checkPublisher(change); err != nil {
		return nil, err
	}
	publication, err := change.decodePublication()
	if err != nil {
		return nil, err
	}
	operations := publication.Operations
	if err := s.checkPriors(operations); err != nil {
		return nil, err
	}
	if publication.LastValidEpoch < s.nextEpoch() {
		return nil, newRejection(CodeExpired, "", "lastValidEpoch=%d is before epoch=%d", publication.LastValidEpoch, s.nextEpoch())
	}
	receipts, err := s.countReceipts(change.Receipts, operations)
	if err != nil {
		return nil, err
	}
	if err := s.verifyReceipts(receipts, operations); err != nil {
		return nil, err
	}
	return operations, s.checkAdditions(operations)
}

func (s State) checkPublisher(change *FileChange) error {
	if publisher := change.Publication.Signer; !s.Members.IsPublisher(publisher) {
		return newRejection(CodeUnauthorized, "", "key %s is not a publisher of this archive", publisher)
	}
	var batch signing.Batch
	change.Publication.AddTo(&batch, s.ArchiveID)
	if batch.Verify() != nil {
		return newRejection(CodeInvalid, "", "the signature of publisher %s is invalid for archive %s", change.Publication.Signer, s.ArchiveID)
	}
	return nil
}

// checkPriors compares each operation's Prior with the manifest. If they differ only because
// every operation has already taken effect, the rejection has CodeApplied.
func (s State) checkPriors(operations []Operation) error {
	var stale *Rejection
	appliedCount := 0
	for _, operation := range operations {
		latest, _, err := s.Tree.Latest(operation.Path)
		if err != nil {
			return err
		}
		actual := VersionOf(latest)
		if actual == operation.Prior {
			continue
		}
		if stale == nil {
			stale = newRejection(CodeStale, operation.Path, "the latest version is %+v, and the %s expects %+v", actual, operation.Kind, operation.Prior)
		}
		if hasEffect(latest, operation) {
			appliedCount++
		}
	}
	if appliedCount == len(operations) {
		return s.rejectAsApplied("the manifest already has the effect of every operation")
	}
	if stale != nil {
		return stale
	}
	return nil
}

func hasEffect(latest manifest.Entry, operation Operation) bool {
	if operation.Kind == Retire {
		return latest.AddedEpoch == operation.Prior.AddedEpoch && !latest.IsLive()
	}
	return latest.AddedEpoch > operation.Prior.AddedEpoch && latest.IsLive() && latest.Object == operation.Object
}

// checkAdditions checks each new path against the directory structure, and each object against the index.
func (s State) checkAdditions(operations []Operation) error {
	checkedDirectories := map[string]bool{}
	objects, paths := make([]content.Object, 0, len(operations)), make([]string, 0, len(operations))
	for _, operation := range operations {
		if operation.Kind == Add {
			if err := s.checkNewPath(operation.Path, checkedDirectories); err != nil {
				return err
			}
		}
		if operation.Kind != Retire {
			objects, paths = append(objects, operation.Object), append(paths, operation.Path)
		}
	}
	found, err := s.Objects.FindObjects(objects)
	if err != nil {
		return err
	}
	for index, object := range objects {
		if known, ok := found[index]; ok && known != object {
			return newRejection(CodeDescription, paths[index], "%s", describeMismatch(object, known))
		}
	}
	return nil
}

func (s State) checkNewPath(path string, checkedDirectories map[string]bool) error {
	isDirectory, err := s.Tree.IsDirectory(path, manifest.NewestEpoch)
	if err != nil {
		return err
	}
	if isDirectory {
		return newRejection(CodePathConflict, path, "it is a directory; retire its files first")
	}
	for directory := range listAncestors(path) {
		if checkedDirectories[directory] {
			break
		}
		latest, ok, err := s.Tree.Latest(directory)
		if err != nil {
			return err
		}
		if ok && latest.IsLive() {
			return newRejection(CodePathConflict, path, "%q is a file; retire it first", directory)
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

// appendEntries appends the manifest entries that operations write. It judges nothing.
func (s State) appendEntries(entries []manifest.Entry, operations []Operation) ([]manifest.Entry, error) {
	for _, operation := range operations {
		if operation.Kind != Add {
			retired, ok, err := s.Tree.Latest(operation.Path)
			if err != nil {
				return nil, err
			}
			if !ok {
				return nil, newRejection(CodeStale, operation.Path, "there is no version to retire")
			}
			retired.RetiredEpoch, retired.Reason = s.nextEpoch(), operation.Reason
			entries = append(entries, retired)
		}
		if operation.Kind != Retire {
			entries = append(entries, manifest.Entry{
				Path: operation.Path, AddedEpoch: s.nextEpoch(), Object: operation.Object, ModifiedUnix: operation.ModifiedUnix,
			})
		}
	}
	return entries, nil
}
