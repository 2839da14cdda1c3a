package recorder

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/history"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

const (
	missRunInterval = 5 * time.Second
	missInterval    = 20 * time.Millisecond
	missServerCount = 3
	// idleServerStream is the random stream that selects the servers that get no miss during the write.
	idleServerStream = 1000
	// missSetupTime lets every server obtain a freshness certificate before the write.
	missSetupTime = 3 * time.Second
)

// runMissProbes repeatedly saves a file while some servers answer a run of misses, and reads it from them at once.
// As many other servers get no miss during the write, and still hold a freshness certificate from before it.
func (r *recorder) runMissProbes(ctx context.Context, key client.Key) {
	random, idleRandom, startTime := r.newRandom(6), r.newRandom(idleServerStream), time.Now()
	for index := 0; testnet.Sleep(ctx, r.scaleInterval(missRunInterval)) == nil && r.mayWrite(startTime); index++ {
		missContext, endMisses := context.WithCancel(ctx)
		setupContext, endSetup := context.WithTimeout(missContext, missSetupTime)
		var requests sync.WaitGroup
		servers, idleServers := r.selectHonestServers(random, missServerCount), r.selectHonestServers(idleRandom, missServerCount)
		for position := range missServerCount {
			requests.Go(func() { r.requestAbsentPaths(missContext, servers[position]) })
			requests.Go(func() { r.requestAbsentPaths(setupContext, idleServers[position]) })
		}
		saved := []version{r.newFile(random, fmt.Sprint("missed-", index))}
		if testnet.Sleep(ctx, missSetupTime) == nil && r.writeVersions(ctx, key, saved, history.Write{}) {
			for _, server := range slices.Concat(servers, idleServers) {
				requests.Go(func() { r.readPathByHTTP(ctx, saved[0].path, server) })
			}
			r.readFromEach(ctx, random, saved[0], servers)
			if r.options.OnMissProbe != nil {
				r.options.OnMissProbe()
			}
		}
		endSetup()
		endMisses()
		requests.Wait()
	}
}

func (r *recorder) requestAbsentPaths(ctx context.Context, server int) {
	for index := 0; testnet.Sleep(ctx, missInterval) == nil; index++ {
		_, _ = r.fetchBody(ctx, server, fmt.Sprint("/files/", r.directory, "/absent-", index)) // It only keeps up the demand for certificates.
	}
}

// readFromEach records 4 concurrent reads of file for each of servers.
func (r *recorder) readFromEach(ctx context.Context, random *rand.Rand, file version, servers []int) {
	var reads sync.WaitGroup
	for index := range 4 * len(servers) {
		readRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
		reads.Go(func() { r.readVersion(ctx, readRandom, file, servers[index%len(servers)]) })
	}
	reads.Wait()
}
