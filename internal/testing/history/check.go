package history

import (
	"errors"
	"fmt"
	"slices"
)

// The deadlines of P1 and P4 hold in real time under every policy.
const (
	exclusionDeadline = 60 * second
	repairDeadline    = 120 * second
	// minHolderCount is the number of operators below which P4 demands a repair.
	minHolderCount = 4
	// maxRecorderSkew is the tolerated difference between the clocks of several recorders.
	maxRecorderSkew = second
)

// checker holds the merged records and the report that its checks fill.
type checker struct {
	*timeline
	report *Report
	// views holds every view of an honest observer, with its States filled in.
	views []*Event
	// holders holds the changes of each subject's count, for each observer.
	holders map[holdersKey][]*Event
	// bursts holds the declared overloads whose demand exceeds the links.
	bursts []*Event
}

type holdersKey struct {
	subject  string
	observer int
}

// Check checks the records of one archive together. faults adds [Fault] events that they lack.
func Check(records []Record, faults []Event) (*Report, error) {
	if len(records) == 0 {
		return nil, errors.New("there is no record to check")
	}
	header, clockSkew := records[0].Header, Millis(0)
	if len(records) > 1 {
		clockSkew = maxRecorderSkew
	}
	var events []*Event
	for index, record := range records {
		if record.Header.ArchiveID != header.ArchiveID || !slices.Equal(record.Header.Servers, header.Servers) {
			return nil, fmt.Errorf("record %d has archive_id=%s, expected %s with the same servers", index+1, record.Header.ArchiveID, header.ArchiveID)
		}
		header.HasExternalFaults = header.HasExternalFaults || record.Header.HasExternalFaults
		events = append(events, expandViews(record.Events)...)
	}
	events = append(events, expandViews(faults)...)
	c := &checker{timeline: newTimeline(header, events, clockSkew), report: newReport(), holders: map[holdersKey][]*Event{}}
	if len(c.advances) == 0 {
		return nil, errors.New("no honest server answered in the record")
	}
	for _, event := range c.events {
		switch {
		case event.View != nil && c.isHonest(event.View.Observer, event.End):
			c.views = append(c.views, event)
		case event.Holders != nil && c.isHonest(event.Holders.Observer, event.End):
			key := holdersKey{event.Holders.Subject, event.Holders.Observer}
			c.holders[key] = append(c.holders[key], event)
		case event.Fault != nil && event.Fault.Kind == FaultOverload && event.Fault.DemandPercent > 100:
			c.bursts = append(c.bursts, event)
		}
	}
	exclusionChecker := *c
	exclusionChecker.timeline = newTimeline(header, slices.DeleteFunc(slices.Clone(events), isLocalImpairment), clockSkew)
	exclusionChecker.checkExclusions()
	c.checkEpochs()
	c.checkFiles()
	c.checkSharedPaths()
	c.checkRepairs()
	c.checkServerStates()
	c.checkConduct()
	c.checkRedirects()
	c.checkOverload()
	c.checkRefusalShares()
	c.checkWriteProgress()
	c.report.Seconds = float64(c.end-c.start) / float64(second)
	return c.report, nil
}

// expandViews returns a pointer to each event, and replaces each view that omits its states.
func expandViews(events []Event) []*Event {
	var expanded []*Event
	states := map[int]string{}
	for index := range events {
		event := &events[index]
		if view := event.View; view != nil {
			if view.States != "" {
				states[view.Observer] = view.States
			} else if states[view.Observer] == "" {
				continue
			}
			complete := *view
			complete.States = states[view.Observer]
			event = &Event{Start: event.Start, End: event.End, View: &complete}
		}
		expanded = append(expanded, event)
	}
	return expanded
}

// reportViolation records that event breaks promise.
func (c *checker) reportViolation(promise string, event *Event, format string, arguments ...any) {
	c.report.addViolation(promise, fmt.Sprintf("at %.1f s (start=%d): %s",
		float64(event.Start-c.start)/float64(second), event.Start, fmt.Sprintf(format, arguments...)))
}
