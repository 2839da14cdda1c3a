// Package search indexes the live paths of an archive, and the descriptions and READMEs of its data sets.
//
// Invariants: an index holds no memory before its first use. A [Snapshot] has exactly the files that were live in its
// epoch, and counts the data sets whose text it lacks. See journal/data-set-pages.md.
package search

import (
	"context"
	"io"
	"iter"
	"maps"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/publicerror"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/description"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
)

const (
	// maxReadCount bounds the documents that are read at once.
	maxReadCount = 64
	readTimeout  = 20 * time.Second
)

// ErrNotReady means that the index is still being built or updated.
var ErrNotReady = publicerror.Errorf("this server is still indexing the archive")

// Reader supplies verified bytes. verified.Reader implements it.
type Reader interface {
	CopyRange(ctx context.Context, file lookup.File, selected content.Span, output io.Writer) error
	CheckBlocked(file lookup.File) error
}

// Snapshot is the index of one epoch. It changes only by reading its documents.
type Snapshot struct {
	Epoch  uint64
	reader Reader
	blocks []*block
	// documents has every file with the name of a description or a README, by path. dataSets is in byte order.
	documents map[string]*document
	dataSets  []dataSet
}

// job runs work on request, one run at a time. Concurrent requests share a run.
type job struct {
	requests chan struct{}
	// next is the run that will start after this moment.
	next atomic.Pointer[jobRun]
}

type jobRun struct {
	// err is set before done is closed.
	done chan struct{}
	err  error
}

func newJob() *job {
	j := &job{requests: make(chan struct{}, 1)}
	j.next.Store(&jobRun{done: make(chan struct{})})
	return j
}

// requestRun returns the error of a run that starts after the call. The run continues if ctx ends first.
func (j *job) requestRun(ctx context.Context) error {
	run := j.next.Load()
	wakeup.Signal(j.requests)
	select {
	case <-run.done:
		return run.err
	case <-ctx.Done():
		return ErrNotReady
	}
}

func (j *job) serveRequests(ctx context.Context, work func(context.Context) error) {
	for {
		select {
		case <-j.requests:
			run := j.next.Swap(&jobRun{done: make(chan struct{})})
			run.err = work(ctx)
			close(run.done)
		case <-ctx.Done():
			return
		}
	}
}

// Index is safe for concurrent use.
type Index struct {
	history        lookup.History
	directory      string
	current        atomic.Pointer[Snapshot]
	requestedEpoch atomic.Uint64
	updates, reads *job
	// parsedBytes bounds the descriptions that are being parsed, which takes up to 150 times their size.
	parsedBytes *semaphore.Weighted
}

// New returns an empty index, which needs [Index.Run]. directory, if set, has the files of a [Saver].
func New(history lookup.History, reader Reader, directory string) *Index {
	index := &Index{history: history, directory: directory, updates: newJob(), reads: newJob(), parsedBytes: semaphore.NewWeighted(description.MaxBytes)}
	index.current.Store(&Snapshot{reader: reader})
	return index
}

// Run does the work that the other methods request, until ctx ends.
func (i *Index) Run(ctx context.Context) {
	var running sync.WaitGroup
	running.Go(func() { i.updates.serveRequests(ctx, i.applyChanges) })
	i.reads.serveRequests(ctx, i.readDocuments)
	running.Wait()
}

// WaitForEpoch returns a snapshot of epoch or a later one. The error is [ErrNotReady] if ctx ends first.
func (i *Index) WaitForEpoch(ctx context.Context, epoch uint64) (*Snapshot, error) {
	for {
		if current := i.current.Load(); current.Epoch >= epoch {
			return current, nil
		}
		if requested := i.requestedEpoch.Load(); requested < epoch && !i.requestedEpoch.CompareAndSwap(requested, epoch) {
			continue
		}
		if err := i.updates.requestRun(ctx); err != nil {
			return nil, err
		}
	}
}

// WaitForDocuments returns once each document of snapshot has been read or has failed, or when ctx ends.
// It retries those that have failed before, but does not wait for them.
func (i *Index) WaitForDocuments(ctx context.Context, snapshot *Snapshot) {
	unread := snapshot.listUnread()
	if slices.ContainsFunc(unread, func(d *document) bool { return !d.hasFailed.Load() }) {
		_ = i.reads.requestRun(ctx) // FindDataSets counts the documents that remain.
	} else if len(unread) > 0 {
		wakeup.Signal(i.reads.requests)
	}
}

func (i *Index) applyChanges(ctx context.Context) error {
	previous, epoch := i.current.Load(), i.requestedEpoch.Load()
	if previous.Epoch >= epoch {
		return nil
	}
	if previous.Epoch == 0 || membership.GetGeneration(previous.Epoch) != membership.GetGeneration(epoch) { // The recovery may have skipped its epoch.
		previous = loadSnapshot(i.directory, previous.reader, epoch)
	}
	next := *previous
	if previous.Epoch < epoch {
		next.Epoch, next.blocks = epoch, nil
		changed, err := mergeChanges(ctx, i.history, previous.Epoch, epoch, slices.Values(previous.blocks), func(b *block) { next.blocks = append(next.blocks, b) })
		if err != nil {
			return err
		}
		if len(changed) > 0 {
			next.documents = applyDocumentChanges(previous.documents, changed)
			next.dataSets = listDataSets(next.documents)
		}
	}
	i.current.Store(&next)
	return nil
}

// mergeChanges passes the blocks of toEpoch to emit, given those of fromEpoch. It returns the changes of descriptions and READMEs.
func mergeChanges(ctx context.Context, history lookup.History, fromEpoch, toEpoch uint64, blocks iter.Seq[*block], emit func(*block)) (changed []lookup.Change, err error) {
	merger := newBlockMerger(blocks, emit)
	defer merger.finish()
	err = history.ScanChanges(ctx, fromEpoch, toEpoch, func(change lookup.Change) {
		if merger.applyChange(change); isDescription(change.Path) || slices.Contains(ReadmeNames, path.Base(change.Path)) {
			changed = append(changed, change)
		}
	})
	return changed, err
}

// applyDocumentChanges returns a copy of documents with the changes.
func applyDocumentChanges(documents map[string]*document, changed []lookup.Change) map[string]*document {
	next := map[string]*document{}
	maps.Copy(next, documents)
	for _, change := range changed {
		if delete(next, change.Path); change.File != nil {
			next[change.Path] = &document{file: *change.File}
		}
	}
	return next
}

func (s *Snapshot) listUnread() (unread []*document) {
	for _, candidate := range s.dataSets {
		for _, d := range candidate.documents {
			if d.summary.Load() == nil && s.reader.CheckBlocked(d.file) == nil {
				unread = append(unread, d)
			}
		}
	}
	return unread
}

// readDocuments tries each unread document once.
func (i *Index) readDocuments(ctx context.Context) error {
	var reads errgroup.Group
	reads.SetLimit(maxReadCount)
	snapshot := i.current.Load()
	for _, d := range snapshot.listUnread() {
		if ctx.Err() != nil {
			break
		}
		reads.Go(func() error { return d.load(ctx, snapshot.reader, i.parsedBytes) })
	}
	return reads.Wait()
}
