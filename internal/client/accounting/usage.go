package accounting

import (
	"context"
	"encoding/binary"
	"fmt"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/client/report"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/listing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/description"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/history"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/usage"
)

// FetchUsage implements client.FetchUsage.
func FetchUsage(ctx context.Context, c *session.Client, from, to time.Time, omittedOperators []string) (report.Usage, error) {
	firstDay, lastDay := usage.GetDay(from), usage.GetDay(to)
	if firstDay < 0 || lastDay < firstDay || lastDay-firstDay >= history.RetentionDays {
		return report.Usage{}, fmt.Errorf("%w: from=%s and to=%s must span 1 to %d days, after 1970", model.ErrInvalidArgument, firstDay, lastDay, history.RetentionDays)
	}
	mesh, err := c.FetchMeshView(ctx)
	if err != nil {
		return report.Usage{}, err
	}
	snapshot := mesh.Snapshot
	for _, name := range omittedOperators {
		if _, isMember := snapshot.Members.FindOperator(name); !isMember {
			return report.Usage{}, fmt.Errorf("operator %q: %w; give a name from `mirrormesh servers`", name, model.ErrNotFound)
		}
	}
	var view *history.View
	var fetches sync.WaitGroup
	defer fetches.Wait()
	fetches.Go(func() { view = collectView(ctx, c, snapshot, firstDay.Start()) })
	dataSets, auditedBytes, err := scanManifest(ctx, snapshot, func(visit func(manifest.Entry) bool) error {
		return listing.ScanManifest(ctx, c, protocol.Query{Scan: &protocol.Scan{ChangedOnly: true}}, visit)
	})
	if err != nil {
		return report.Usage{}, err
	}
	totals := newTotals(firstDay, lastDay, dataSets)
	operators := groupByOperator(snapshot, omittedOperators)
	fetches.Wait()
	for _, operator := range operators {
		for _, server := range operator.servers {
			server.measureTime = view.BuildTimeline(server.ID).Measure
		}
	}
	collectStatements(ctx, newFetcher(c), operators, totals)
	result := totals.describe(operators)
	result.Archive, result.CreatedAt = c.Genesis.Name, snapshot.Time.UTC()
	for index, operator := range operators {
		result.Operators[index].AuditedBytes = auditedBytes[operator.index]
		addAvailability(&result.Operators[index], operator, firstDay.Start(), (lastDay + 1).Start())
	}
	return result, ctx.Err()
}

// scanManifest returns every directory that has ever been a data set, and the audited bytes of each operator by its index.
// Equal contents count once.
func scanManifest(ctx context.Context, snapshot *audit.Snapshot, scanEntries func(visit func(manifest.Entry) bool) error) (dataSets []string, auditedBytes []int64, err error) {
	auditedBytes = make([]int64, len(snapshot.Members.Operators))
	resolver := audit.NewResolver(ctx, snapshot, audit.ScanWaitLimit)
	// An inventory names an object by the epoch of its earliest entry.
	firstEpochs, countedAt, callCount := map[uint64]uint64{}, make([]int, len(auditedBytes)), 0
	addBytes := func(id content.ID, epoch uint64, byteCount int64) {
		callCount++
		holders, _ := resolver.FindHolders(id, epoch)
		for _, holder := range holders {
			if operator := holder.OperatorIndex; countedAt[operator] != callCount {
				countedAt[operator], auditedBytes[operator] = callCount, max(0, auditedBytes[operator]+byteCount)
			}
		}
	}
	err = scanEntries(func(entry manifest.Entry) bool {
		if slices.Contains(description.Names, path.Base(entry.Path)) {
			dataSets = append(dataSets, path.Dir(entry.Path))
		}
		fingerprint := binary.BigEndian.Uint64(entry.Object.ID[:])
		if firstEpoch, isDuplicate := firstEpochs[fingerprint]; !entry.IsRetired() && (!isDuplicate || entry.StoredEpoch() < firstEpoch) {
			if isDuplicate {
				addBytes(entry.Object.ID, firstEpoch, -entry.Object.Size)
			}
			firstEpochs[fingerprint] = entry.StoredEpoch()
			addBytes(entry.Object.ID, entry.StoredEpoch(), entry.Object.Size)
		}
		return true
	})
	return dataSets, auditedBytes, err
}

// groupByOperator returns the operators that have ever had a server, with the verified servers first.
func groupByOperator(snapshot *audit.Snapshot, omittedOperators []string) []*operatorAccount {
	operators := make([]*operatorAccount, len(snapshot.Members.Operators))
	for index, operator := range snapshot.Members.Operators {
		operators[index] = &operatorAccount{index: index, name: operator.Name}
	}
	for _, isVerified := range []bool{true, false} {
		for index, server := range audit.DescribeServers(snapshot, snapshot.Servers...) {
			if status := snapshot.Servers[index]; (status.State == audit.Verified) == isVerified {
				account := &serverAccount{Server: server, isActive: status.IsActive()}
				switch {
				case !status.IsActive():
					account.err = fmt.Errorf("not asked: it is %s", status.State)
				case slices.Contains(omittedOperators, server.Operator):
					account.err = errOmitted
				}
				operators[status.OperatorIndex].servers = append(operators[status.OperatorIndex].servers, account)
			}
		}
	}
	return slices.DeleteFunc(operators, func(operator *operatorAccount) bool { return len(operator.servers) == 0 })
}

func addAvailability(row *report.OperatorUsage, operator *operatorAccount, start, end time.Time) {
	var observedSeconds, verifiedSeconds float64
	for _, server := range operator.servers {
		observed, verified := server.measureTime(start, end)
		observedSeconds, verifiedSeconds = observedSeconds+observed.Seconds(), verifiedSeconds+verified.Seconds()
	}
	if row.ObservedSeconds = int64(observedSeconds); observedSeconds > 0 {
		row.Availability = new(verifiedSeconds / observedSeconds)
	}
}
