package recorder

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/history"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

const (
	pieceBytes          = 1 << 20
	popularFileInterval = 20 * time.Second
	cacheServerCount    = 4
	// retiredProbeCount rounds of requests, a second apart, follow the retirement of a popular file.
	retiredProbeCount = 6
)

// popularSizes holds the size of a file with three pieces, and of one that a cache relays with its lookup.
var popularSizes = []int64{2*pieceBytes + 100_000, 200_000}

// runCacheProbes repeatedly publishes a file, has some servers cache it, retires it and asks them again.
func (r *recorder) runCacheProbes(ctx context.Context, key client.Key) {
	random, startTime := r.newRandom(4), time.Now()
	for index := 0; r.mayWrite(startTime); index++ {
		saved := []version{{path: fmt.Sprint(r.directory, "/popular-", index), number: 1, baseSize: popularSizes[index%len(popularSizes)]}}
		if !r.writeVersions(ctx, key, saved, history.Write{}) {
			return
		}
		file, servers := saved[0], r.selectHonestServers(random, cacheServerCount)
		r.probeCaches(ctx, random, file, servers)
		if !r.writeVersions(ctx, key, []version{file.newSuccessor()}, history.Write{IsRetirement: true}) {
			return
		}
		for round := 0; round < retiredProbeCount && testnet.Sleep(ctx, time.Second) == nil; round++ {
			r.probeCaches(ctx, random, file, servers)
		}
		if testnet.Sleep(ctx, r.scaleInterval(popularFileInterval)) != nil {
			return
		}
	}
}

// probeCaches asks each of servers for every piece of file: from its disk, as a cache, and from its
// disk again. Only a cache has the piece at the third request and not at the first.
func (r *recorder) probeCaches(ctx context.Context, random *rand.Rand, file version, servers []int) {
	pieceContext, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var group sync.WaitGroup
	for _, server := range servers {
		group.Go(func() {
			for offset := int64(0); offset < file.getSize(); offset += pieceBytes {
				for _, mayFetch := range []bool{false, true, false} {
					r.readPiece(pieceContext, file, offset, history.Piece{Server: server, Path: file.path, MayFetch: mayFetch})
				}
			}
		})
	}
	group.Wait()
	r.readFromEach(ctx, random, file, servers)
}

// readPiece records nothing if the server does not answer, or refuses because of its load.
func (r *recorder) readPiece(ctx context.Context, file version, offset int64, piece history.Piece) {
	url := fmt.Sprintf("%s/v1/objects/%s?size=%d&offset=%d&length=%d",
		r.state.Servers[piece.Server].PublicURL, file.blake3, file.getSize(), offset, min(pieceBytes, file.getSize()-offset))
	if piece.MayFetch {
		url += "&spread=1"
	}
	start := readClock()
	response, err := r.sendRequest(ctx, url, nil)
	if err != nil {
		return
	}
	defer func() { _ = response.Body.Close() }()       // It is only read.
	byteCount, _ := io.Copy(io.Discard, response.Body) // Part of a body counts too.
	if response.StatusCode == http.StatusOK && byteCount > 0 {
		piece.ByteCount = byteCount
	} else if response.StatusCode != http.StatusNotFound && response.StatusCode != http.StatusGone {
		return
	}
	r.emit(history.Event{Start: start, End: readClock(), Piece: &piece})
}
