package recorder

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"lukechampine.com/blake3"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/saveproof"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/history"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

const (
	// writerCount writers are not in their wait for readers, on average.
	writerCount         = 4
	writeAttemptTimeout = 45 * time.Second
	listingInterval     = 20 * time.Second
	// certificateInterval is the mean number of writes for each save certificate that is verified.
	certificateInterval = 5
)

// version is one state of a path. A retirement or a deletion has no hashes.
type version struct {
	path           string
	number         int
	baseSize       int64
	blake3, sha256 string
	// epoch acknowledged the version.
	epoch uint64
}

// getSize makes each version longer than the previous one, so that a range fits all of them.
func (v version) getSize() int64 { return v.baseSize + int64(v.number) }

func (v version) hasContent() bool { return v.sha256 != "" }

func (v version) newSuccessor() version {
	return version{path: v.path, number: v.number + 1, baseSize: v.baseSize}
}

// changeKinds are taken in turn for live paths. The empty one is a replacement.
var changeKinds = []history.Write{{}, {IsDeletion: true}, {IsRetirement: true}, {}, {IsRetirement: true, RetiresAll: true}}

// catalog holds the acknowledged versions. The first permanentCount are never replaced.
type catalog struct {
	mutex          sync.RWMutex
	versions       []version
	permanentCount int
	// unacknowledgedPaths have a write that the end of the record interrupted. It may still take effect.
	unacknowledgedPaths []string
}

func (c *catalog) addUnacknowledged(path string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unacknowledgedPaths = append(c.unacknowledgedPaths, path)
}

func (c *catalog) addVersions(versions []version) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.versions = append(c.versions, versions...)
	if c.permanentCount == 0 {
		c.permanentCount = len(versions)
	}
}

func (c *catalog) listPermanent() []version {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.versions[:c.permanentCount]
}

// listFinalReads returns a read of each live path, and one by epoch of every version that has or may have a successor.
func (c *catalog) listFinalReads() (reads []history.Read) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	hasSuccessor := map[string]bool{}
	for _, file := range slices.Backward(c.versions) {
		if file.hasContent() && !hasSuccessor[file.path] {
			reads = append(reads, history.Read{Path: file.path, IsFinal: true})
		}
		if file.hasContent() && (hasSuccessor[file.path] || slices.Contains(c.unacknowledgedPaths, file.path)) {
			reads = append(reads, history.Read{Path: file.path, Epoch: file.epoch, Version: file.number, IsFinal: true})
		}
		hasSuccessor[file.path] = true
	}
	return reads
}

// selectVersion draws a permanent file, a recent version or any version, a third of the time each.
func (c *catalog) selectVersion(random *rand.Rand) version {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	count := len(c.versions)
	return c.versions[[]int{random.IntN(c.permanentCount), count - 1 - random.IntN(min(count, 8)), random.IntN(count)}[random.IntN(3)]]
}

// runWorkload publishes the permanent files, and then reads, writes and lists until ctx ends.
func (r *recorder) runWorkload(ctx context.Context, key client.Key) {
	random := r.newRandom(2)
	permanent := make([]version, r.options.FileCount)
	for index := range permanent {
		permanent[index] = r.newFile(random, fmt.Sprint("p", index))
	}
	// The last client only writes, so that the readers must find each new epoch themselves.
	if !r.writeVersions(ctx, key, permanent, history.Write{}) {
		return
	}
	if r.options.OnReady != nil {
		r.options.OnReady()
	}
	var group sync.WaitGroup
	for writer := range writerCount + int(r.options.WritesPerSecond*freshness.MaxWait.Seconds()) {
		group.Go(func() { r.runWriter(ctx, key, writer) })
	}
	if r.options.SharesPaths {
		group.Go(func() { r.runSharedPaths(ctx, key) })
	}
	group.Go(func() { r.runReads(ctx) })
	group.Go(func() { r.runCacheProbes(ctx, key) })
	group.Go(func() { r.runMissProbes(ctx, key) })
	for testnet.Sleep(ctx, r.scaleInterval(listingInterval)) == nil {
		r.listFiles(ctx, random)
	}
	group.Wait()
	r.readSavedFiles(context.WithoutCancel(ctx))
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), pollTimeout)
	defer cancel()
	r.listFiles(ctx, random)
}

