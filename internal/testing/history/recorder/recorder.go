// Package recorder reads, writes and polls a test network as its clients do, and writes the record
// that package history checks. The product never links it.
//
// Invariant: it contacts only the public URLs of the network's servers and its own gateway, and judges nothing.
package recorder

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/history"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

const (
	pollTimeout    = 10 * time.Second
	maxAnswerBytes = 32 << 20
	maxErrorBytes  = 1000
	// MaxFileCount bounds [Options.FileCount].
	MaxFileCount = 5000
)

// Options configure [Run].
type Options struct {
	// Seed determines the workload. File contents also depend on the recorder's new directory.
	Seed                            uint64
	ReadsPerSecond, WritesPerSecond float64
	// WriteDuration, if not 0, is the time after the first files are saved at which no further write starts.
	WriteDuration time.Duration
	// FileCount files are published first and never changed. The observers poll their holders.
	FileCount     int
	ObserverCount int
	// HasExternalFaults says that testnet.json may lack faults. It is implied by a remote server.
	HasExternalFaults bool
	// RecordsRedirects runs the archive's stable address on this machine. Programs of format 1 have none.
	RecordsRedirects bool
	// SharesPaths adds writers and readers that use the same paths concurrently.
	SharesPaths bool
	// Faults are copied to the record. A cheat among them is no observer and gets no plain read.
	Faults []history.Event
	// OnReady, if set, is called when the first files are saved.
	OnReady func()
	// OnMissProbe, if set, is called after each file that was saved during a run of misses has been read.
	OnMissProbe func()
}

// Validate checks that each option is in its range.
func (o Options) Validate() error {
	if !(o.ReadsPerSecond > 0 && o.ReadsPerSecond <= 1e5 && o.WritesPerSecond > 0 && o.WritesPerSecond <= 100) ||
		o.FileCount < 1 || o.FileCount > MaxFileCount || o.ObserverCount < 1 {
		return fmt.Errorf("read rate=%v must be above 0 and at most 100000, write rate=%v above 0 and at most 100, files=%d from 1 to %d, and observers=%d at least 1",
			o.ReadsPerSecond, o.WritesPerSecond, o.FileCount, MaxFileCount, o.ObserverCount)
	}
	return nil
}

type recorder struct {
	options Options
	state   testnet.State
	indexes map[client.ServerID]int
	archive *client.Archive
	// readers are long-lived library clients.
	readers   []*client.Client
	transport *http.Transport
	// directory is the archive directory of this recorder's files.
	directory string
	files     catalog
	isCheat   []atomic.Bool
	// hasFormat2 is set once a verified membership has that format.
	hasFormat2 atomic.Bool
	// newestEpoch and excludedCount are the highest values that a poll has seen.
	newestEpoch, excludedCount atomic.Int64

	outputMutex sync.Mutex
	output      *json.Encoder
	outputErr   error
}

// ListServers returns the members of a network as a record describes them.
func ListServers(state testnet.State) []history.Server {
	var servers []history.Server
	for _, server := range state.Servers {
		servers = append(servers, history.Server{Name: server.Name, Operator: server.Operator, IsVoter: server.Voter, Region: server.Region})
	}
	return servers
}

