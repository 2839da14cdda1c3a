package publish

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/merge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

const (
	lostEpochsTimeout         = 5 * time.Second
	maxLostEpochsRequestCount = 32
	maxLostEpochsBytes        = 64 << 10
)

// serverReport is the answer of a server to [merge.LostEpochsRoute]. It is incomplete if the server gave none.
type serverReport struct {
	merge.LostEpochsReport
	server membership.Server
}

// fetchServerReports returns a report for each server that is active or has an address.
func (m *historyMerge) fetchServerReports(ctx context.Context) ([]*serverReport, error) {
	directory, err := waitForDirectory(ctx, m.Publisher, m.members)
	if err != nil {
		return nil, err
	}
	var reports []*serverReport
	var requests errgroup.Group
	requests.SetLimit(maxLostEpochsRequestCount)
	for _, server := range m.members.Servers {
		report := &serverReport{merge.LostEpochsReport{IsIncomplete: true}, server}
		mirror, isListed := directory[server.Key]
		if isListed || server.State == membership.ServerActive {
			reports = append(reports, report)
		}
		if isListed {
			requests.Go(func() error {
				report.LostEpochsReport = fetchLostEpochs(ctx, m.client.HTTPClient, mirror.URL)
				return context.Cause(ctx)
			})
		}
	}
	return reports, requests.Wait()
}

// listActiveNames returns the quoted names of the active servers whose report isMatch accepts.
func listActiveNames(reports []*serverReport, isMatch func(*serverReport) bool) (names []string) {
	for _, report := range reports {
		if report.server.State == membership.ServerActive && isMatch(report) {
			names = append(names, fmt.Sprintf("%q", report.server.Name))
		}
	}
	return names
}

// checkLaterHistories refuses plan if it saves files, unless every active server has answered, and none has a lost retirement that plan lacks.
func (m *historyMerge) checkLaterHistories(ctx context.Context, plan merge.Plan) error {
	if m.options.IgnoreLaterHistories || !slices.ContainsFunc(plan.Operations, func(operation changeset.Operation) bool { return operation.Kind.HasObject() }) {
		return nil
	}
	announcement, err := session.RetryUnavailable(ctx, m.Timeout, func(ctx context.Context) (announcement merge.Plan, _ error) {
		reports, err := m.fetchServerReports(ctx)
		if err != nil {
			return announcement, err
		}
		for _, report := range reports {
			if epoch := plan.FindUnknownEpoch(report.LostEpochsReport, m.members.BaseEpochs); epoch != 0 {
				return plan.PlanAnnouncement(epoch), fmt.Errorf("%w: server %q has a lost history up to at least epoch=%d, which may retire what this merge would save; "+
					"merge beside it first, after `mirrormesh recover accept` if it has halted, or pass --ignore-later-histories", model.ErrConflict, report.server.Name, epoch)
			}
		}
		if index := slices.IndexFunc(reports, func(report *serverReport) bool { return plan.LacksUnreadableHistory(report.LostEpochsReport) }); index >= 0 {
			return announcement, fmt.Errorf("%w: server %q cannot read a lost history, which may retire what this merge would save; have its operator repair "+
				"the directory that `mirrormesh doctor` names and restart it, or pass --ignore-later-histories", model.ErrConflict, reports[index].server.Name)
		}
		names := listActiveNames(reports, func(report *serverReport) bool { return plan.MayLackHistory(report.LostEpochsReport) })
		if len(names) == 0 {
			return announcement, nil
		}
		m.expireDirectory()
		return announcement, fmt.Errorf("%w: %d servers that did not answer, or have not followed the recovery, may have a lost history that retires what this merge would save; start or upgrade them, "+
			"have the admins remove those that are gone, or pass --ignore-later-histories: %s", model.ErrUnavailable, len(names), strings.Join(names, ", "))
	})
	if len(announcement.HeaderHashes) > 0 && !m.options.DryRun {
		if err := m.certifyPlan(ctx, announcement, merge.FilePlan{}); err != nil {
			return err
		}
		_ = WaitUntilVisible(ctx, m.client, m.client.Epoch().Number) // A server that lags only causes another refusal.
	}
	return err
}

// checkOfflineDisks refuses to call the lost file at path missing while an active server has a disk that may have it,
// or has not said whether it has one.
func checkOfflineDisks(reports []*serverReport, path string) error {
	names := listActiveNames(reports, func(report *serverReport) bool { return report.OfflineDiskCount > 0 || report.Epoch == 0 })
	if len(names) == 0 {
		return nil
	}
	return fmt.Errorf("%w: the lost file %q may be on an offline disk; mount each, or give it up with `mirrormesh disk remove`, on these servers, which must answer and have this release: %s",
		model.ErrUnavailable, path, strings.Join(names, ", "))
}

// fetchLostEpochs returns the answer to [merge.LostEpochsRoute], or an incomplete report if there is none.
func fetchLostEpochs(ctx context.Context, httpClient *http.Client, serverURL string) merge.LostEpochsReport {
	unanswered := merge.LostEpochsReport{IsIncomplete: true}
	ctx, cancel := context.WithTimeout(ctx, lostEpochsTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, serverURL+merge.LostEpochsRoute, nil)
	if err != nil {
		return unanswered
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return unanswered
	}
	defer func() { _ = response.Body.Close() }()
	var report merge.LostEpochsReport
	if response.StatusCode != http.StatusOK || json.NewDecoder(io.LimitReader(response.Body, maxLostEpochsBytes)).Decode(&report) != nil {
		return unanswered
	}
	return report
}
