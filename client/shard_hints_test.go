package client_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

const hintedFileCount = 10_000

// formatScatteredPath returns paths of generateFiles that are in distinct leaves.
func formatScatteredPath(index int) string {
	index = index*100%hintedFileCount + index*100/hintedFileCount*50
	return fmt.Sprintf("tree/%03d/file-%05d", index/100, index)
}

func TestLookupsGoToTheHolderOfTheFile(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		// By chance, a quarter of the lookups would.
		const serverCount, shardBits, expectedRunLength = 8, 4, 12
		mesh := apitest.StartInMemory(t, serverCount)
		mesh.Publish(generateFiles("tree", hintedFileCount))
		isHolder := func(serverIndex int, shard uint32) bool { return int(shard)%4 == serverIndex%4 }
		mesh.SetStatuses(func(status *audit.ServerStatus) {
			status.Audited.Shards, status.Full = attestation.ShardSet{}, true
			for shard := range uint32(1 << shardBits) {
				if isHolder(status.Index, shard) {
					status.Audited.Shards = status.Audited.Shards.With(shard)
				}
			}
			status.Claimed = status.Audited
		})
		var runLength, hintRequestCount atomic.Int64
		for index, server := range mesh.Servers {
			server.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
				switch query, _ := parseSmallQuery(request); {
				case query.HintPath != "":
					hintRequestCount.Add(1)
				case len(query.Paths) == 0:
				case isHolder(index, content.Shard(content.DescribeBytes([]byte(query.Paths[0])).ID, shardBits)):
					runLength.Add(1)
				default:
					runLength.Store(0)
				}
				time.Sleep(10 * time.Millisecond) // Equal round trips, which outweigh the noise of a busy machine.
				honest.ServeHTTP(writer, request)
			})
		}
		reader := openReader(t, mesh, client.Options{})
		reader.DisableReadHedgingWithDialer(mesh.Network.DialContext)
		for index := 0; index < 200 && runLength.Load() < expectedRunLength; index++ {
			checkRead(t, reader, formatScatteredPath(index), []byte(formatScatteredPath(index)))
		}
		if runLength.Load() < expectedRunLength || hintRequestCount.Load() > 2 {
			t.Errorf("runLength=%d lookups at holders after hintRequestCount=%d, expected %d after at most 2", runLength.Load(), hintRequestCount.Load(), expectedRunLength)
		}
	})
}

func TestFalseShardHintsFailNoRead(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		for _, hintBytes := range []int{0, 3, 1000, 2 << 20} {
			mesh := apitest.StartInMemory(t, 4)
			mesh.Publish(generateFiles("tree", 3000))
			var hintRequestCount atomic.Int64
			setFaults(mesh.Servers, rewriteAnswer(func(answer *protocol.Answer) {
				if answer.ShardHints != nil {
					hintRequestCount.Add(1)
					answer.ShardHints = generateBytes(hintBytes)
				}
			}))
			reader := openReader(t, mesh, client.Options{})
			reader.RefreshHolderMap(t.Context())
			for index := range 30 {
				checkRead(t, reader, formatScatteredPath(index), []byte(formatScatteredPath(index)))
				time.Sleep(100 * time.Millisecond) // A read takes no virtual time, so no retry would become due.
			}
			if actual := hintRequestCount.Load(); actual > 3 {
				t.Errorf("hintBytes=%d: hintRequestCount=%d for 30 reads, expected at most 3", hintBytes, actual)
			}
		}
	})
}

func TestOversizedShardHintsAreNotRequestedAgain(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const retryDelay = 5 * time.Second
		mesh := apitest.StartInMemory(t, 4)
		mesh.Publish(generateFiles("tree", 3000))
		var hintRequestCount atomic.Int64
		setFaults(mesh.Servers, rewriteAnswer(func(answer *protocol.Answer) {
			if answer.ShardHints != nil {
				hintRequestCount.Add(1)
				answer.ShardHints = make([]byte, 7<<20)
			}
		}))
		reader := openReader(t, mesh, client.Options{})
		reader.RefreshHolderMap(t.Context())
		for index := range 30 { // Each path is in a leaf that the reader lacks.
			checkRead(t, reader, formatScatteredPath(index), []byte(formatScatteredPath(index)))
			time.Sleep(retryDelay / 20)
		}
		if actual := hintRequestCount.Load(); actual != 1 {
			t.Errorf("hintRequestCount=%d, expected 1", actual)
		}
	})
}

func TestHedgedLookupAsksForNoBytes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh := apitest.StartInMemory(t, 4)
		mesh.Publish(generateFiles("tree", 3000))
		reader := openReader(t, mesh, client.Options{})
		warmUp(t, mesh, reader, formatScatteredPath(0))
		reader.RefreshHolderMap(t.Context())
		var relayRequestCount atomic.Int64
		setFaults(mesh.Servers, func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if _, isRelayRequest := protocol.ParseRelayParameters(request.URL.RawQuery); isRelayRequest && relayRequestCount.Add(1) == 1 {
				pauseRequest(writer, request, honest)
				return
			}
			honest.ServeHTTP(writer, request)
		})
		checkRead(t, reader, formatScatteredPath(20), []byte(formatScatteredPath(20)))
		if actual := relayRequestCount.Load(); actual > 1 {
			t.Errorf("relayRequestCount=%d, expected at most 1", actual)
		}
	})
}
