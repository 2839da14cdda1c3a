package recorder

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/history"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

const (
	readerCount = 4
	readTimeout = 30 * time.Second
	// maxReadCount bounds the reads in progress. Beyond it, the schedule waits.
	maxReadCount = 4096
	// finalReadConcurrency bounds the final reads in progress, and finalAttemptCount the attempts of each.
	finalReadConcurrency = 64
	finalAttemptCount    = 3
	// newClientInterval is the mean number of library reads for each one by a new client.
	newClientInterval = 50
)

// runReads starts reads as a Poisson process until ctx ends.
func (r *recorder) runReads(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	random, slots := r.newRandom(3), make(chan struct{}, maxReadCount)
	for scheduled := time.Now(); testnet.Sleep(ctx, time.Until(scheduled)) == nil && ctx.Err() == nil; {
		scheduled = scheduled.Add(time.Duration(random.ExpFloat64() / r.options.ReadsPerSecond * float64(time.Second)))
		file, readRandom := r.files.selectVersion(random), rand.New(rand.NewPCG(random.Uint64(), 0))
		slots <- struct{}{}
		group.Go(func() {
			r.readVersion(ctx, readRandom, file, r.selectHonestServer(readRandom))
			<-slots
		})
	}
}

// readVersion records one read of file, by a random route, reference and range. A plain read goes to server.
func (r *recorder) readVersion(ctx context.Context, random *rand.Rand, file version, server int) {
	read := history.Read{Path: file.path}
	reference, route := file.path, "/files/"+file.path
	if choice := random.IntN(5); choice < 2 && file.hasContent() {
		digest := []string{file.blake3, file.sha256}[choice]
		read.Hash, read.Version = []string{"blake3", "sha256"}[choice], file.number
		reference, route = read.Hash+":"+digest, "/"+read.Hash+"/"+digest
	} else if choice == 2 && file.hasContent() {
		read.Epoch, read.Version = file.epoch, file.number
		route = fmt.Sprint("/epochs/", file.epoch, route)
	}
	if random.IntN(3) == 0 {
		read.Offset = random.Int64N(file.baseSize)
		read.Length = random.Int64N(file.baseSize - read.Offset + 1)
	}
	r.recordRead(ctx, &read, func(ctx context.Context, output io.Writer) error {
		if random.IntN(2) == 0 {
			return r.readByLibrary(ctx, random, reference, &read, output)
		}
		read.Server = server
		return r.readByHTTP(ctx, route, read, output)
	})
}

// readPathByHTTP records a plain read of the whole live file at path.
func (r *recorder) readPathByHTTP(ctx context.Context, path string, server int) {
	read := history.Read{Path: path, Server: server}
	r.recordRead(ctx, &read, func(ctx context.Context, output io.Writer) error {
		return r.readByHTTP(ctx, "/files/"+path, read, output)
	})
}

// recordRead runs fetch, which may fill in fields of read, and records the result.
func (r *recorder) recordRead(ctx context.Context, read *history.Read, fetch func(context.Context, io.Writer) error) {
	readCtx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	start, output := readClock(), &digestWriter{Hash: sha256.New()}
	err := fetch(readCtx, output)
	if classifyError(err) != history.OutcomeError || ctx.Err() == nil { // Otherwise the record has ended.
		r.emitRead(start, *read, output, err)
	}
}

// readSavedFiles reads every live file and every old version in full, and records the last attempt of each.
func (r *recorder) readSavedFiles(ctx context.Context) {
	var group errgroup.Group
	group.SetLimit(finalReadConcurrency)
	for _, read := range r.files.listFinalReads() {
		group.Go(func() error {
			for attempt := range finalAttemptCount {
				start, output := readClock(), &digestWriter{Hash: sha256.New()}
				readCtx, cancel := context.WithTimeout(ctx, pollTimeout)
				_, err := r.readers[attempt].Read(readCtx, read.Path, client.ReadOptions{Epoch: read.Epoch}, output)
				cancel()
				if classifyError(err) != history.OutcomeError || attempt == finalAttemptCount-1 {
					read.Client = fmt.Sprint(attempt)
					r.emitRead(start, read, output, err)
					break
				}
			}
			return nil
		})
	}
	_ = group.Wait() // Every error is in the record.
}

