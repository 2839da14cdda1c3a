package recorder

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"reflect"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/history"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

const (
	// maxWatchedFileCount bounds the files whose holders one observer polls.
	maxWatchedFileCount = 32
	// maxWatchedShardCount bounds the shards at risk that one observer follows at a time.
	maxWatchedShardCount = 8
	// reportedShardCount is the documented limit of shards_at_risk.
	reportedShardCount = 100
	// safeHolderCount is recorded for a shard that is no longer at risk.
	safeHolderCount = 5
)

var (
	failedAuditCauses = []string{"open_challenge", "public_read", "audit_loss", "false_progress", "false_receipt"}
	conductCauses     = []string{"misconduct", "withholding", "false_verdicts", "outsourcing"}
)

type serverAnswer struct {
	ID        client.ServerID `json:"id"`
	Operator  string          `json:"operator"`
	State     string          `json:"state"`
	Cause     string          `json:"cause"`
	PublicURL string          `json:"public_url"`
}

// observer polls one server in detail, and records what changes.
type observer struct {
	*recorder
	server      int
	states      string
	hasEvidence map[int]bool
	holders     map[string]history.Holders
	shards      map[int]bool
}

// runObserver polls server until ctx ends. It watches every observerCount-th file, from position.
func (r *recorder) runObserver(ctx context.Context, server, position, observerCount int, interval time.Duration) {
	o := &observer{recorder: r, server: server, hasEvidence: map[int]bool{}, holders: map[string]history.Holders{}, shards: map[int]bool{}}
	for ; ctx.Err() == nil && !r.isCheat[server].Load(); _ = testnet.Sleep(ctx, interval) {
		if !o.pollServers(ctx) {
			continue
		}
		o.pollEvidence(ctx)
		o.pollShards(ctx)
		files := r.files.listPermanent()
		for index := position; index < min(len(files), observerCount*maxWatchedFileCount); index += observerCount {
			o.pollHolders(ctx, files[index])
		}
	}
}

func (o *observer) pollServers(ctx context.Context) bool {
	var answer struct {
		Servers []serverAnswer `json:"servers"`
	}
	start := readClock()
	if !o.fetchJSON(ctx, o.server, "/v1/servers", &answer) {
		return false
	}
	end := readClock()
	states, excludedCount := bytes.Repeat([]byte{history.StateRemoved}, len(o.state.Servers)), int64(0)
	view := history.View{Observer: o.server, Causes: map[int]string{}}
	for _, server := range answer.Servers {
		index, ok := o.indexes[server.ID]
		switch {
		case !ok || server.State == "removed":
		case server.State == testnet.StateVerified:
			states[index] = history.StateVerified
			if o.isRelocated(ctx, index, server.PublicURL) {
				view.Relocated = append(view.Relocated, index)
			}
		case server.State == testnet.StateExcluded:
			states[index], excludedCount = history.StateExcluded, excludedCount+1
		case slices.Contains(failedAuditCauses, server.Cause):
			states[index], view.Causes[index] = history.StateFailedAudit, server.Cause
		case slices.Contains(conductCauses, server.Cause):
			states[index] = history.StateProtocolViolation
		default:
			states[index] = history.StateUnverified
		}
	}
	raiseMaximum(&o.excludedCount, excludedCount)
	if string(states) != o.states {
		o.states, view.States = string(states), string(states)
	}
	o.emit(history.Event{Start: start, End: end, View: &view})
	return true
}

// isRelocated reports whether the key of server answers at attestedURL, and that is not its planned URL.
// It contacts only hosts of the plan.
func (r *recorder) isRelocated(ctx context.Context, server int, attestedURL string) bool {
	if attestedURL == r.state.Servers[server].PublicURL {
		return false
	}
	attested, err := url.Parse(attestedURL)
	if err != nil || !slices.ContainsFunc(r.state.Servers, func(member testnet.Server) bool {
		planned, err := url.Parse(member.PublicURL)
		return err == nil && planned.Hostname() == attested.Hostname()
	}) {
		return false
	}
	var answer struct {
		Server serverAnswer `json:"server"`
	}
	body, err := r.fetchURL(ctx, attestedURL+"/v1/status")
	return err == nil && json.Unmarshal(body, &answer) == nil && answer.Server.ID == r.state.Servers[server].ID
}

