package client

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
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

// planDeletions finds the extra paths of the directory, in byte order. isSource holds the paths to publish.
func (p *publication) planDeletions(ctx context.Context, isSource map[string]bool) error {
	var err error
	p.deletions, err = p.findExtraFiles(ctx, isSource, p.startEpoch)
	switch {
	case err != nil || len(p.deletions) == 0:
		return err
	case p.options.Delete:
		return requireFormat2(p.members, "deleting a path")
	}
	extra := &ExtraPathsError{}
	for _, file := range p.deletions {
		extra.Paths = append(extra.Paths, file.Path)
	}
	return extra
}

// findExtraFiles returns the extra paths in epoch, and retries while no server answers.
func (p *publication) findExtraFiles(ctx context.Context, isSource map[string]bool, epoch uint64) ([]plannedFile, error) {
	if p.options.Directory == "" || epoch == 0 {
		return nil, nil
	}
	return retryUnavailable(ctx, p.Timeout, func(ctx context.Context) ([]plannedFile, error) { return p.listExtraFiles(ctx, isSource, epoch) })
}

func (p *publication) listExtraFiles(ctx context.Context, isSource map[string]bool, epoch uint64) (extra []plannedFile, _ error) {
	for file, err := range p.client.Walk(ctx, p.options.Directory, epoch) {
		switch {
		case errors.Is(err, ErrNotFound):
		case err != nil:
			return nil, err
		case isSource[file.Path]:
		case p.options.IsExcluded != nil && p.options.IsExcluded(file.Path):
			for parent := path.Dir(file.Path); parent != "."; parent = path.Dir(parent) {
				if isSource[parent] {
					return nil, fmt.Errorf("%w, since %q is excluded and therefore kept", newKindConflictError(parent), file.Path)
				}
			}
		default:
			extra = append(extra, plannedFile{
				PublishedFile: PublishedFile{Path: file.Path, Action: ActionDelete, Size: file.Size, BLAKE3: file.BLAKE3, SHA256: file.SHA256},
				prior:         changeset.Version{AddedEpoch: file.AddedEpoch},
			})
		}
	}
	return extra, nil
}

func requireFormat2(members *membership.Membership, action string) error {
	if !members.HasFormat(2) {
		return fmt.Errorf("%s needs archive format 2; the admins must run `mirrormesh admin upgrade` first", action)
	}
	return nil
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
