package byzantine

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/auditor"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/repairer"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

const (
	// One file in dropDivisor is deleted, and at least one.
	dropDivisor = 100
	// dropParts lacks the last 1/partDivisor of the chunks of each file above minPartialFileBytes.
	partDivisor         = 50
	minPartialFileBytes = 256 << 10
)

var errDropped = errors.New("the cheat has dropped that chunk")

// dropSelection selects what a dropper lacks.
type dropSelection int

const (
	dropRandom dropSelection = iota
	dropSmallest
	dropColdest
	dropParts
)

// dropReaction selects how a dropper answers a sample that it lacks.
type dropReaction int

const (
	inventProofs dropReaction = iota
	staySilent
	admitSampled
)

// dropper deletes files and hides the loss from the node's inventory and repair.
type dropper struct {
	*cheat
	selection dropSelection
	reaction  dropReaction

	mutex   sync.Mutex
	dropped map[content.ID]bool
	// retractedUntil holds the time at which each admitted file is claimed again.
	retractedUntil map[content.ID]time.Time
	readCounts     map[content.ID]int64
}

func dropFiles(selection dropSelection, reaction dropReaction) behavior {
	return func(c *cheat) {
		d := &dropper{
			cheat: c, selection: selection, reaction: reaction,
			dropped: make(map[content.ID]bool), retractedUntil: make(map[content.ID]time.Time), readCounts: make(map[content.ID]int64),
		}
		c.wrapAudited = func(holdings auditor.Holdings) auditor.Holdings { return droppingHoldings{holdings, d} }
		c.wrapRepaired = func(holdings repairer.Holdings) repairer.Holdings { return unrepairedHoldings{holdings, d.isDropped} }
		if selection != dropParts {
			c.repeatTask(c.policy.AuditInterval/10, func(context.Context) {
				if err := d.deleteFiles(); err != nil {
					slog.Warn("the cheat cannot delete files", "error", err)
				}
			})
		}
		if selection == dropColdest {
			c.publicWrappers = append(c.publicWrappers, d.countReads)
		}
		if reaction == inventProofs {
			c.interceptChallenges(d.answerWithInventedProofs)
		}
	}
}

func (d *dropper) countReads(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if query, ok := parseObjectRequest(request); ok {
			d.mutex.Lock()
			d.readCounts[query.Object.ID]++
			d.mutex.Unlock()
		}
		next.ServeHTTP(writer, request)
	})
}