func (r *recorder) emitRead(start history.Millis, read history.Read, output *digestWriter, err error) {
	read.Outcome = classifyError(err)
	if read.Outcome == history.OutcomeError {
		read.Error, read.RetryAfter = describeError(err), history.Millis(getRetryAfter(err).Milliseconds())
	}
	read.ByteCount = output.byteCount
	if read.ByteCount > 0 {
		read.Digest = history.FormatDigest(output.Sum(nil))
	}
	r.emit(history.Event{Start: start, End: readClock(), Read: &read})
}

func (r *recorder) readByLibrary(ctx context.Context, random *rand.Rand, reference string, read *history.Read, output io.Writer) (err error) {
	index := random.IntN(readerCount)
	reader := r.readers[index]
	read.Client = fmt.Sprint(index)
	if random.IntN(newClientInterval) == 0 {
		read.Client = "new"
		reader, err = r.newClient(random)
		if err != nil {
			return err
		}
		defer closeClient(reader)
	}
	read.EpochBefore = reader.Epoch().Number
	_, err = reader.Read(ctx, reference, client.ReadOptions{Epoch: read.Epoch, Range: client.Range{Offset: read.Offset, Length: read.Length}}, output)
	read.EpochAfter = reader.Epoch().Number
	return err
}

func (r *recorder) readByHTTP(ctx context.Context, route string, read history.Read, output io.Writer) error {
	header := http.Header{}
	if read.Length > 0 {
		header.Set("Range", fmt.Sprintf("bytes=%d-%d", read.Offset, read.Offset+read.Length-1))
	} else if read.Offset > 0 {
		header.Set("Range", fmt.Sprintf("bytes=%d-", read.Offset))
	}
	response, err := r.sendRequest(ctx, r.state.Servers[read.Server].PublicURL+route, header)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }() // It is only read.
	if response.StatusCode == http.StatusOK || response.StatusCode == http.StatusPartialContent {
		_, err = io.Copy(output, response.Body)
		return err
	}
	message, _ := io.ReadAll(io.LimitReader(response.Body, 4096)) // The status is the outcome.
	switch response.StatusCode {
	case http.StatusNotFound:
		return client.ErrNotFound
	case http.StatusGone:
		return client.ErrRetired
	default:
		return &statusError{status: response.StatusCode, message: string(message), retryAfter: response.Header.Get("Retry-After")}
	}
}

// statusError is a failed plain read's status, body and Retry-After field.
type statusError struct {
	status              int
	message, retryAfter string
}

func (e *statusError) Error() string { return fmt.Sprintf("status %d: %s", e.status, e.message) }

// busyPattern matches the body of a 503 from a busy server, or from one whose holders refused with a
// time to retry. The header does not identify these, since every 503 has Retry-After.
var busyPattern = regexp.MustCompile(`link is busy|HTTP 503 [^;]*, retry after `)

// getRetryAfter returns the time to retry that err carries because a server was busy, or 0.
func getRetryAfter(err error) time.Duration {
	refusal, isPlain := errors.AsType[*statusError](err)
	if !isPlain {
		return client.RetryAfter(err)
	}
	seconds, parseErr := strconv.ParseUint(refusal.retryAfter, 10, 31)
	if parseErr != nil || refusal.status != http.StatusServiceUnavailable || !busyPattern.MatchString(refusal.message) {
		return 0
	}
	return time.Duration(seconds) * time.Second
}

func classifyError(err error) string {
	switch {
	case err == nil:
		return history.OutcomeOK
	case errors.Is(err, client.ErrNotFound):
		return history.OutcomeNotFound
	case errors.Is(err, client.ErrRetired):
		return history.OutcomeRetired
	default:
		return history.OutcomeError
	}
}

type digestWriter struct {
	hash.Hash
	byteCount int64
}

func (w *digestWriter) Write(data []byte) (int, error) {
	w.byteCount += int64(len(data))
	return w.Hash.Write(data)
}
