package history

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/report"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// MaxObserverCount is the number of operators that are asked for a log.
	MaxObserverCount = 9
	// overrulingCount logs with a reliable view overrule a log without one, and an event that only one log has.
	overrulingCount = 2
)

// Query selects the logs of a [View].
type Query struct {
	// Servers is the membership. Its order decides among the verified servers.
	Servers []report.Server
	Policy  membership.Policy
	// Now is in mesh time.
	Since, Now time.Time
	// First, if set, is always asked.
	First signing.PublicKey
	// FetchLog returns the body of a GET of route from server, within a timeout. Calls overlap.
	FetchLog func(server report.Server, route string) ([]byte, error)
}

// View is the merged history. It is immutable, and safe for concurrent use.
type View struct {
	report.Events
	sources []*source
}

// source is a log with its derived periods.
type source struct {
	Log
	name      report.ServerName
	bySubject map[subject][]Event
	// reliable is when the observer was running and not isolated, less a margin. accepted is when it was running and not overruled.
	running, reliable, accepted periods
}

// GetName returns the names of server.
func GetName(server report.Server) report.ServerName {
	return report.ServerName{ID: server.ID, Name: server.Name, Operator: server.Operator}
}

// selectObservers returns one server each of several operators, verified ones first.
func selectObservers(query Query) (selected []report.Server) {
	for _, isEligible := range []func(report.Server) bool{
		func(server report.Server) bool { return server.ID == query.First },
		func(server report.Server) bool { return server.State == "verified" },
		func(server report.Server) bool { return server.State == "unverified" && server.PublicURL != "" },
	} {
		for _, server := range query.Servers {
			hasSameOperator := func(other report.Server) bool { return other.Operator == server.Operator }
			if len(selected) < MaxObserverCount && isEligible(server) && !slices.ContainsFunc(selected, hasSameOperator) {
				selected = append(selected, server)
			}
		}
	}
	return selected
}

// CollectView fetches logs and merges them. A server that fails is among the view's MissingObservers.
func CollectView(query Query) *View {
	// An outage takes this long to change every state, and so does its end.
	marginMilli := (query.Policy.PassLifetime + query.Policy.AttestationInterval).Milliseconds()
	observers := selectObservers(query)
	logs, errs := make([]Log, len(observers)), make([]error, len(observers))
	var fetches sync.WaitGroup
	for index, server := range observers {
		fetches.Go(func() {
			encoded, err := query.FetchLog(server, fmt.Sprintf("%s?since=%d", Route, max(0, query.Since.UnixMilli()-2*marginMilli)))
			if err == nil {
				logs[index], err = ParseLog(encoded)
			}
			if err == nil && logs[index].Observer != server.ID {
				err = fmt.Errorf("its URL is answered by server=%s", logs[index].Observer)
			}
			errs[index] = err
		})
	}
	fetches.Wait()
	view := &View{Events: report.Events{Observers: []report.ServerName{}, MissingObservers: []report.MissingServer{}}}
	for index, server := range observers {
		if errs[index] != nil {
			view.MissingObservers = append(view.MissingObservers, report.MissingServer{ServerName: GetName(server), Reason: fmt.Sprintf("%.200s", errs[index])})
			continue
		}
		view.Observers = append(view.Observers, GetName(server))
		view.sources = append(view.sources, newSource(logs[index], GetName(server), query.Now.UnixMilli(), marginMilli))
	}
	view.RecordedSince = findRecordedSince(view.sources)
	overruled := findOverruledPeriods(view.sources)
	groups := slices.DeleteFunc(groupEvents(view.sources, overruled, marginMilli), func(next *group) bool { return next.isOverruled(view.sources) })
	view.Events.Events = describeGroups(addMissingEnds(groups, view.sources), view.sources, query)
	return view
}

func newSource(log Log, name report.ServerName, nowMilli, marginMilli int64) *source {
	log.UntilMilli = min(log.UntilMilli, nowMilli+marginMilli)
	log.Events = slices.DeleteFunc(log.Events, func(event Event) bool { return event.UnixMilli > log.UntilMilli })
	s := &source{Log: log, name: name, bySubject: map[subject][]Event{}}
	for _, event := range log.Events {
		s.bySubject[event.getSubject()] = append(s.bySubject[event.getSubject()], event)
	}
	own := s.bySubject[subject{topic: topicObserver}]
	s.running = listPeriods(own, log.UntilMilli, func(event Event) bool { return event.Kind != report.EventObserverStopped })
	isConnected := func(event Event) bool {
		return event.Kind == report.EventObserverStarted || event.Kind == report.EventObserverReconnected
	}
	// The logs end at different times. One that still runs is reliable up to the end of all.
	for _, connected := range listPeriods(own, log.UntilMilli+2*marginMilli, isConnected) {
		if shortened := (period{connected.start + marginMilli, connected.end - marginMilli}); shortened.start < shortened.end {
			s.reliable = append(s.reliable, shortened)
		}
	}
	return s
}

// findRecordedSince takes the second oldest start, which no single log can make earlier.
func findRecordedSince(sources []*source) time.Time {
	var starts []int64
	for _, s := range sources {
		if len(s.Events) > 0 {
			starts = append(starts, min(max(s.StartMilli, 0), s.UntilMilli))
		}
	}
	if slices.Sort(starts); len(starts) == 0 {
		return time.Time{}
	}
	return time.UnixMilli(starts[min(len(starts), overrulingCount)-1]).UTC()
}

