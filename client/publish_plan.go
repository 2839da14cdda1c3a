package client

import (
	"context"
	"fmt"
	"io"
	"maps"
	"path"
	"runtime"
	"slices"
	"sync"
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
}

func (f *plannedFile) newItem() upload.Item {
	return upload.Item{Name: f.Path, Object: f.object(), Open: f.source.Open, Condition: changeset.Condition{Path: f.Path, Prior: f.prior}}
}

// publication is one call that changes files.
type publication struct {
	*Publisher
	options PublishOptions
	// members is the membership of startEpoch, the newest epoch when the call began, or of a later one.
	members          *membership.Membership
	startEpoch       uint64
	files, deletions []plannedFile
	// speculation is nil unless the plan rests on the answer of one server.
	speculation *speculation

	// checkBeforeUpdate, if not nil, precedes each submission, and returns its precondition.
	checkBeforeUpdate func(context.Context, []changeset.Operation) (*changeset.Precondition, error)

	// receiptRejectionEpoch is the newest epoch when receipts were last rejected, as a purge after startEpoch causes.
	receiptRejectionEpoch atomic.Uint64
	// hasReservation is set once the call has reserved its paths.
	hasReservation atomic.Bool
	// isContended is set once it has then seen the reservation of another update.
	isContended atomic.Bool
	// submissionRetryCount counts the attempts in which no server decided a change.
	submissionRetryCount atomic.Int64

	appliedMutex sync.Mutex
	// lastAppliedEpoch is the latest epoch in which an operation took effect.
	lastAppliedEpoch uint64
	// isAppliedByOther holds the paths whose planned change another publisher made first.
	isAppliedByOther map[string]bool
}

func (p *publication) selectFiles(isSelected func(*plannedFile) bool) (files []*plannedFile) {
	for index := range p.files {
		if isSelected(&p.files[index]) {
			files = append(files, &p.files[index])
		}
	}
	return files
}

// checkAuthority refreshes the epoch and returns its membership, if the key may publish in it.
func (p *Publisher) checkAuthority(ctx context.Context) (*membership.Membership, error) {
	if _, err := retryUnavailable(ctx, p.Timeout, p.client.Refresh); err != nil {
		return nil, err
	}
	return p.fetchAuthorizedMembership(ctx)
}

func (p *Publisher) fetchAuthorizedMembership(ctx context.Context) (*membership.Membership, error) {
	members, err := retryUnavailable(ctx, p.Timeout, p.client.fetchMembership)
	if err == nil && !members.IsPublisher(p.key.Public()) {
		err = fmt.Errorf("key %s is not a publisher of archive %q", p.key.Public(), p.client.genesis.Name)
	}
	return members, err
}

// sourceSet is the validated argument of [Publisher.Publish].
type sourceSet struct {
	files       []SourceFile
	isFile      map[string]bool
	directories []string
}

// planConfirmedPublication is planPublication after a refresh. It plans once more if a pending change overtakes the first plan.
func (p *Publisher) planConfirmedPublication(ctx context.Context, sources sourceSet, options PublishOptions) (*publication, error) {
	if !options.DryRun {
		if err := p.cancelAbandonedChanges(ctx); err != nil {
			return nil, err
		}
	}
	for isFirst := true; ; isFirst = false {
		members, err := p.fetchAuthorizedMembership(ctx)
		if err != nil {
			return nil, err
		}
		plan, err := p.planPublication(ctx, sources, options, members, nil)
		if err != nil || !isFirst {
			return plan, err
		}
		if isOvertaken, err := plan.isOvertaken(ctx); err != nil || !isOvertaken {
			return plan, err
		}
	}
}

// planPublication decides each file's action in the newest verified epoch. It hashes only the files whose path exists.
func (p *Publisher) planPublication(ctx context.Context, sources sourceSet, options PublishOptions, members *membership.Membership, attempt *speculation) (*publication, error) {
	files := sources.files
	plan := &publication{Publisher: p, options: options, members: members, startEpoch: p.client.Epoch().Number, files: make([]plannedFile, len(files)), speculation: attempt}
	plan.options.AllowPurged = options.AllowPurged && members.HasFormat(2)
	if err := plan.planDeletions(ctx, sources.isFile); err != nil {
		return nil, err
	}
	checks, checkContext := errgroup.WithContext(ctx)
	checks.SetLimit(maxBatchWindow)
	checks.Go(func() error { return plan.checkDirectories(checkContext, sources.directories) })
	for index, file := range files {
		plan.files[index] = plannedFile{PublishedFile: PublishedFile{Path: file.Path, Action: ActionAdd, Size: file.Size}, source: &files[index]}
	}
	for part := range slices.Chunk(plan.files, changeset.MaxOperationCount) {
		checks.Go(func() error { return plan.planPart(checkContext, part) })
	}
	return plan, checks.Wait()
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
	tree := manifest.Tree{Root: proof.header.ManifestRoot, Source: proof.pages}
	for index, entry := range proof.entries {
		file := &part[index]
		file.prior = changeset.VersionOf(entry)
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
	for _, file := range existing {
		switch {
		case file.BLAKE3 == file.currentID:
			file.Action = ActionUnchanged
		case p.options.Replace:
			file.Action = ActionReplace
		default:
			return fmt.Errorf("%w: path %q exists with other content, blake3:%s; pass --replace to replace it", ErrConflict, file.Path, file.currentID)
		}
	}
	return nil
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
