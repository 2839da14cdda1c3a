package accounting

import (
	"context"
	"errors"
	"fmt"
	"slices"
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
	// measureTime returns for how long the logs have observed it, and have seen it verified, in a period.
	measureTime func(start, end time.Time) (observed, verified time.Duration)
	// lostDays lack the counts of a period in which it was verified.
	lostDays []usage.Day
	err      error
}

// maxUncountedDuration exceeds the time for which a stopped server stays verified.
const maxUncountedDuration = 10 * time.Minute

// checkDay adds day to lostDays if the logs say that the server served readers outside its countedMinutes.
func (s *serverAccount) checkDay(day usage.Day, countedMinutes usage.Minutes) {
	for start, end := range countedMinutes.ListGaps(day) {
		if _, verified := s.measureTime(start, end); verified > maxUncountedDuration {
			s.lostDays = append(s.lostDays, day)
			return
		}
	}
}

// collectStatements asks every server for every day of totals, the newest first.
func collectStatements(ctx context.Context, fetch fetchFunc, operators []*operatorAccount, totals *totals) {
	slots := make(chan struct{}, concurrentRequestCount)
	var operatorTasks sync.WaitGroup
	for _, operator := range operators {
		operatorTasks.Go(func() {
			for to := totals.lastDay; to >= totals.firstDay; to -= usage.MaxDayCount {
				from := max(totals.firstDay, to-usage.MaxDayCount+1)
				var spent atomic.Int64
				var requests errgroup.Group
				requests.SetLimit(operatorRequestCount)
				for _, server := range operator.servers {
					if server.err != nil {
						continue
					}
					if server.hasAnswered && to < server.firstCountedDay {
						for day := from; day <= to; day++ {
							server.checkDay(day, usage.Minutes{})
						}
						continue
					}
					requests.Go(func() error {
						slots <- struct{}{}
						defer func() { <-slots }()
						startedAt := time.Now()
						if server.err = errTooSlow; time.Duration(spent.Load()) < operatorTimeBudget {
							server.err = addStatement(ctx, fetch, server, totals, from, to)
						}
						spent.Add(int64(time.Since(startedAt)))
						return nil
					})
				}
				_ = requests.Wait() // Each server has its own error.
			}
			for _, server := range operator.servers {
				if days := server.lostDays; server.err == nil && len(days) > 0 {
					server.err = fmt.Errorf("it has lost counts of dayCount=%d on which it was verified, from %s to %s", len(days), slices.Min(days), slices.Max(days))
				}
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
	for dayIndex, minutes := range statement.CountedMinutes {
		server.checkDay(from+usage.Day(dayIndex), minutes)
	}
	server.counts = server.counts.Add(totals.addStatement(statement, from))
	server.hasAnswered, server.freeBytes, server.firstCountedDay = true, statement.FreeBytes, min(max(statement.FirstCountedDay, 0), totals.lastDay+1)
	return nil
}