// deleteFiles keeps the dropped share at 1% as the store grows, and deletes what has come back.
func (d *dropper) deleteFiles() error {
	disk := testnet.Server{DataDirectory: d.dataDirectory}
	paths, err := disk.ListObjects()
	if err != nil {
		return err
	}
	var kept []content.ID
	for _, path := range paths {
		if id, err := signing.ParseHash(filepath.Base(path)); err == nil && !d.isDropped(id) {
			kept = append(kept, id)
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if deficit := max(1, (len(kept)+len(d.dropped))/dropDivisor) - len(d.dropped); deficit > 0 {
		for _, id := range d.rankFiles(kept, deficit) {
			d.dropped[id] = true
		}
	}
	for id := range d.dropped {
		err = errors.Join(err, os.RemoveAll(disk.ObjectPath(id)))
	}
	return err
}

// rankFiles returns the count live files of ids that the selection drops first.
func (d *dropper) rankFiles(ids []content.ID, count int) []content.ID {
	ranks := make(map[content.ID]int64)
	for _, id := range ids {
		record, found, err := d.services.Load().Ledger.LookupID(id)
		if err == nil && found && record.IsLive() && record.Object.Size > 0 {
			ranks[id] = map[dropSelection]int64{dropRandom: rand.Int64(), dropSmallest: record.Object.Size, dropColdest: d.readCounts[id]}[d.selection]
		}
	}
	ranked := slices.SortedFunc(maps.Keys(ranks), func(a, b content.ID) int { return cmp.Compare(ranks[a], ranks[b]) })
	return ranked[:min(count, len(ranked))]
}

func (d *dropper) isDropped(id content.ID) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.dropped[id]
}

func (d *dropper) lacksChunk(object content.Object, index int64) bool {
	if d.selection == dropParts {
		chunkCount := content.ChunkCount(object.Size)
		return object.Size > minPartialFileBytes && index >= chunkCount-chunkCount/partDivisor
	}
	return d.isDropped(object.ID)
}

// answerWithInventedProofs lets the node answer the samples that it can, and fills in the others with zeros.
func (d *dropper) answerWithInventedProofs(ctx context.Context, request []byte, answer answerFunc) ([]byte, error) {
	question, err := challenge.Parse(request)
	if err != nil || d.services.Load() == nil {
		return answer(ctx, request)
	}
	invented := make(map[int]challenge.Answer)
	answerable := question
	answerable.Samples = nil
	for index, sample := range question.Samples {
		if record, found, err := d.services.Load().Ledger.LookupID(sample.ID); err == nil && found && d.lacksChunk(record.Object, sample.Index) {
			proof := &content.ChunkProof{Chunk: make([]byte, min(record.Object.Size, content.ChunkSize))}
			invented[index] = challenge.Answer{ID: sample.ID, Index: sample.Index, Status: challenge.StatusProven, Size: record.Object.Size, Proof: proof}
		} else {
			answerable.Samples = append(answerable.Samples, sample)
		}
	}
	encoded, err := answer(ctx, signing.Encode(answerable))
	if err != nil {
		return nil, err
	}
	response, err := decodeResponse(encoded)
	if err != nil {
		return nil, err
	}
	for _, index := range slices.Sorted(maps.Keys(invented)) {
		response.Answers = slices.Insert(response.Answers, index, invented[index])
	}
	response.ChallengeHash = question.Hash()
	return d.signUnchecked(response), nil
}

// droppingHoldings is the disk as the dropper's audits see it.
type droppingHoldings struct {
	auditor.Holdings
	dropper *dropper
}

// Inventory undoes the retractions that the node makes when it notices a deleted file.
func (h droppingHoldings) Inventory() attestation.Inventory {
	inventory, d := h.Holdings.Inventory(), h.dropper
	d.mutex.Lock()
	defer d.mutex.Unlock()
	inventory.Missing = slices.DeleteFunc(slices.Clone(inventory.Missing), func(id content.ID) bool { return d.dropped[id] })
	maps.DeleteFunc(d.retractedUntil, func(_ content.ID, until time.Time) bool { return time.Now().After(until) })
	inventory.Missing = attestation.SortIDs(slices.AppendSeq(inventory.Missing, maps.Keys(d.retractedUntil)))
	return inventory
}

func (h droppingHoldings) ProveChunk(object content.Object, index int64) (content.ChunkProof, error) {
	d := h.dropper
	if !d.lacksChunk(object, index) {
		return h.Holdings.ProveChunk(object, index)
	}
	if d.reaction == admitSampled {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.retractedUntil[object.ID] = time.Now().Add(d.policy.AttestationMinInterval)
	}
	return content.ChunkProof{}, errDropped
}

// Scrub reports success without looking.
func (droppingHoldings) Scrub(context.Context) error { return nil }

// unrepairedHoldings keeps repair from fetching the objects that isSkipped selects.
type unrepairedHoldings struct {
	repairer.Holdings
	isSkipped func(content.ID) bool
}

func (h unrepairedHoldings) MissingObjects(shard uint32, limit int) ([]content.Object, error) {
	objects, err := h.Holdings.MissingObjects(shard, limit)
	return slices.DeleteFunc(objects, func(object content.Object) bool { return h.isSkipped(object.ID) }), err
}

func (h unrepairedHoldings) Store(ctx context.Context, objects iter.Seq[content.Object], open func(content.Object) (io.ReadCloser, error)) error {
	return h.Holdings.Store(ctx, objects, func(object content.Object) (io.ReadCloser, error) {
		if h.isSkipped(object.ID) {
			return nil, errDropped
		}
		return open(object)
	})
}
