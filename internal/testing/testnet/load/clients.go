package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

// OpenReaders returns the readers of clientCount [ClientSeries], which an emulated mesh spreads over
// its regions. markedCount may be nil. The caller calls closeAll when they are idle.
func OpenReaders(state testnet.State, clientCount, readsPerClient int, markedCount *atomic.Int64) (readers []Reader, closeAll func() error, err error) {
	archive, err := client.LoadArchive(state.ArchiveFile)
	if err != nil {
		return nil, nil, err
	}
	var allSeries []*ClientSeries
	for region, count := range testnet.Apportion(clientCount, testnet.ReaderPercents, nil) {
		for index := range count {
			series := &ClientSeries{Archive: archive, Dial: state.NewReaderDialer(region, index), ReadsPerClient: readsPerClient, MarkedCount: markedCount}
			allSeries = append(allSeries, series)
			readers = append(readers, series.Read)
		}
	}
	return readers, func() (err error) {
		for _, series := range allSeries {
			err = errors.Join(err, series.Close())
		}
		return err
	}, nil
}

// ClientSeries reads through one library client at a time. Each client has its own caches,
// connections and mirror statistics.
type ClientSeries struct {
	Archive *client.Archive
	// Dial may be nil.
	Dial testnet.DialFunc
	// ReadsPerClient is the number of reads that a client starts before a new one replaces it; 0 is no limit.
	ReadsPerClient int
	// MarkedCount, if set, counts the reads that no freshness certificate covered.
	MarkedCount *atomic.Int64

	mutex   sync.Mutex
	current *countedClient
	closing errgroup.Group
}

type countedClient struct {
	*client.Client
	startedCount int
	activeReads  sync.WaitGroup
}

// Read implements [Reader].
func (s *ClientSeries) Read(ctx context.Context, request Request, output io.Writer) (string, error) {
	options, err := parseReadOptions(request.ByteRange)
	if err != nil {
		return "", err
	}
	current, err := s.acquireClient()
	if err != nil {
		return "", err
	}
	defer current.activeReads.Done()
	result, err := current.Read(ctx, request.Reference, options, output)
	if result.File.IsUnconfirmed && s.MarkedCount != nil {
		s.MarkedCount.Add(1)
	}
	return result.MirrorURL, err
}

func (s *ClientSeries) acquireClient() (*countedClient, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.current == nil {
		archiveClient, err := client.New(s.Archive, client.Options{DialContext: s.Dial})
		if err != nil {
			return nil, err
		}
		s.current = &countedClient{Client: archiveClient}
	}
	current := s.current
	current.activeReads.Add(1)
	current.startedCount++
	if current.startedCount == s.ReadsPerClient {
		s.releaseClient()
	}
	return current, nil
}

// releaseClient closes the current client after its last read, outside that read's latency.
func (s *ClientSeries) releaseClient() {
	released := s.current
	s.current = nil
	s.closing.Go(func() error {
		released.activeReads.Wait()
		return released.Close()
	})
}

// Close waits until every client is closed. No read may be running or start afterwards.
func (s *ClientSeries) Close() error {
	if s.current != nil {
		s.releaseClient()
	}
	return s.closing.Wait()
}

func parseReadOptions(byteRange string) (options client.ReadOptions, err error) {
	if byteRange == "" {
		return options, nil
	}
	options.Range, err = client.ParseRange(byteRange)
	if err != nil {
		return options, fmt.Errorf("byte_range: %w", err)
	}
	return options, nil
}
