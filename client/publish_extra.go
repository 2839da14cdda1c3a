package client

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

// maxNamedPathCount bounds the paths in the text of an [ExtraPathsError].
const maxNamedPathCount = 20

// ExtraPathsError reports the paths under PublishOptions.Directory that the published files lack.
type ExtraPathsError struct{ Paths []string }

// Error names the first paths.
func (e *ExtraPathsError) Error() string {
	names := fmt.Sprintf("%q", e.Paths[:min(len(e.Paths), maxNamedPathCount)])
	if omittedCount := len(e.Paths) - maxNamedPathCount; omittedCount > 0 {
		names += fmt.Sprintf(" and %d more", omittedCount)
	}
	return fmt.Sprintf("%v: the archive has paths that the source lacks: %s; pass --delete to delete them, or --keep-extra to keep them", ErrConflict, names)
}

// Unwrap returns [ErrConflict].
func (e *ExtraPathsError) Unwrap() error { return ErrConflict }

// planDeletions finds the extra paths of the directory, in byte order.
func (p *publication) planDeletions(ctx context.Context) (err error) {
	p.deleted = append(p.deleted, slices.DeleteFunc(p.deletions, func(file plannedFile) bool { return !file.isSaved })...)
	if p.deletions = nil; p.options.Directory == "" || p.planEpoch == 0 {
		return nil
	}
	if p.deletions, err = retryUnavailable(ctx, p.Timeout, p.listExtraFiles); err != nil {
		return err
	}
	for _, file := range p.deletions {
		if file.prior.AddedEpoch > p.startEpoch {
			return newChangedPathError(file.Path, file.prior.AddedEpoch)
		}
	}
	if p.options.Delete || len(p.deletions) == 0 {
		return nil
	}
	extra := &ExtraPathsError{}
	for _, file := range p.deletions {
		extra.Paths = append(extra.Paths, file.Path)
	}
	return extra
}

// listExtraFiles scans the manifest itself, since [Client.Walk] would ask for a proof of freshness.
func (p *publication) listExtraFiles(ctx context.Context) (extra []plannedFile, _ error) {
	directory, _ := parseDirectory(p.options.Directory) // Publish has checked it.
	var conflict error
	err := p.client.scanManifest(ctx, protocol.Query{Scan: &protocol.Scan{Prefix: manifest.FormatPrefix(directory)}, AsOf: p.planEpoch}, func(entry manifest.Entry) bool {
		switch object := entry.Object; {
		case p.sources.isFile[entry.Path]:
		case p.options.isExcluded(entry.Path):
			for parent := path.Dir(entry.Path); parent != "."; parent = path.Dir(parent) {
				if p.sources.isFile[parent] {
					conflict = fmt.Errorf("%w, since %q is excluded and therefore kept", newKindConflictError(parent), entry.Path)
				}
			}
		default:
			extra = append(extra, plannedFile{
				PublishedFile: PublishedFile{Path: entry.Path, Action: ActionDelete, Size: object.Size, BLAKE3: object.ID, SHA256: object.SHA256},
				prior:         changeset.Version{AddedEpoch: entry.AddedEpoch}, isPending: true,
			})
		}
		return conflict == nil
	})
	return extra, cmp.Or(err, conflict)
}

// findDeletionFrom returns the first path to delete that is not before start, or "".
func (p *publication) findDeletionFrom(start string) string {
	index, _ := slices.BinarySearchFunc(p.deletions, start, func(file plannedFile, target string) int { return strings.Compare(file.Path, target) })
	if index == len(p.deletions) {
		return ""
	}
	return p.deletions[index].Path
}

func (p *publication) isDeleted(filePath string) bool {
	return p.findDeletionFrom(filePath) == filePath
}

// isBlockedByDeletion reports whether a path to delete is under filePath or above it.
func (p *publication) isBlockedByDeletion(filePath string) bool {
	if len(p.deletions) == 0 {
		return false
	}
	for parent := path.Dir(filePath); parent != "."; parent = path.Dir(parent) {
		if p.isDeleted(parent) {
			return true
		}
	}
	return strings.HasPrefix(p.findDeletionFrom(filePath+"/"), filePath+"/")
}