// pollEvidence fetches and verifies, once, the evidence against each cheat and excluded server.
func (o *observer) pollEvidence(ctx context.Context) {
	for accused, server := range o.state.Servers {
		if o.hasEvidence[accused] || (!o.isCheat[accused].Load() && o.states[accused] != history.StateExcluded) {
			continue
		}
		start := readClock()
		body, err := o.fetchBody(ctx, o.server, "/v1/evidence/"+server.ID.String())
		if err != nil {
			continue
		}
		var finding evidence.Finding
		parsed, err := evidence.ParseFile(body)
		if err == nil {
			finding, err = parsed.Verify(o.readers[0].ArchiveID())
		}
		if err == nil && finding.Server != server.ID {
			err = fmt.Errorf("it accuses server=%s", finding.Server)
		}
		result := history.Evidence{Observer: o.server, Accused: accused}
		if err != nil {
			result.Error = describeError(err)
		} else {
			result.Kind = finding.Kind.String()
		}
		o.hasEvidence[accused] = true
		o.emit(history.Event{Start: start, End: readClock(), Evidence: &result})
	}
}

// pollShards follows the shards with the fewest holders, which covers files of other publishers.
func (o *observer) pollShards(ctx context.Context) {
	var answer statusAnswer
	start := readClock()
	if !o.fetchJSON(ctx, o.server, "/v1/status", &answer) || answer.Repair.IsStarting {
		return
	}
	isListed := map[int]bool{}
	for _, shard := range answer.Repair.Shards {
		if o.shards[shard.Shard] || (len(o.shards) < maxWatchedShardCount && shard.HolderCount > 0) {
			o.shards[shard.Shard], isListed[shard.Shard] = true, true
			o.emitChange(start, history.Holders{Subject: fmt.Sprint("shard ", shard.Shard), Count: shard.HolderCount, RepairerCount: shard.RepairerCount})
		}
	}
	// A full list omits shards that have at least as many holders as its last one.
	unlistedCount := safeHolderCount
	if len(answer.Repair.Shards) >= reportedShardCount {
		unlistedCount = answer.Repair.Shards[reportedShardCount-1].HolderCount
	}
	for shard := range o.shards {
		if !isListed[shard] && unlistedCount >= safeHolderCount-1 {
			delete(o.shards, shard)
			o.emitChange(start, history.Holders{Subject: fmt.Sprint("shard ", shard), Count: unlistedCount})
		} else if !isListed[shard] {
			// The count is unknown, and no deadline runs at 0.
			o.emitChange(start, history.Holders{Subject: fmt.Sprint("shard ", shard)})
		}
	}
}

func (o *observer) pollHolders(ctx context.Context, file version) {
	var answer struct {
		Holders      []serverAnswer `json:"holders"`
		Count        int            `json:"operator_count"`
		ClaimedCount int            `json:"claimed_operator_count"`
	}
	start := readClock()
	if !o.fetchJSON(ctx, o.server, "/v1/holders/"+file.blake3, &answer) {
		return
	}
	holders := history.Holders{Subject: file.path, Count: answer.Count, ClaimedCount: answer.ClaimedCount}
	for _, holder := range answer.Holders {
		if index, ok := o.indexes[holder.ID]; ok {
			holders.Servers = append(holders.Servers, index)
		} else {
			holders.UnlistedOperators = append(holders.UnlistedOperators, holder.Operator)
		}
	}
	slices.Sort(holders.Servers)
	slices.Sort(holders.UnlistedOperators)
	o.emitChange(start, holders)
}

func (o *observer) emitChange(start history.Millis, holders history.Holders) {
	holders.Observer = o.server
	if !reflect.DeepEqual(holders, o.holders[holders.Subject]) {
		o.holders[holders.Subject] = holders
		o.emit(history.Event{Start: start, End: readClock(), Holders: &holders})
	}
}
