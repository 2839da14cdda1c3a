package client

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

const (
	// maxNamedPathCount bounds the paths in the text of an [ExtraPathsError], and maxExtraPathCount those in its list.
	maxNamedPathCount = 20
	maxExtraPathCount = 10_000
)

// ExtraPathsError reports the paths under PublishOptions.Directory that the published files lack.
type ExtraPathsError struct {
	// Paths holds the first 10,000 of them, and Count is their number.
	Paths []string
	Count int
}

func (e *ExtraPathsError) addPath(path string) {
	if e.Count++; e.Count <= maxExtraPathCount {
		e.Paths = append(e.Paths, path)
	}
}

// Error names the first paths.
func (e *ExtraPathsError) Error() string {
	names := fmt.Sprintf("%q", e.Paths[:min(len(e.Paths), maxNamedPathCount)])
	if omittedCount := e.Count - maxNamedPathCount; omittedCount > 0 {
		names += fmt.Sprintf(" and %d more", omittedCount)
	}
	return fmt.Sprintf("%v: the archive has paths that the source lacks: %s; pass --delete to delete them, or --keep-extra to keep them", ErrConflict, names)
}

// Unwrap returns [ErrConflict].
func (e *ExtraPathsError) Unwrap() error { return ErrConflict }

// getDirectory returns the Directory of options that are valid, which is "" for the root.
func (o PublishOptions) getDirectory() string {
	directory, _ := parseDirectory(o.Directory)
	return directory
}

func (o PublishOptions) isInDirectory(path string) bool {
	return o.Directory != "" && strings.HasPrefix(path, manifest.FormatPrefix(o.getDirectory()))
}

// mayBeExtra reports whether path is extra if the source lacks it.
func (o PublishOptions) mayBeExtra(path string) bool {
	return o.isInDirectory(path) && !o.isExcluded(path)
}

// mergeExtraFiles calls visit with each source file and each extra path of the plan's epoch, in byte order.
func mergeExtraFiles(ctx context.Context, p *publication, visit func(*plannedFile) error) error {
	nextEntry, stop := iter.Pull2(newSequence(func(yield func(manifest.Entry) bool) error {
		if p.options.Directory == "" || p.planEpoch == 0 {
			return nil
		}
		return p.scanPlannedFiles(ctx, manifest.FormatPrefix(p.options.getDirectory()), yield)
	}))
	defer stop()
	var sourcePaths manifest.FileStack
	entry, scanErr, hasEntry := nextEntry()
	visitUpTo := func(sourcePath string) (err error) {
		for ; err == nil && scanErr == nil && hasEntry && entry.Path <= sourcePath; entry, scanErr, hasEntry = nextEntry() {
			switch object := entry.Object; {
			case entry.Path == sourcePath:
			case !p.options.isExcluded(entry.Path):
				err = visit(&plannedFile{
					PublishedFile: &PublishedFile{Path: entry.Path, Action: ActionDelete, Size: object.Size, BLAKE3: object.ID, SHA256: object.SHA256},
					prior:         changeset.Version{AddedEpoch: entry.AddedEpoch},
				})
			case sourcePaths.FindFileAbove(entry.Path) != "":
				err = fmt.Errorf("%w, since %q is excluded and therefore kept", newKindConflictError(sourcePaths.FindFileAbove(entry.Path)), entry.Path)
			}
		}
		return cmp.Or(err, scanErr)
	}
	for source, err := range p.sources.files {
		if err == nil {
			err = visitUpTo(source.Path)
		}
		if err == nil {
			sourcePaths.PushFile(source.Path)
			err = visit(newPlannedFile(source))
		}
		if err != nil {
			return err
		}
	}
	return visitUpTo("\xff") // No path has this byte.
}
