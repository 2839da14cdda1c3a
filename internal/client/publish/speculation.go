package publish

import (
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/upload"
)

// errSpeculationFailed means that the work must be done on what several operators have confirmed.
var errSpeculationFailed = errors.New("the first server's answer does not suffice")

// speculation starts a small save on the answer of the nearest server, while several operators are
// polled for the newest epoch and the directory. No receipt is used before the directory is
// confirmed. The voters reject a plan from a stale epoch.
type speculation struct {
	// findStartEpoch waits for the poll of the newest epoch.
	findStartEpoch func() (uint64, error)
	needsDirectory bool
	// directory holds the first server's addresses until an upload takes them.
	directory atomic.Pointer[map[identity.PublicKey]download.Mirror]
}

// maxSpeculativeBytes bounds the uploads that a false answer can waste.
const maxSpeculativeBytes = 16 << 20

// listQueryPaths returns the paths of the files and then those of their directories, or nil unless the set is small.
func (s sourceSet) listQueryPaths() (paths []string) {
	for _, file := range s.first {
		paths = append(paths, file.Path)
	}
	if paths = append(paths, listDirectories(paths)...); len(paths) > protocol.MaxQueryPathCount || s.byteCount > maxSpeculativeBytes {
		return nil
	}
	return paths
}

// planPublication reports whether it has made a plan for p in which every file changes. No answer of one server is an error.
func (s *speculation) planPublication(ctx context.Context, p *publication) bool {
	options := p.options
	if p.sources.listQueryPaths() == nil || options.Directory != "" || options.DryRun || options.AllowPurged || !s.askNearestServer(ctx, p.client, p.sources) {
		return false
	}
	p.speculation = s
	if p.planFromStart(ctx, nil) != nil || p.summary.result.UnchangedCount > 0 {
		p.speculation = nil
	}
	return p.speculation != nil
}

// askNearestServer caches, in one round trip, everything that the plan and the upload need. It reports
// whether the answer is recent, and shows no path whose file would have to be hashed to find it unchanged.
func (s *speculation) askNearestServer(ctx context.Context, c *session.Client, sources sourceSet) bool {
	query := protocol.Query{Newest: true, WithMembership: c.Members.Load() == c.Genesis.Members, WithDirectory: s.needsDirectory}
	query.Paths = sources.listQueryPaths()
	pending := c.PrepareQuery(query, c.Checkpoint(), nil)
	result, err := session.AskFirst(ctx, c, session.AskPlan{IsSmall: true}, func(ctx context.Context, target *session.Server) (*session.View, error) {
		return c.SendQuery(ctx, target, pending)
	})
	if err != nil || c.IsStale(result.Header) {
		return false
	}
	if query.WithMembership {
		c.Members.CompareAndSwap(c.Genesis.Members, result.Answer.Membership)
	}
	if s.needsDirectory {
		directory := map[identity.PublicKey]download.Mirror{}
		for _, reported := range result.Answer.Directory {
			mirror, err := session.ConvertMirror(protocol.Mirror{ID: reported.ID, URL: reported.URL})
			if err == nil {
				directory[mirror.ID] = mirror
			}
		}
		s.directory.Store(&directory)
	}
	for index, entry := range result.Trace.Entries[:min(len(result.Trace.Entries), sources.fileCount)] {
		if changeset.VersionOf(entry).IsLive() && entry.Object.Size == sources.first[index].Size {
			return false
		}
	}
	return true
}

// uploadSpeculatively is [upload.Batch.Run] with the first server's addresses, and with no audit
// states or substitutes, so that only ranked holders receive items. It ends as soon as the majority's directory contradicts them.
func (p *publication) uploadSpeculatively(ctx context.Context, items []upload.Item, certify func([]changeset.AttachedReceipt) error) error {
	if p.speculation == nil {
		return errSpeculationFailed
	}
	directory := p.speculation.directory.Swap(nil)
	if directory == nil {
		return errSpeculationFailed
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	isConfirmed := sync.OnceValue(func() bool {
		confirmed, err := p.getDirectory(ctx)
		isEqual := err == nil && maps.EqualFunc(confirmed, *directory, func(left, right download.Mirror) bool { return left.URL == right.URL })
		if !isEqual {
			cancel()
		}
		return isEqual
	})
	tasks.Go(func() { isConfirmed() })
	batch := p.newBatch(p.members, *directory, items)
	batch.FailsOnStall = true
	p.routing.prepareBatch(ctx, p.client.Downloader, &batch)
	err := batch.Run(ctx, func(receipts []changeset.AttachedReceipt) error {
		if !isConfirmed() {
			return errSpeculationFailed
		}
		return certify(receipts)
	})
	if !isConfirmed() || errors.Is(err, upload.ErrTooFewReceipts) {
		return errSpeculationFailed
	}
	return err
}
