package session

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// maxOpeningCount connections are opened at once, so a reader whose own link or CPU is slow opens few.
	maxOpeningCount = 2
	// openingTimeout outlasts the second after which the scheduler takes a silent server for down.
	openingTimeout = 1500 * time.Millisecond
	// Any service time keeps a response out of the reader's timeouts. No hedge ends this request, so a paused server may answer it very late.
	openingServiceTime = time.Millisecond
)

// cacheConnections contacts the caches of a reader's region before a read needs them. Lookups go to all of them,
// and each first one would otherwise wait for a handshake, or for a server that is down. See journal/shard-hints.md.
type cacheConnections struct {
	mutex         sync.Mutex
	contactedURLs map[string]bool
	openingCount  int
}

// openNext contacts, in the background, at most one of caches that no earlier call has.
func (c *cacheConnections) openNext(client *Client, caches []download.Mirror) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.contactedURLs) >= len(caches) || c.openingCount == maxOpeningCount {
		return
	}
	if c.contactedURLs == nil {
		c.contactedURLs = map[string]bool{}
	}
	index := rand.IntN(len(caches))
	for c.contactedURLs[caches[index].URL] { // The URLs of a holder map are distinct, so one is new.
		index = (index + 1) % len(caches)
	}
	c.contactedURLs[caches[index].URL] = true
	c.openingCount++
	client.StartBackground(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, openingTimeout)
		defer cancel()
		// The query leaves an idle connection, and shows the scheduler whether the server responds.
		_, _, _ = askOneServer(ctx, client, caches[index], protocol.Query{Pinned: true}, openingServiceTime)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.openingCount--
	})
}

// askOneServer returns the unverified answer of mirror, and asks no other. serviceTime is that of [download.Lookup].
// byteCount includes the bytes of failed responses.
func askOneServer(ctx context.Context, c *Client, mirror download.Mirror, query protocol.Query, serviceTime time.Duration) (answer protocol.Answer, byteCount int, err error) {
	var receivedBytes atomic.Int64
	send := func(ctx context.Context, call *download.Call) (protocol.Answer, error) {
		data, _, err := c.callQuery(ctx, &Server{URL: mirror.URL, Call: call}, signing.Encode(query), &PendingQuery{query: query})
		receivedBytes.Add(int64(call.AnswerBytes))
		if err != nil {
			return protocol.Answer{}, err
		}
		return protocol.ParseAnswer(data)
	}
	err = download.Ask(ctx, c.Downloader, download.Lookup{Mirrors: []download.Mirror{mirror}, ServiceTime: serviceTime}, send, func(received protocol.Answer) int {
		answer = received
		return 0
	})
	return answer, int(receivedBytes.Load()), err
}
