package publish

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/listing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

// maxExtraPathCount bounds the list of an [model.ExtraPathsError].
const maxExtraPathCount = 10_000

func addPath(e *model.ExtraPathsError, path string) {
	if e.Count++; e.Count <= maxExtraPathCount {
		e.Paths = append(e.Paths, path)
	}
}

// getDirectory returns the Directory of options that are valid, which is "" for the root.
func getDirectory(o model.PublishOptions) string {
	directory, _ := listing.ParseDirectory(o.Directory)
	return directory
}

func isInDirectory(o model.PublishOptions, path string) bool {
	return o.Directory != "" && strings.HasPrefix(path, manifest.FormatPrefix(getDirectory(o)))
}

// mayBeExtra reports whether path is extra if the source lacks it.
func mayBeExtra(o model.PublishOptions, path string) bool {
	return (isInDirectory(o, path) || o.RevertsVersions && path == getDirectory(o)) && !isExcluded(o, path)
}

// mergeExtraFiles calls visit with each source file and each extra path of the plan's epoch, in byte order.
func mergeExtraFiles(ctx context.Context, p *publication, visit func(*plannedFile) error) error {
	nextEntry, stop := iter.Pull2(listing.NewSequence(func(yield func(manifest.Entry) bool) error {
		if p.options.Directory == "" || p.planEpoch == 0 {
			return nil
		}
		directory := getDirectory(p.options)
		if directory != "" && mayBeExtra(p.options, directory) {
			proof, err := p.lookupPlannedPaths(ctx, []string{directory})
			if err != nil {
				return err
			}
			if entry := proof.Entries[0]; entry.AddedEpoch != 0 && entry.IsLiveAt(p.planEpoch) {
				yield(entry) // No path is under a file.
				return nil
			}
		}
		return p.scanPlannedFiles(ctx, manifest.FormatPrefix(directory), yield)
	}))
	defer stop()
	var sourcePaths manifest.FileStack
	entry, scanErr, hasEntry := nextEntry()
	visitUpTo := func(sourcePath string) (err error) {
		for ; err == nil && scanErr == nil && hasEntry && entry.Path <= sourcePath; entry, scanErr, hasEntry = nextEntry() {
			switch object := entry.Object; {
			case entry.Path == sourcePath:
			case !isExcluded(p.options, entry.Path):
				err = visit(&plannedFile{
					PublishedFile: &model.PublishedFile{Path: entry.Path, Action: model.ActionDelete, Size: object.Size, BLAKE3: object.ID, SHA256: object.SHA256},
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