// newFile draws a log-normal size with a median of 16 KiB, from 64 bytes to 2 MiB.
func (r *recorder) newFile(random *rand.Rand, name string) version {
	size := min(max(16384*math.Exp(1.8*random.NormFloat64()), 64), 2<<20)
	return version{path: r.directory + "/" + name, number: 1, baseSize: int64(size)}
}

func (r *recorder) mayWrite(startTime time.Time) bool {
	return r.options.WriteDuration == 0 || time.Since(startTime) <= r.options.WriteDuration
}

// runWriter adds, replaces, deletes, retires and adds again its own paths, and reads each at once.
func (r *recorder) runWriter(ctx context.Context, key client.Key, writer int) {
	random := r.newRandom(uint64(10 + writer))
	var latest []version
	startTime, changeCount := time.Now(), writer
	var probes sync.WaitGroup
	defer probes.Wait()
	for testnet.Sleep(ctx, time.Duration(random.ExpFloat64()*writerCount/r.options.WritesPerSecond*float64(time.Second))) == nil {
		if !r.mayWrite(startTime) {
			return
		}
		index, write := len(latest), history.Write{}
		if index > 0 && random.IntN(2) == 0 {
			index = random.IntN(index)
			if latest[index].hasContent() {
				write = changeKinds[changeCount%len(changeKinds)]
				write.IsDeletion = write.IsDeletion && r.hasFormat2.Load()
				changeCount++
			}
			latest[index] = latest[index].newSuccessor()
		} else {
			latest = append(latest, r.newFile(random, fmt.Sprintf("w%d-%d", writer, index)))
		}
		if !r.writeVersions(ctx, key, latest[index:index+1], write) {
			return
		}
		for range 3 {
			file, probeRandom := latest[index], rand.New(rand.NewPCG(random.Uint64(), 0))
			probes.Go(func() { r.readVersion(ctx, probeRandom, file, r.selectHonestServer(probeRandom)) })
		}
	}
}

// writeVersions fills in the hashes of versions, and repeats their write until it is acknowledged
// or ctx ends. It reports whether it was acknowledged.
func (r *recorder) writeVersions(ctx context.Context, key client.Key, versions []version, write history.Write) bool {
	var sources []client.SourceFile
	for index := range versions {
		if file := &versions[index]; !write.IsRetirement && !write.IsDeletion {
			content := history.GenerateContent(file.path, file.number, file.getSize())
			file.blake3, file.sha256 = fmt.Sprintf("%x", blake3.Sum256(content)), fmt.Sprintf("%x", sha256.Sum256(content))
			sources = append(sources, client.SourceFile{
				Path: file.path, Size: file.getSize(), ModifiedTime: time.Now(),
				Open: func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(content)), nil },
			})
		}
	}
	start := readClock()
	write.Path, write.Supersedes = versions[0].path, r.hasFormat2.Load()
	var result client.PublishResult
	for ; ctx.Err() == nil; _ = testnet.Sleep(ctx, time.Second) {
		var err error
		result, err = r.attemptWrite(ctx, key, write, sources)
		if err == nil {
			write.Epoch = result.Epoch.Number
			break
		} else if ctx.Err() == nil || write.Error == "" {
			write.Error = describeError(err)
		}
	}
	end := readClock()
	time.Sleep(time.Millisecond) // The checker takes a read that starts in the millisecond of end as concurrent.
	write.MaySupersede = !write.Supersedes && r.mayHaveFormat2(ctx)
	if write.Epoch != 0 {
		for index := range versions {
			versions[index].epoch = write.Epoch
		}
		r.files.addVersions(versions)
		r.emitEpoch(start, result.Epoch)
		if len(result.Files) == 1 && rand.IntN(certificateInterval) == 0 {
			write.CertifiedDigest = r.verifyCertificate(ctx, result.Files)
		}
	} else {
		r.files.addUnacknowledged(write.Path)
	}
	for _, file := range versions {
		write.Path, write.Version, write.Size = file.path, file.number, file.getSize()
		r.emit(history.Event{Start: start, End: end, Write: &write})
	}
	return write.Epoch != 0
}

