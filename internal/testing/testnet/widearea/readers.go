package widearea

import (
	"bytes"
	"context"
	"crypto/cipher"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/load"
)

const (
	// warmClientsPerServer gives 320 clients for 150 servers.
	warmClientsPerServer = 320.0 / 150
	// newReaderCount is the number of source addresses of a group's one-shot and plain readers in an emulated mesh.
	newReaderCount = 128
	// recoveryTime is how long after its outage a server gets no plain read.
	recoveryTime = 10 * time.Second
	// stopLeadTime is how long before its outage a server gets none even if all others have faults too.
	stopLeadTime = 2 * time.Second
	bufferBytes  = 64 << 10
)

var (
	errWrongAnswer = errors.New("wrong answer")
	bufferPool     = sync.Pool{New: func() any { return new([bufferBytes]byte) }}
)

// readers performs the reads of one group.
type readers struct {
	*run
	group readerGroup
	// Each slice holds the warm readers, and then newReaderCount that keep no state between reads.
	warmCount   int
	series      []*load.ClientSeries
	httpClients []*http.Client
}

func (r *run) openReaders(group readerGroup) *readers {
	g := &readers{run: r, group: group, warmCount: max(1, int(0.5+warmClientsPerServer*float64(r.state.Topology.ServerCount)*group.share))}
	for index := range g.warmCount + newReaderCount {
		series := &load.ClientSeries{Archive: r.archive, Dial: r.state.NewReaderDialer(group.region, index), MarkedCount: &r.markedCounts[kindWarm]}
		if index >= g.warmCount {
			series.ReadsPerClient, series.MarkedCount = 1, &r.markedCounts[kindOneShot]
		}
		g.series = append(g.series, series)
		g.httpClients = append(g.httpClients, &http.Client{Transport: &http.Transport{
			DialContext:       r.state.NewPlainDialer(group.region, index),
			DisableKeepAlives: index >= g.warmCount, DisableCompression: true, MaxIdleConnsPerHost: 64,
		}})
	}
	return g
}

func (g *readers) close() (err error) {
	for index, series := range g.series {
		g.httpClients[index].CloseIdleConnections()
		err = errors.Join(err, series.Close())
	}
	return err
}

// performRead performs the read with the given index in the trace, and checks its answer.
func (g *readers) performRead(ctx context.Context, index int, read request) (mirrorURL string, err error) {
	readerIndex := index % g.warmCount
	if read.kind == kindOneShot || read.kind == kindPlain {
		readerIndex = g.warmCount + index%newReaderCount
	}
	checker := &answerChecker{keystream: read.file.NewKeystream(read.firstByte)}
	switch {
	case g.IsPeer:
		checker.keystream = nil
		url := fmt.Sprintf("%s/%s/%s", g.formatPeerURL(g.findRedirectorSite()), testnet.RegionNames[g.group.region], read.file.Path)
		mirrorURL, err = g.fetchPlain(ctx, g.httpClients[readerIndex], url, read.formatRange(), checker)
	case read.kind == kindPlain:
		url := g.selectPlainMirror(index, read.offset).PublicURL + "/files/" + read.file.Path
		mirrorURL, err = g.fetchPlain(ctx, g.httpClients[readerIndex], url, read.formatRange(), checker)
	default:
		mirrorURL, err = g.series[readerIndex].Read(ctx, load.Request{Reference: read.file.Path, ByteRange: read.formatRange()}, checker)
	}
	return mirrorURL, checker.checkOutcome(read, err)
}

// selectPlainMirror returns one of the fastest servers of the region that have no fault around
// offset, or of any region if it has none. After a restart of all servers it is one that runs. A plain reader cannot fail over, and trusts its mirror.
func (g *readers) selectPlainMirror(index int, offset time.Duration) testnet.Server {
	isFaulty, isStopped := make([]bool, len(g.state.Servers)), make([]bool, len(g.state.Servers))
	for _, fault := range g.faults {
		if fault.Start <= offset+readTimeout && offset < fault.End+recoveryTime {
			isFaulty[fault.Server] = true
			isStopped[fault.Server] = isStopped[fault.Server] || (fault.Start <= offset+stopLeadTime && offset < fault.End)
		}
	}
	// Each preference outweighs the later ones and any link rate.
	const honestScore, runningScore, healthyScore, nearScore = 8 << 20, 4 << 20, 2 << 20, 1 << 20
	var best []int
	bestScore := -1
	for candidate := range g.state.Topology.ServerCount {
		server := &g.state.Servers[candidate]
		score := server.LinkMbit
		if !g.isCheat[candidate] {
			score += honestScore
		}
		if !isStopped[candidate] {
			score += runningScore
		}
		if !isFaulty[candidate] {
			score += healthyScore
		}
		if server.Region == testnet.RegionNames[g.group.region] {
			score += nearScore
		}
		if score > bestScore {
			best, bestScore = nil, score
		}
		if score == bestScore {
			best = append(best, candidate)
		}
	}
	return g.state.Servers[best[index%len(best)]]
}

// fetchPlain does what `curl -L` does, and returns the last URL.
func (g *readers) fetchPlain(ctx context.Context, httpClient *http.Client, url, byteRange string, output io.Writer) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return url, err
	}
	if byteRange != "" {
		request.Header.Set("Range", "bytes="+byteRange)
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return url, err
	}
	defer func() { _ = response.Body.Close() }() // Read errors are reported below.
	if response.Header.Get(protocol.UnconfirmedHeader) != "" {
		g.markedCounts[kindPlain].Add(1)
	}
	switch response.StatusCode {
	case http.StatusOK, http.StatusPartialContent:
		buffer := bufferPool.Get().(*[bufferBytes]byte)
		defer bufferPool.Put(buffer)
		_, err = io.CopyBuffer(output, response.Body, buffer[:])
	case http.StatusNotFound:
		err = client.ErrNotFound
	default:
		text, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes)) // The status is the error.
		err = fmt.Errorf("HTTP %d: %q", response.StatusCode, text)
	}
	return response.Request.URL.String(), err
}

// answerChecker compares what is written to it with keystream, or with zeros, the contents of the peer's files, if that is nil.
type answerChecker struct {
	keystream cipher.Stream
	byteCount int64
	isWrong   bool
}

// zeroBlock fits the first-level cache together with the block that is compared with it.
var zeroBlock [8 << 10]byte

func (c *answerChecker) Write(data []byte) (int, error) {
	buffer := bufferPool.Get().(*[bufferBytes]byte)
	defer bufferPool.Put(buffer)
	for block := range slices.Chunk(data, len(zeroBlock)) {
		if c.keystream != nil {
			c.keystream.XORKeyStream(buffer[:], block)
			block = buffer[:len(block)]
		}
		c.isWrong = c.isWrong || !bytes.Equal(block, zeroBlock[:len(block)])
	}
	c.byteCount += int64(len(data))
	return len(data), nil
}

// checkOutcome returns nil if the bytes and readErr are the right answer to read.
func (c *answerChecker) checkOutcome(read request, readErr error) error {
	isNotFound := errors.Is(readErr, client.ErrNotFound)
	switch {
	case c.isWrong || c.byteCount > read.length:
		return fmt.Errorf("%w: the bytes differ from the file's", errWrongAnswer)
	case readErr != nil && !isNotFound:
		return fmt.Errorf("after %d bytes: %w", c.byteCount, readErr)
	case isNotFound != read.isMiss || c.byteCount != read.length:
		return fmt.Errorf("%w: isNotFound=%t byteCount=%d, expected %t and %d", errWrongAnswer, isNotFound, c.byteCount, read.isMiss, read.length)
	}
	return nil
}
