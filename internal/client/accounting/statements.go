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
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/history"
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
	// unrecordedDays are those that it has marked so. It is not asked for days long before firstCountedDay.
	unrecordedDays []usage.Day
	timeline       history.Timeline
	err            error
}

// maxUncountedDuration exceeds the time for which a stopped server stays verified.
const maxUncountedDuration = 10 * time.Minute

// checkDays sets err if the server has no record of a day from firstDay to lastDay on which the logs say that it served readers.
func (s *serverAccount) checkDays(firstDay, lastDay usage.Day, measure func(start, end time.Time) (observed, verified time.Duration)) {
	var lostDays []usage.Day
	for day := firstDay; day <= lastDay && s.err == nil; day++ {
		if day < s.firstCountedDay || slices.Contains(s.unrecordedDays, day) {
			if _, verified := measure(day.Start(), (day + 1).Start()); verified > maxUncountedDuration {
				lostDays = append(lostDays, day)
			}
		}
	}
	if len(lostDays) > 0 {
		s.err = fmt.Errorf("it has lost its counts of dayCount=%d on which it was verified, from %s to %s", len(lostDays), lostDays[0], lostDays[len(lostDays)-1])
	}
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
	for day := from; day <= to; day++ {
		if statement.UnrecordedDays>>(day-from)&1 != 0 {
			server.unrecordedDays = append(server.unrecordedDays, day)
		}
	}
	server.counts = server.counts.Add(totals.addStatement(statement, from))
	server.hasAnswered, server.freeBytes, server.firstCountedDay = true, statement.FreeBytes, min(max(statement.FirstCountedDay, 0), totals.lastDay+1)
	return nil
}