// mayHaveFormat2 is false only if the newest epoch has format 1.
func (r *recorder) mayHaveFormat2(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	members, err := r.readers[readerCount].FetchMembership(ctx)
	if err == nil && members.HasFormat(2) {
		r.hasFormat2.Store(true)
	}
	return err != nil || members.HasFormat(2)
}

// attemptWrite publishes sources or, if there are none, deletes or retires the path of write.
func (r *recorder) attemptWrite(ctx context.Context, key client.Key, write history.Write, sources []client.SourceFile) (result client.PublishResult, err error) {
	ctx, cancel := context.WithTimeout(ctx, writeAttemptTimeout)
	defer cancel()
	publisher := r.readers[readerCount].NewPublisher(key)
	if len(sources) > 0 {
		return publisher.Publish(ctx, sources, client.PublishOptions{Replace: true})
	}
	if write.IsDeletion {
		isExcluded := func(path string) bool { return path != write.Path }
		return publisher.Publish(ctx, nil, client.PublishOptions{Replace: true, Directory: r.directory, Delete: true, IsExcluded: isExcluded})
	}
	files, err := publisher.PlanRetirement(ctx, write.Path, client.RetireOptions{AllVersions: write.RetiresAll})
	result.Epoch = r.readers[readerCount].Epoch()
	if err == nil && len(files) > 0 {
		result.Epoch, err = publisher.Retire(ctx, files, "promise check")
	}
	return result, err
}

// verifyCertificate returns the digest that a file's save certificate proves, the verifier's
// error, or nothing if no certificate could be fetched.
func (r *recorder) verifyCertificate(ctx context.Context, files []client.PublishedFile) string {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	encoded, err := r.readers[readerCount].FetchSaveCertificate(ctx, files)
	if err != nil {
		return ""
	}
	var certificate saveproof.File
	if err := json.Unmarshal(encoded, &certificate); err != nil {
		return describeError(err)
	}
	finding, err := certificate.Verify()
	if err != nil {
		return describeError(err)
	}
	if finding.ArchiveID != r.readers[0].ArchiveID() || len(finding.Files) != 1 || finding.Files[0].Path != files[0].Path {
		return "another archive or path"
	}
	return history.FormatDigest(finding.Files[0].SHA256[:])
}

func (r *recorder) emitEpoch(start history.Millis, epoch client.Epoch) {
	r.emit(history.Event{Start: start, End: readClock(), Epoch: &history.Epoch{Server: -1, Number: epoch.Number, Root: shortenHash(epoch.ManifestRoot.String())}})
}

// listFiles records the recorder's directory as a new client finds it. A failed walk is not recorded.
func (r *recorder) listFiles(ctx context.Context, random *rand.Rand) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	start := readClock()
	reader, err := r.newClient(random)
	if err != nil {
		return
	}
	defer closeClient(reader)
	epoch, err := reader.FindNewestEpoch(ctx)
	if err != nil || epoch.Number == 0 {
		return
	}
	r.emitEpoch(start, epoch)
	listing := history.Listing{Directory: r.directory, Epoch: epoch.Number, Digests: map[string]string{}}
	for file, err := range reader.Walk(ctx, r.directory, epoch.Number) {
		if err == nil {
			listing.Digests[strings.TrimPrefix(file.Path, r.directory+"/")] = history.FormatDigest(file.SHA256[:])
		} else if classifyError(err) != history.OutcomeNotFound && !errors.As(err, new(*client.RetiredError)) {
			return
		}
	}
	r.emit(history.Event{Start: start, End: readClock(), Listing: &listing})
}
