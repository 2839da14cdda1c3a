package repairer

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// Failed searches for files without a verified claimant may cover failedSearchBurst servers, and failedSearchRate more each
// second. In a partition every server lacks a source for thousands of files, and such searches would saturate its side.
const (
	failedSearchBurst = 4096
	failedSearchRate  = 256
)

// budgetedLocator lists only the probable holders while budget is exhausted.
type budgetedLocator struct {
	download.Locator
	budget      *rate.Limiter
	listedCount atomic.Int64
}

func (l *budgetedLocator) ListServers(ctx context.Context, object content.Object) []download.Mirror {
	if l.budget.Tokens() < 1 {
		return nil
	}
	servers := l.Locator.ListServers(ctx, object)
	l.listedCount.Store(int64(len(servers)))
	return servers
}

// readFromPeers sends request to the verified claimants of its object, and then to further servers.
func (s *Service) readFromPeers(ctx context.Context, request download.Request, output io.Writer) (download.Result, error) {
	request.Mirrors, request.Locator, request.IsRepair = s.listMirrors(request.Object), s.config.Locator, true
	locator := &budgetedLocator{Locator: s.config.Locator, budget: s.searchBudget}
	if len(request.Mirrors) == 0 {
		request.Locator = locator
	}
	result, err := s.config.Downloader.Read(ctx, request, output)
	if err != nil {
		s.searchBudget.ReserveN(time.Now(), min(int(locator.listedCount.Load()), failedSearchBurst))
	}
	return result, err
}
