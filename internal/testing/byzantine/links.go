package byzantine

import (
	"cmp"
	"context"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/auditor"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	falseRegionDelay = 200 * time.Millisecond
	falseRateDivisor = 10
	// defaultLinkMbit stands in for the certified rate in a mesh that has none.
	defaultLinkMbit = 500
)

// delayAllAnswers adds distance to challenges and to public requests.
func delayAllAnswers(c *cheat) {
	c.handlerWrappers[auditor.MethodChallenge] = func(next transport.Handler) transport.Handler {
		return func(ctx context.Context, from signing.PublicKey, request []byte) ([]byte, error) {
			if err := testnet.Sleep(ctx, falseRegionDelay); err != nil {
				return nil, err
			}
			return next(ctx, from, request)
		}
	}
	c.publicWrappers = append(c.publicWrappers, func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if testnet.Sleep(request.Context(), falseRegionDelay) == nil {
				next.ServeHTTP(writer, request)
			}
		})
	})
}

// isCertainlyReader selects the reads that are too long for an audit's check of the public URL.
func isCertainlyReader(request *http.Request) bool {
	if query, isObjectRequest := parseObjectRequest(request); isObjectRequest {
		return query.Span.Length > download.MaxAuditSpanSize
	}
	return isContentRequest(request) && request.Header.Get("Range") == ""
}

// limitRate makes the selected responses share a fraction of the certified rate.
func limitRate(isSelected func(*http.Request) bool) behavior {
	return func(c *cheat) {
		getLimiter := sync.OnceValue(func() *rate.Limiter {
			linkMbit := c.getLedgerState().Members.Servers[c.findServerIndex(c.key.Public())].LinkMbit
			return rate.NewLimiter(rate.Limit(cmp.Or(linkMbit, defaultLinkMbit))*1e6/8/falseRateDivisor, proxyBufferBytes)
		})
		c.publicWrappers = append(c.publicWrappers, editBodies(isSelected, func(ctx context.Context, output http.ResponseWriter, data []byte) error {
			if err := getLimiter().WaitN(ctx, len(data)); err != nil {
				return err
			}
			_, err := output.Write(data)
			return err
		}))
	}
}
