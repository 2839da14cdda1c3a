package upload

import (
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// failureMemory is how long a failed server is the last choice. The audits have found it by then.
const failureMemory = time.Minute

// serverLoad is what the batches of a publisher know about one server.
type serverLoad struct {
	// byteCount is the size of its running transfers.
	byteCount int64
	// isSuspect marks a server that has recently failed, or is unverified. It is the last choice as a source.
	isSuspect bool
}

// loadTable is safe for concurrent use. The zero value is usable.
type loadTable struct {
	mutex        sync.Mutex
	byteCounts   map[signing.PublicKey]int64
	failureTimes map[signing.PublicKey]time.Time
}

func (l *loadTable) getLoad(server signing.PublicKey) serverLoad {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return serverLoad{byteCount: l.byteCounts[server], isSuspect: time.Since(l.failureTimes[server]) < failureMemory}
}

func (l *loadTable) addBytes(server signing.PublicKey, byteCount int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.byteCounts == nil {
		l.byteCounts = map[signing.PublicKey]int64{}
	}
	l.byteCounts[server] += byteCount
}

func (l *loadTable) recordOutcome(server signing.PublicKey, hasFailed bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.failureTimes == nil {
		l.failureTimes = map[signing.PublicKey]time.Time{}
	}
	if delete(l.failureTimes, server); hasFailed {
		l.failureTimes[server] = time.Now()
	}
}
