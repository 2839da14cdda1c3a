package admin

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/listing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

// A reader has no index by shard, so it finds a server's files by scanning the manifest: all of a
// small one, and auditScanCount runs from random positions in a large one. Runs can miss the loss of a
// directory whatever the number of samples, so more than DefaultAuditSampleCount need the whole manifest.
const (
	auditScanCount      = 8
	auditScanEntryCount = 4096
)

// drawSamples draws chunks of the files that inventory covers, alternately uniform by file and by byte.
func drawSamples(ctx context.Context, c *session.Client, inventory *attestation.Inventory, options model.AuditOptions) ([]session.ChunkSample, error) {
	objects, err := ListClaimedObjects(ctx, c, inventory, options)
	if err != nil || len(objects) == 0 {
		return nil, err
	}
	// chunkEnds[i] is the number of chunks in objects[:i+1].
	chunkEnds, chunkCount := make([]int64, len(objects)), int64(0)
	for position, object := range objects {
		chunkCount += content.ChunkCount(object.Size)
		chunkEnds[position] = chunkCount
	}
	samples := make([]session.ChunkSample, options.SampleCount)
	for number := range samples {
		// The package-level generator is ChaCha8 with a seed from the operating system.
		position := rand.IntN(len(objects))
		if number%2 == 1 {
			position, _ = slices.BinarySearch(chunkEnds, 1+rand.Int64N(chunkCount))
		}
		samples[number] = session.ChunkSample{Object: objects[position], Index: rand.Int64N(content.ChunkCount(objects[position].Size))}
	}
	return samples, nil
}

// ListClaimedObjects returns the objects of inventory that an audit samples.
func ListClaimedObjects(ctx context.Context, c *session.Client, inventory *attestation.Inventory, options model.AuditOptions) ([]content.Object, error) {
	directory, err := listing.ParseDirectory(options.Directory)
	if err != nil {
		return nil, err
	}
	epoch, err := c.SelectEpoch(ctx, 0)
	if err != nil || epoch.Number == 0 {
		return nil, err
	}
	var objects []content.Object
	scanFrom := func(after manifest.Key, limit int) (entryCount int, err error) {
		scan := &protocol.Scan{Prefix: manifest.FormatPrefix(directory), AfterPath: after.Path, AfterAddedEpoch: after.AddedEpoch, ChangedOnly: true}
		err = listing.ScanManifest(ctx, c, protocol.Query{Scan: scan}, func(entry manifest.Entry) bool {
			if entry.IsRetired() {
				return true
			}
			if inventory.CoversEntry(entry.Object.ID, entry.StoredEpoch(), c.Genesis.Policy.ShardBits) {
				objects = append(objects, entry.Object)
			}
			entryCount++
			return entryCount != limit
		})
		return entryCount, err
	}
	header := c.Checkpoint().Header
	if directory != "" {
		entryCount, err := scanFrom(manifest.Key{}, -1)
		if err == nil && entryCount == 0 {
			err = listing.CheckEmptyDirectory(ctx, c, directory, epoch)
		}
		return objects, err
	}
	firstLimit := 1 // Caches the root page.
	if options.SampleCount > model.DefaultAuditSampleCount {
		firstLimit = math.MaxInt
	} else if header.FileCount <= auditScanCount*auditScanEntryCount {
		firstLimit += auditScanCount * auditScanEntryCount // FileCount omits old versions.
	}
	if entryCount, err := scanFrom(manifest.Key{}, firstLimit); err != nil || entryCount < firstLimit {
		return objects, err
	}
	objects = nil
	for range auditScanCount {
		if _, err := scanFrom(drawManifestKey(c, header.ManifestRoot), auditScanEntryCount); err != nil {
			return nil, err
		}
	}
	return objects, nil
}

// drawManifestKey descends through random children of the cached pages, and returns the first key
// under the last one.
func drawManifestKey(c *session.Client, root identity.Hash) manifest.Key {
	reference := manifest.Reference{Hash: root}
	for {
		page, err := c.Pages.Page(reference.Hash)
		if err != nil || page.Level() == 0 {
			return reference.FirstKey
		}
		children := page.Children()
		reference = children[rand.IntN(len(children))]
	}
}
