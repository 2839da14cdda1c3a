// Command site-cache runs jobs that read the footers and columns of the same files through one gateway, and
// compares the bytes on this machine's network interface with the distinct bytes that they have read.
// Each job is a new client with an empty cache, as on a machine of its own.
//
//	benchmarks/data-sets.sh exec eu-4000-1 bin/site-cache [-jobs 600] [-restart 1s] [-direct] mixed
package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
)

const (
	address = "127.0.0.1:8080"
	// A job reads the footers of fileCount files, and then readCount columns, of which a few are popular.
	fileCount, readCount, footerBytes = 40, 20, 60_000
	minColumnBytes, maxColumnBytes    = 30_000, 500_000
)

var (
	jobCount = flag.Int("jobs", 600, "number of jobs")
	spread   = flag.Duration("spread", 20*time.Second, "time over which the jobs start")
	downtime = flag.Duration("restart", 0, "kill the gateway after a third of -spread, and start it again after this time")
	isDirect = flag.Bool("direct", false, "use no site cache")
	seed     = flag.Uint64("seed", rand.Uint64(), "seed of the columns and the jobs")
)

// column is a range of a file, at no particular alignment.
type column struct {
	file           client.File
	offset, length int64
}

// results is safe for concurrent use.
type results struct {
	mutex        sync.Mutex
	digests      map[column][sha256.Size]byte
	durations    []time.Duration
	readBytes    int64
	failureCount int
}

func require[T any](value T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return value
}

func measureReceivedBytes() (byteCount int64) {
	for name, line := range require(require(procfs.Self()).NetDev()) {
		if name != "lo" {
			byteCount += int64(line.RxBytes)
		}
	}
	return byteCount
}

func startGateway(directory string) (kill func()) {
	command := exec.Command("mirrormesh", "gateway", "--listen", address, "--cache", "2GiB")
	command.Env = append(os.Environ(), "MIRRORMESH_CACHE="+directory)
	require(0, command.Start())
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(5 * time.Millisecond) {
		if response, err := http.Head("http://" + address + "/healthz"); err == nil || time.Now().After(deadline) {
			require(0, err)
			require(0, response.Body.Close())
			return func() { _, _ = command.Process.Kill(), command.Wait() } // It reports the signal.
		}
	}
}

// listColumns returns the footers of the largest files, and their other columns in a random order.
func listColumns(reader *client.Client, directory string) (footers, columns []column) {
	var files []client.File
	for file, err := range reader.Walk(context.Background(), directory, 0) {
		files = append(files, require(file, err))
	}
	slices.SortFunc(files, func(a, b client.File) int { return cmp.Compare(b.Size, a.Size) })
	random := rand.New(rand.NewPCG(*seed, 0))
	for _, file := range files[:min(fileCount, len(files))] {
		end := file.Size - footerBytes
		footers = append(footers, column{file, end, footerBytes})
		for offset := int64(4); offset < end; offset += columns[len(columns)-1].length {
			columns = append(columns, column{file, offset, min(end-offset, minColumnBytes+random.Int64N(maxColumnBytes-minColumnBytes))})
		}
	}
	random.Shuffle(len(columns), func(i, j int) { columns[i], columns[j] = columns[j], columns[i] })
	return footers, columns
}

func (r *results) runJob(archive *client.Archive, reads []column) error {
	options := client.Options{SiteCacheURL: "http://" + address}
	if *isDirect {
		options.SiteCacheURL = model.NoSiteCache
	}
	reader := require(client.New(archive, options))
	defer func() { _ = reader.Close() }() // It has no state to save.
	cache, ctx := require(client.NewCache(reader, client.CacheOptions{})), context.Background()
	for _, next := range reads {
		data := make([]byte, next.length)
		file, err := reader.ResolveCached(ctx, next.file.Path, 0)
		if err == nil {
			_, err = cache.ReadAt(ctx, file, data, next.offset)
		}
		if err != nil {
			return err
		}
		digest := sha256.Sum256(data)
		r.mutex.Lock()
		known, isKnown := r.digests[next]
		r.digests[next], r.readBytes = digest, r.readBytes+next.length
		r.mutex.Unlock()
		if isKnown && known != digest {
			return errors.New("two jobs have read different bytes")
		}
	}
	return nil
}

// checkDigests compares each column with the mirrors' bytes, and returns their total length.
func (r *results) checkDigests(reader *client.Client) (distinctBytes int64) {
	contents := map[string][]byte{}
	for next, digest := range r.digests {
		if contents[next.file.Path] == nil {
			var content bytes.Buffer
			require(reader.ReadFile(context.Background(), next.file, client.ReadOptions{}, &content))
			contents[next.file.Path] = content.Bytes()
		}
		if sha256.Sum256(contents[next.file.Path][next.offset:][:next.length]) != digest {
			log.Panicf("path=%q offset=%d has wrong bytes", next.file.Path, next.offset)
		}
		distinctBytes += next.length
	}
	return distinctBytes
}

func main() {
	flag.Parse()
	archive := require(client.LoadArchive(os.Getenv("MIRRORMESH_ARCHIVE")))
	reader := require(client.New(archive, client.Options{}))
	footers, columns := listColumns(reader, flag.Arg(0))
	directory := require(os.MkdirTemp("", "site-cache"))
	defer func() { _ = os.RemoveAll(directory) }() // It is temporary.
	r, startBytes := &results{digests: map[column][sha256.Size]byte{}}, measureReceivedBytes()
	kill := startGateway(directory)
	defer func() { kill() }()
	var jobs sync.WaitGroup
	for index := range *jobCount {
		random, reads := rand.New(rand.NewPCG(*seed, uint64(index+1))), slices.Clone(footers)
		for range readCount {
			reads = append(reads, columns[rand.NewZipf(random, 1.2, 2, uint64(len(columns)-1)).Uint64()])
		}
		scheduledAt := time.Now().Add(*spread * time.Duration(index) / time.Duration(*jobCount))
		jobs.Go(func() {
			time.Sleep(time.Until(scheduledAt))
			err := r.runJob(archive, reads)
			r.mutex.Lock()
			defer r.mutex.Unlock()
			if r.durations = append(r.durations, time.Since(scheduledAt)); err != nil {
				r.failureCount++
				log.Print(err)
			}
		})
	}
	if *downtime > 0 {
		time.Sleep(*spread / 3)
		kill()
		time.Sleep(*downtime)
		kill = startGateway(directory)
	}
	jobs.Wait()
	receivedBytes := measureReceivedBytes() - startBytes
	distinctBytes := r.checkDigests(reader)
	slices.Sort(r.durations)
	fmt.Printf("seed=%d jobs=%d failed=%d read=%.0f MB distinct=%.1f MB received=%.1f MB ratio=%.2f job p50=%.2f s max=%.2f s\n", *seed, *jobCount, r.failureCount,
		float64(r.readBytes)/1e6, float64(distinctBytes)/1e6, float64(receivedBytes)/1e6, float64(receivedBytes)/float64(distinctBytes),
		r.durations[len(r.durations)/2].Seconds(), r.durations[len(r.durations)-1].Seconds())
}
