package history

import (
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/client/report"
)

// maxClockStepMilli is the step back of the clock that the log waits out.
const maxClockStepMilli = 60_000

// Observation is a server's view of the mesh at one time.
type Observation struct {
	UnixMilli int64
	// CertifiedMilli is the time of the newest epoch: a second clock, for the rules that change or delete events.
	CertifiedMilli int64
	// IsIsolated means that the server hears from fewer than half of the operators.
	IsIsolated bool
	Servers    []report.Server
	Consensus  report.Consensus
	Repair     report.Repair
}

// Tracker turns observations into events. The zero value has an empty log.
type Tracker struct {
	// Events is in the order of time. The owner may replace it by the result of [Trim].
	Events []Event
	// UntilMilli is the time of the last observation.
	UntilMilli int64

	latest         map[subject]Event
	hasStarted     bool
	hasSeenServers bool
	// These describe the current period with files at risk. recordedFileCount is that of its last files_at_risk event.
	peakFileCount, recordedFileCount int64
	isRepairing                      bool
}

// Replay applies a stored event. One without a Kind only advances UntilMilli.
func (t *Tracker) Replay(event Event) {
	t.UntilMilli = max(t.UntilMilli, event.UnixMilli)
	if event.UnixMilli = t.UntilMilli; !event.IsValid() {
		return
	}
	if t.latest == nil {
		t.latest = map[subject]Event{}
	}
	t.Events, t.latest[event.getSubject()] = append(t.Events, event), event
	switch event.Kind {
	case report.EventFilesAtRisk:
		t.peakFileCount, t.recordedFileCount = max(t.peakFileCount, event.Count), event.Count
	case report.EventRepairStarted:
		t.isRepairing = true
	case report.EventFilesSafe:
		t.peakFileCount, t.recordedFileCount, t.isRepairing = 0, 0, false
	default:
		t.hasSeenServers = t.hasSeenServers || topics[event.Kind] == topicServer
	}
}

// Rewind moves the events after current back to its time, if a clock that was ahead has dated them, and reports that.
// They would otherwise hide every new event until their time. A clock that is behind the newest epoch is the wrong one.
func (t *Tracker) Rewind(current Observation) bool {
	if t.UntilMilli <= current.UnixMilli+maxClockStepMilli || current.UnixMilli < current.CertifiedMilli {
		return false
	}
	t.UntilMilli, t.Events = current.UnixMilli, slices.Clone(t.Events)
	for index := range t.Events {
		t.Events[index].UnixMilli = min(t.Events[index].UnixMilli, t.UntilMilli)
	}
	return true
}

// Observe appends the events by which current differs from the log, and returns them. After a step back of the clock they have the time UntilMilli.
func (t *Tracker) Observe(current Observation) []Event {
	firstIndex := len(t.Events)
	if !t.hasStarted && firstIndex > 0 {
		t.Replay(Event{Kind: report.EventObserverStopped})
	}
	t.Replay(Event{UnixMilli: current.UnixMilli})
	if !t.hasStarted {
		t.hasStarted = true
		t.Replay(Event{Kind: report.EventObserverStarted})
	}
	if !current.Repair.IsStarting { // Until then the server lacks the verdicts of its peers.
		t.observeCondition(current.IsIsolated, report.EventObserverIsolated, report.EventObserverReconnected, 0)
		t.observeServers(current.Servers)
		t.observeCondition(current.Consensus.QuorumMargin < 0, report.EventQuorumLost, report.EventQuorumRestored, int64(current.Consensus.CountAvailableVoters()))
		t.observeRisk(current.Repair)
	}
	return t.Events[firstIndex:]
}

func (t *Tracker) observeCondition(isTrue bool, beginKind, endKind report.EventKind, count int64) {
	switch wasTrue := t.latest[subject{topic: topics[beginKind]}].Kind == beginKind; {
	case isTrue && !wasTrue:
		t.Replay(Event{Kind: beginKind, Count: count})
	case !isTrue && wasTrue:
		t.Replay(Event{Kind: endKind, Count: count})
	}
}

func (t *Tracker) observeServers(servers []report.Server) {
	isFirstObservation := !t.hasSeenServers
	for _, server := range servers {
		previous, isKnown := t.latest[subject{topicServer, server.ID}]
		event := Event{Server: server.ID, IsInitial: isFirstObservation}
		switch server.State {
		case "verified":
			if event.Kind = report.EventServerReturned; !isKnown || previous.IsInitial {
				event.Kind = report.EventServerJoined
			}
		case "unverified":
			event.Kind, event.Cause, event.IsInitial = report.EventServerLeft, server.Cause, !isKnown
		case "excluded":
			event.Kind = report.EventServerExcluded
		default:
			event.Kind = report.EventServerRemoved
		}
		if event.Kind != previous.Kind && (!event.isVerified() || !previous.isVerified()) {
			t.Replay(event)
		}
	}
}

// observeRisk records the number of files at risk whenever it has doubled.
func (t *Tracker) observeRisk(repair report.Repair) {
	fileCount := repair.AtRiskFileCount
	if fileCount == 0 {
		if t.peakFileCount > 0 {
			t.Replay(Event{Kind: report.EventFilesSafe, Count: t.peakFileCount})
		}
		return
	}
	t.peakFileCount = max(t.peakFileCount, fileCount)
	if fileCount >= 2*t.recordedFileCount {
		t.Replay(Event{Kind: report.EventFilesAtRisk, Count: fileCount})
	}
	if !t.isRepairing && repair.RepairCount > 0 {
		t.Replay(Event{Kind: report.EventRepairStarted, Count: fileCount})
	}
}
