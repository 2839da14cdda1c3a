// Package descriptors divides the process's limit on open files among its users.
//
// Invariant: readers and unauthenticated peers together hold at most 26/32 of the limit. The rest
// remains for the ledger, the voting state, the links of members and the files being stored.
package descriptors

import "sync"

// FullLimit is the limit from which every field of a [Budget] has its maximum.
const FullLimit = 65536

// MinAdvisedLimit leaves descriptors for the largest number of concurrent uploads, which no budget bounds.
const MinAdvisedLimit = 16384

// MaxConnectionCount bounds the connections of readers under any limit.
const MaxConnectionCount = 16_000

// descriptorsPerConnection counts a reader's socket, the object and its tree.
const descriptorsPerConnection = 3

// Budget holds the largest number of descriptors or connections of each user.
type Budget struct {
	// Limit is the process's limit.
	Limit                 int
	ConnectionCount       int
	PendingHandshakeCount int
	IdleConnectionCount   int
	LedgerFileCount       int
	CachedObjectCount     int
	// UploadCount is for a publisher's process. Each upload has a socket, a source file and a socket for its progress.
	UploadCount int
}

// GetBudget returns the budget for the limit at its first call.
var GetBudget = sync.OnceValue(ReadBudget)

// ReadBudget returns the budget for the current limit, which an administrator can change while the process runs.
func ReadBudget() Budget { return computeBudget(readLimit()) }

func computeBudget(limit int) Budget {
	computeShare := func(divisor, maximum int) int { return min(max(1, limit/divisor), maximum) }
	return Budget{
		Limit: limit, ConnectionCount: computeShare(descriptorsPerConnection+1, MaxConnectionCount), PendingHandshakeCount: computeShare(32, 1024),
		IdleConnectionCount: computeShare(32, 2048), LedgerFileCount: computeShare(32, 1024), CachedObjectCount: computeShare(64, 256),
		UploadCount: computeShare(8, 2048),
	}
}
