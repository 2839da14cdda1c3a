package accounting

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/client/report"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/usage"
)

const (
	// concurrentRequestCount requests run at once, of which operatorRequestCount go to one operator.
	concurrentRequestCount, operatorRequestCount = 32, 8
	// operatorTimeBudget bounds the summed durations of one operator's requests for the same days, however many servers it has.
	operatorTimeBudget = 8 * time.Minute
)

var (
	errOmitted = errors.New("not asked: its operator is omitted")
	errTooSlow = fmt.Errorf("not asked: the servers of its operator have used their timeBudget=%v", operatorTimeBudget)
)

type operatorAccount struct {
	// index is that in the membership.
	index   int
	name    string
	servers []*serverAccount
}

// serverAccount sums the statements of one server. After err it is not asked again.
type serverAccount struct {
	report.Server
	isActive, hasAnswered bool
	counts                usage.Counts
	freeBytes             int64
	firstCountedDay       usage.Day
	err                   error
}

// collectStatements asks every server for every day of totals, the newest first.
func collectStatements(ctx context.Context, fetch fetchFunc, operators []*operatorAccount, totals *totals) {
	slots := make(chan struct{}, concurrentRequestCount)
	var operatorTasks sync.WaitGroup
	for _, operator := range operators {
		operatorTasks.Go(func() {
			for to := totals.lastDay; to >= totals.firstDay; to -= usage.MaxDayCount {
				var spent atomic.Int64
				var requests errgroup.Group
				requests.SetLimit(operatorRequestCount)
				for _, server := range operator.servers {
					if server.err != nil || server.hasAnswered && to < server.firstCountedDay {
						continue
					}
					requests.Go(func() error {
						slots <- struct{}{}
						defer func() { <-slots }()
						startedAt := time.Now()
						if server.err = errTooSlow; time.Duration(spent.Load()) < operatorTimeBudget {
							server.err = addStatement(ctx, fetch, server, totals, max(totals.firstDay, to-usage.MaxDayCount+1), to)
						}
						spent.Add(int64(time.Since(startedAt)))
						return nil
					})
				}
				_ = requests.Wait() // Each server has its own error.
			}
		})
	}
	operatorTasks.Wait()
}

// addStatement adds all of a statement, or nothing.
func addStatement(ctx context.Context, fetch fetchFunc, server *serverAccount, totals *totals, from, to usage.Day) error {
	encoded, err := fetch(ctx, server.Server, fmt.Sprintf("%s?from=%s&to=%s", usage.Route, from, to), usage.MaxStatementBytes)
	if err != nil {
		return err
	}
	statement, err := usage.ParseStatement(encoded, int(to-from)+1)
	if err != nil {
		return err
	}
	if statement.Server != server.ID {
		return fmt.Errorf("its URL is answered by server=%s", statement.Server)
	}
	server.counts = server.counts.Add(totals.addStatement(statement, from))
	server.hasAnswered, server.freeBytes, server.firstCountedDay = true, statement.FreeBytes, min(max(statement.FirstCountedDay, 0), totals.lastDay+1)
	return nil
}
