package client

import (
	"context"
	"fmt"
	"io"
	"maps"
	"path"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/upload"
)

// plannedFile is a source file with the state of its path. Its hashes are zero until it is described.
type plannedFile struct {
	PublishedFile
	source *SourceFile
	prior  changeset.Version
	// currentID is the content of the live version, if there is one.
	currentID Hash
	// isPending is set while the plan has an operation for the path, and isSaved once the call has certified one.
	isPending, isSaved bool
	// isReported is set once the file has counted as progress.
	isReported bool
}

func (f *plannedFile) newItem() upload.Item {
	return upload.Item{Name: f.Path, Object: f.object(), Open: f.source.Open, Condition: changeset.Condition{Path: f.Path, Prior: f.prior}}
}

// publication is one call that changes files.
type publication struct {
	*Publisher
	options PublishOptions
	sources sourceSet
	// members is the membership of planEpoch or of a later epoch.
	members *membership.Membership
	// planEpoch is the earliest epoch that the current plan has read.
	planEpoch uint64
	// startEpoch is the last epoch whose changes the call may undo. Any later one that it would is an [ErrConflict].
	startEpoch uint64
	// deletions are the extra paths of the current plan, and deleted those that earlier plans have deleted.
	files, deletions, deleted []plannedFile
	// speculation is nil unless the plan rests on the answer of one server.
	speculation *speculation

	// receiptRejectionEpoch is the newest epoch when receipts were last rejected, as a purge after planEpoch causes.
	receiptRejectionEpoch atomic.Uint64
}

func (p *Publisher) newPublication(sources sourceSet, options PublishOptions) *publication {
	plan := &publication{Publisher: p, options: options, sources: sources, files: make([]plannedFile, len(sources.files))}
	for index, file := range sources.files {
		plan.files[index] = plannedFile{PublishedFile: PublishedFile{Path: file.Path, Size: file.Size}, source: &sources.files[index]}
	}
	return plan
}

func (p *publication) selectFiles(isSelected func(*plannedFile) bool) (files []*plannedFile) {
	for index := range p.files {
		if isSelected(&p.files[index]) {
			files = append(files, &p.files[index])
		}
	}
	return files
}

// sourceSet is the validated argument of [Publisher.Publish].
type sourceSet struct {
	files       []SourceFile
	isFile      map[string]bool
	directories []string
}

// plan decides each file's action in the newest verified epoch. It hashes only the files whose path exists, and each only once.
func (p *publication) plan(ctx context.Context) (err error) {
	paths := slices.Collect(maps.Keys(p.sources.isFile))
	if p.options.Directory != "" {
		directory, _ := parseDirectory(p.options.Directory) // Publish has checked it.
		paths = append(paths, directory)
	}
	slices.Sort(paths)
	if p.members, err = p.fetchAuthorizedMembership(ctx, paths...); err != nil {
		return err
	}
	p.planEpoch = p.client.Epoch().Number
	if err := p.planDeletions(ctx); err != nil {
		return err
	}
	checks, checkContext := errgroup.WithContext(ctx)
	checks.SetLimit(maxBatchWindow)
	checks.Go(func() error { return p.checkDirectories(checkContext, p.sources.directories) })
	for part := range slices.Chunk(p.files, changeset.MaxOperationCount) {
		checks.Go(func() error { return p.planPart(checkContext, part) })
	}
	return checks.Wait()
}

// planFromStart plans as if the call began in the newest verified epoch.
func (p *publication) planFromStart(ctx context.Context) error {
	p.startEpoch = manifest.NewestEpoch
	err := p.plan(ctx)
	p.startEpoch = p.planEpoch
	return err
}

// validateSourcePaths checks the paths against each other.
func validateSourcePaths(files []SourceFile) (sourceSet, error) {
	isFile, isDirectory := make(map[string]bool, len(files)), map[string]bool{}
	for _, file := range files {
		if err := manifest.ValidatePath(file.Path); err != nil {
			return sourceSet{}, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
		}
		if isFile[file.Path] {
			return sourceSet{}, fmt.Errorf("%w: path %q is listed twice", ErrInvalidArgument, file.Path)
		}
		isFile[file.Path] = true
		for parent := path.Dir(file.Path); parent != "." && !isDirectory[parent]; parent = path.Dir(parent) {
			isDirectory[parent] = true
		}
	}
	directories := slices.Sorted(maps.Keys(isDirectory))
	if index := slices.IndexFunc(directories, func(directory string) bool { return isFile[directory] }); index >= 0 {
		return sourceSet{}, newKindConflictError(directories[index])
	}
	return sourceSet{files, isFile, directories}, nil
}