// Run writes a record of network to output until ctx ends.
func Run(ctx context.Context, network *testnet.Network, options Options, output io.Writer) error {
	if err := options.Validate(); err != nil {
		return err
	}
	state, buffer := network.State(), bufio.NewWriter(output)
	r := &recorder{
		options: options, state: state, indexes: map[client.ServerID]int{}, output: json.NewEncoder(buffer),
		isCheat: make([]atomic.Bool, len(state.Servers)), directory: fmt.Sprintf("check/%08x", rand.Uint32()),
		transport: &http.Transport{MaxIdleConnsPerHost: 16, IdleConnTimeout: 30 * time.Second},
	}
	defer r.transport.CloseIdleConnections()
	key, err := client.LoadKey(state.PublisherKey)
	if err != nil {
		return err
	}
	r.archive, err = client.LoadArchive(state.ArchiveFile)
	if err != nil {
		return err
	}
	random := r.newRandom(0)
	for range readerCount + 1 {
		reader, err := r.newClient(random)
		if err != nil {
			return err
		}
		defer closeClient(reader)
		r.readers = append(r.readers, reader)
	}
	// A poll of a large mesh is limited to 200 requests a second.
	pollInterval := max(minStatusInterval, time.Duration(len(state.Servers))*5*time.Millisecond)
	r.emit(history.Header{
		Format: history.Format, ArchiveID: r.readers[0].ArchiveID().String(), Servers: ListServers(state),
		Acceleration: max(1, state.Topology.Acceleration), PollInterval: history.Millis(pollInterval.Milliseconds()),
		HasExternalFaults: options.HasExternalFaults || slices.ContainsFunc(state.Servers, func(server testnet.Server) bool { return server.Remote }),
	})
	for index, server := range state.Servers {
		r.indexes[server.ID] = index
		r.isCheat[index].Store(server.Byzantine != "")
	}
	for _, event := range options.Faults {
		r.emit(event)
		for _, server := range event.Fault.Servers {
			r.isCheat[server].CompareAndSwap(false, event.Fault.Kind == history.FaultCheat)
		}
	}
	var group sync.WaitGroup
	var faultsErr, redirectsErr error
	if options.RecordsRedirects {
		group.Go(func() { redirectsErr = r.runRedirects(ctx) })
	}
	group.Go(func() { faultsErr = r.watchFaults(ctx, network.Directory()) })
	group.Go(func() { r.runStatusPolls(ctx, pollInterval) })
	observers := slices.DeleteFunc(random.Perm(len(state.Servers)), func(server int) bool { return r.isCheat[server].Load() || state.Servers[server].Sybil })
	observerCount := min(len(observers), options.ObserverCount)
	for position := range observerCount {
		group.Go(func() {
			// Another server replaces an observer that becomes a cheat.
			for index := position; index < len(observers); index += observerCount {
				r.runObserver(ctx, observers[index], position, observerCount, max(time.Second, pollInterval/2))
			}
		})
	}
	group.Go(func() { r.runWorkload(ctx, key) })
	group.Wait()
	return errors.Join(faultsErr, redirectsErr, r.outputErr, buffer.Flush())
}

func (r *recorder) emit(line any) {
	r.outputMutex.Lock()
	defer r.outputMutex.Unlock()
	if r.outputErr == nil {
		r.outputErr = r.output.Encode(line)
	}
}

func (r *recorder) newRandom(stream uint64) *rand.Rand {
	return rand.New(rand.NewPCG(r.options.Seed, stream))
}

// newClient returns a library client that starts at a random server, which may be down or a cheat.
func (r *recorder) newClient(random *rand.Rand) (*client.Client, error) {
	return client.New(r.archive, client.Options{ServerURL: r.state.Servers[random.IntN(len(r.state.Servers))].PublicURL})
}

// closeClient ignores the error of Close, which only a client with a state directory returns.
func closeClient(reader *client.Client) { _ = reader.Close() }

// selectHonestServer returns a random server, which is honest unless almost all are cheats.
func (r *recorder) selectHonestServer(random *rand.Rand) int {
	server := random.IntN(len(r.isCheat))
	for attempt := 0; attempt < 100 && r.isCheat[server].Load(); attempt++ {
		server = random.IntN(len(r.isCheat))
	}
	return server
}

func (r *recorder) selectHonestServers(random *rand.Rand, count int) (servers []int) {
	for range count {
		servers = append(servers, r.selectHonestServer(random))
	}
	return servers
}

// sendRequest sends a GET with header, which may be nil. It follows no redirect.
func (r *recorder) sendRequest(ctx context.Context, url string, header http.Header) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	maps.Copy(request.Header, header)
	return r.transport.RoundTrip(request)
}

// scaleInterval converts an interval of the default policy to the network's.
func (r *recorder) scaleInterval(interval time.Duration) time.Duration {
	return interval / time.Duration(max(1, r.state.Topology.Acceleration))
}

// fetchBody returns the body of a route of server. Any status except 200 is an error.
func (r *recorder) fetchBody(ctx context.Context, server int, route string) ([]byte, error) {
	return r.fetchURL(ctx, r.state.Servers[server].PublicURL+route)
}

func (r *recorder) fetchURL(ctx context.Context, url string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	response, err := r.sendRequest(ctx, url, nil)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }() // It is only read.
	body, err := io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes))
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("GET %s: %s", url, response.Status)
	}
	return body, err
}

// fetchJSON reports whether it decoded an answer. A failed poll is absent from the record.
func (r *recorder) fetchJSON(ctx context.Context, server int, route string, answer any) bool {
	body, err := r.fetchBody(ctx, server, route)
	return err == nil && json.Unmarshal(body, answer) == nil
}

func readClock() history.Millis { return history.Millis(time.Now().UnixMilli()) }

func describeError(err error) string { return fmt.Sprintf("%.*s", maxErrorBytes, err.Error()) }

// shortenHash keeps 64 bits of a hexadecimal hash.
func shortenHash(hash string) string { return hash[:min(len(hash), 16)] }
