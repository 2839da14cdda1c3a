package gateway

import (
	"context"
	"errors"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/blocklist"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/bandwidth"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// maxObjectReads bounds the responses to verifying clients that wait for the
	// disk or the uplink. Small and large ones have this limit each.
	maxObjectReads = 512
	// A capped server turns a verifying client away early, because that client has
	// other holders to ask. A plain client has none, so it is slowed down first.
	maxVerifyingClientDelay = 200 * time.Millisecond
	maxPlainClientDelay     = 5 * time.Second
	// auditPassesPerInterval bounds the passes of one operator in each audit interval.
	auditPassesPerInterval = 16
)

var errOverloaded = errors.New("this server is overloaded: use another holder")

// budget is a limit that refuses instead of queueing.
type budget struct {
	limit int64
	used  atomic.Int64
}

func (b *budget) acquire(amount int64) error {
	if b.used.Add(amount) > b.limit {
		b.release(amount)
		return errOverloaded
	}
	return nil
}

func (b *budget) release(amount int64) { b.used.Add(-amount) }

// SetBlocked replaces the list of files that are refused with 451. The server
// still holds them and answers audits of them.
func (g *Gateway) SetBlocked(list *blocklist.List) { g.blocked.Store(list) }

func (g *Gateway) checkBlocked(file File) error {
	if !g.blocked.Load().Contains(file.Object.ID, file.Path) {
		return nil
	}
	return newStatusError(http.StatusUnavailableForLegalReasons, "this server's operator blocks %s for legal reasons; other servers may serve it", file.Object.ID)
}

// applyCaps admits a response of length bytes, and paces everything that r sends.
func (g *Gateway) applyCaps(r *request, length int64, maxDelay time.Duration) error {
	limiter := g.config.Bandwidth
	if limiter == nil || r.isHead {
		return nil
	}
	if retryAfter, err := limiter.Admit(length, maxDelay); err != nil {
		return &statusError{status: http.StatusTooManyRequests, message: err.Error() + ": use another server", retryAfter: retryAfter}
	}
	r.exchange = &pacedExchange{exchange: r.exchange, ctx: r.ctx, limiter: limiter}
	return nil
}

// pacedExchange sends a body in chunks, each when the caps allow it.
type pacedExchange struct {
	exchange
	ctx     context.Context
	limiter *bandwidth.Limiter
}

func (e *pacedExchange) pace(length int64, send func(offset, length int64) error) (sent int64, err error) {
	for sent < length {
		chunkLength := min(length-sent, e.limiter.ChunkSize())
		if err := e.limiter.Wait(e.ctx, chunkLength); err != nil {
			return sent, err
		}
		if err := send(sent, chunkLength); err != nil {
			return sent, err
		}
		sent += chunkLength
	}
	return sent, nil
}

func (e *pacedExchange) Write(data []byte) (int, error) {
	sent, err := e.pace(int64(len(data)), func(offset, length int64) error {
		_, err := e.exchange.Write(data[offset:][:length])
		return err
	})
	return int(sent), err
}

func (e *pacedExchange) writeFile(file *os.File, start, length int64) error {
	_, err := e.pace(length, func(offset, length int64) error { return e.exchange.writeFile(file, start+offset, length) })
	return err
}

// Audits lets members' audit reads through caps, blocks and load shedding.
type Audits struct {
	ArchiveID signing.Hash
	// Interval is the policy's time between audits.
	Interval time.Duration
	// FindOperator returns the index of an active server's operator.
	FindOperator func(signing.PublicKey) (int, bool)

	limiters sync.Map
}

// admit reports whether query has a valid pass for server, within its operator's budget.
func (a *Audits) admit(query *download.ObjectQuery, server signing.PublicKey) bool {
	if a == nil || query.Token.Purpose != download.PurposeAudit {
		return false
	}
	signer, err := query.VerifyToken(a.ArchiveID, server)
	operator, isMember := a.FindOperator(signer)
	if err != nil || !isMember {
		return false
	}
	limiter, _ := a.limiters.LoadOrStore(operator, rate.NewLimiter(rate.Every(a.Interval/auditPassesPerInterval), auditPassesPerInterval))
	return limiter.(*rate.Limiter).Allow()
}