func newKindConflictError(path string) error {
	return fmt.Errorf("%w: path %q would be both a file and a directory", ErrConflict, path)
}

func (p *publication) checkDirectories(ctx context.Context, directories []string) error {
	proof, err := p.lookupNewestPaths(ctx, directories)
	for _, entry := range proof.entries {
		if changeset.VersionOf(entry).IsLive() && !p.isDeleted(entry.Path) {
			return newKindConflictError(entry.Path)
		}
	}
	return err
}

func (p *publication) planPart(ctx context.Context, part []plannedFile) error {
	paths := make([]string, len(part))
	for index := range part {
		paths[index] = part[index].Path
	}
	proof, err := p.lookupNewestPaths(ctx, paths)
	if err != nil {
		return err
	}
	var existing []*plannedFile
	previousPriors := make([]changeset.Version, len(part))
	tree := manifest.Tree{Root: proof.header.ManifestRoot, Source: proof.pages}
	for index, entry := range proof.entries {
		file := &part[index]
		previousPriors[index], file.prior = file.prior, changeset.VersionOf(entry)
		if file.prior.IsLive() {
			file.currentID, existing = entry.Object.ID, append(existing, file)
		} else if isDirectory, _ := tree.IsDirectory(file.Path, manifest.NewestEpoch); isDirectory && !p.isBlockedByDeletion(file.Path) {
			// If the proof lacks a page for this check, the voters make it.
			return newKindConflictError(file.Path)
		}
	}
	if err := describeFiles(ctx, existing); err != nil {
		return err
	}
	for index := range part {
		file := &part[index]
		file.isPending = !file.prior.IsLive() || file.BLAKE3 != file.currentID
		changedEpoch := max(file.prior.AddedEpoch, file.prior.EndedEpoch)
		switch {
		case !file.isPending && file.isSaved:
		case !file.isPending:
			file.Action = ActionUnchanged
		case file.prior != previousPriors[index] && changedEpoch > p.startEpoch:
			return newChangedPathError(file.Path, changedEpoch)
		case !file.prior.IsLive():
			file.Action = ActionAdd
		case p.options.Replace:
			file.Action = ActionReplace
		default:
			return fmt.Errorf("%w: path %q exists with other content, blake3:%s; pass --replace to replace it", ErrConflict, file.Path, file.currentID)
		}
	}
	return nil
}

func newChangedPathError(path string, epoch uint64) error {
	return fmt.Errorf("%w: another publisher changed path %q in epoch %d", ErrConflict, path, epoch)
}

// describeFiles hashes, in parallel, the files that have no hashes yet.
func describeFiles(ctx context.Context, files []*plannedFile) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, file := range files {
		if file.BLAKE3 == (Hash{}) {
			group.Go(func() error { return file.describe(ctx) })
		}
	}
	return group.Wait()
}

// checkSourcesUnchanged hashes the sources of items again. No retry can upload one that has changed.
func checkSourcesUnchanged(ctx context.Context, items []upload.Item) error {
	files := make([]*plannedFile, len(items))
	for index, item := range items {
		files[index] = &plannedFile{
			PublishedFile: PublishedFile{Path: item.Name, Size: item.Object.Size},
			source:        &SourceFile{SHA256: item.Object.SHA256, Open: item.Open},
		}
	}
	return describeFiles(ctx, files)
}

func (f *plannedFile) describe(ctx context.Context) error {
	if err := context.Cause(ctx); err != nil {
		return err
	}
	reader, err := f.source.Open()
	if err != nil {
		return err
	}
	defer func() { _ = reader.Close() }()
	object, err := content.Describe(contextReader{ctx, reader})
	if err != nil {
		return fmt.Errorf("read the source of %q: %w", f.Path, err)
	}
	if object.Size != f.Size || (f.source.SHA256 != (Hash{}) && object.SHA256 != f.source.SHA256) {
		return fmt.Errorf("the source of %q changed after it was listed: it now has size=%d and sha256=%s", f.Path, object.Size, object.SHA256)
	}
	f.BLAKE3, f.SHA256 = object.ID, object.SHA256
	return nil
}

// contextReader fails once ctx has ended, so that hashing a large file can be cancelled.
type contextReader struct {
	ctx    context.Context
	reader io.Reader
}

func (r contextReader) Read(buffer []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.reader.Read(buffer)
}