// findOverruledPeriods returns, for each source, when it had no reliable view and others had one. It sets accepted.
func findOverruledPeriods(sources []*source) (overruled []periods) {
	var terms []weighted
	for _, s := range sources {
		terms = append(terms, weighted{s.reliable, 1})
	}
	covered := selectPeriods(overrulingCount, terms...)
	for _, s := range sources {
		own := selectPeriods(1, weighted{covered, 1}, weighted{s.reliable, -1})
		overruled, s.accepted = append(overruled, own), selectPeriods(1, weighted{s.running, 1}, weighted{own, -1})
	}
	return overruled
}

// group is one event in the logs that observerMask selects.
type group struct {
	Event
	observerMask uint
	counts       []int64
}

// groupEvents joins equal events of different logs that are at most marginMilli apart.
func groupEvents(sources []*source, overruled []periods, marginMilli int64) (groups []*group) {
	type sourcedEvent struct {
		*Event
		mask uint
	}
	var events []sourcedEvent
	for index, s := range sources {
		for eventIndex, event := range s.Events {
			if !event.IsInitial && !overruled[index].contains(event.UnixMilli) {
				events = append(events, sourcedEvent{&s.Events[eventIndex], 1 << index})
			}
		}
	}
	slices.SortStableFunc(events, func(a, b sourcedEvent) int { return cmp.Compare(a.UnixMilli, b.UnixMilli) })
	latest := map[Event]*group{}
	for _, event := range events {
		key := Event{Kind: event.Kind, Server: event.Server}
		current := latest[key]
		if current == nil || current.observerMask&event.mask != 0 || event.UnixMilli-current.UnixMilli > marginMilli {
			current = &group{Event: *event.Event}
			groups, latest[key] = append(groups, current), current
		}
		current.observerMask, current.counts = current.observerMask|event.mask, append(current.counts, event.Count)
	}
	return groups
}

// isOverruled reports whether only one of several reliable logs has g.
func (g *group) isOverruled(sources []*source) bool {
	if bits.OnesCount(g.observerMask) != 1 {
		return false
	}
	silentCount := 0
	for index, s := range sources {
		if g.observerMask&(1<<index) == 0 && s.reliable.contains(g.UnixMilli) {
			silentCount++
		}
	}
	return silentCount >= overrulingCount
}

// describeGroups omits the groups before query.Since, and those of unknown servers.
func describeGroups(groups []*group, sources []*source, query Query) []report.Event {
	names := map[signing.PublicKey]report.ServerName{{}: {}}
	for _, server := range query.Servers {
		names[server.ID] = GetName(server)
	}
	events := []report.Event{}
	for _, next := range groups {
		var observers []report.ServerName
		for index, s := range sources {
			if next.observerMask&(1<<index) != 0 {
				observers = append(observers, s.name)
			}
		}
		name, isMember := names[next.Server]
		if isMember && next.UnixMilli >= query.Since.UnixMilli() {
			slices.Sort(next.counts)
			next.Count = next.counts[(len(next.counts)-1)/2]
			events = append(events, DescribeEvent(next.Event, name, observers))
		}
	}
	return events
}

// DescribeEvent returns event with the names of its server and its observers.
func DescribeEvent(event Event, server report.ServerName, observers []report.ServerName) report.Event {
	described := report.Event{
		Time: time.UnixMilli(event.UnixMilli).UTC(), Kind: event.Kind, Server: server, Cause: event.Cause, Count: event.Count, Observers: observers,
	}
	described.Text = described.Describe()
	return described
}

// Timeline is when one server was observed, and when it was verified.
type Timeline struct{ observed, verified periods }

// BuildTimeline counts server as verified whenever more than half of the logs that knew its state say so.
// The time after its removal is not observed.
func (v *View) BuildTimeline(server signing.PublicKey) Timeline {
	var observed, votes []weighted
	for _, s := range v.sources {
		events := s.bySubject[subject{topicServer, server}]
		selectAccepted := func(isSelected func(Event) bool) periods {
			return selectPeriods(2, weighted{s.accepted, 1}, weighted{listPeriods(events, s.UntilMilli, isSelected), 1})
		}
		known := selectAccepted(func(event Event) bool { return event.Kind != report.EventServerRemoved })
		observed = append(observed, weighted{known, 1})
		votes = append(votes, weighted{known, -1}, weighted{selectAccepted(Event.isVerified), 2})
	}
	// One log of several cannot add a period that the others do not cover.
	timeline := Timeline{observed: selectPeriods(min(overrulingCount, (len(v.sources)+1)/2), observed...)}
	timeline.verified = selectPeriods(2, weighted{timeline.observed, 1}, weighted{selectPeriods(1, votes...), 1})
	return timeline
}

// Measure returns how long the server was observed between start and end, and how much of that it was verified.
func (t Timeline) Measure(start, end time.Time) (observed, verified time.Duration) {
	window := period{start.UnixMilli(), end.UnixMilli()}
	return time.Duration(t.observed.measureOverlap(window)) * time.Millisecond, time.Duration(t.verified.measureOverlap(window)) * time.Millisecond
}
