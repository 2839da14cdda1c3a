package widearea

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

// cause is a part of a read's latency. The parts follow the piece that arrived last, and add up to the latency.
type cause int

const (
	// causeLookup ends when the first piece is requested.
	causeLookup cause = iota
	// causeWindow is the wait inside the reader, behind its other pieces.
	causeWindow
	// These are spent on the piece's earlier requests, by the server of the first one.
	causeOffline
	causeCheat
	causeBusy
	// These are spent on the last request: up to its header or to the end, by the server's region.
	causeSetup
	causeRoundTrip
	causeRemote
	causeFetch
	causeQueue
	causeTransfer
	// causeProcess is the generator's delay, and the time after the last byte has arrived.
	causeProcess
	causeCount
)

var causeNames = [causeCount]string{"lookup", "window", "offline", "cheat", "busy", "set-up", "round trip", "remote", "fetch", "queue", "transfer", "process"}

type causeTimes [causeCount]time.Duration

// splitLatency returns the causes of a read by a client of region that ran from start to end. requests are in the order of their ends.
func (r *run) splitLatency(region int, start, end time.Time, requests []schedule.RequestTrace) (times causeTimes) {
	pieces := slices.DeleteFunc(slices.Clone(requests), func(request schedule.RequestTrace) bool { return request.IsLookup })
	position := start
	advance := func(part cause, until time.Time) {
		if until.After(position) {
			times[part], position = times[part]+until.Sub(position), until
		}
	}
	if len(pieces) == 0 {
		advance(causeLookup, end)
		return times
	}
	advance(causeLookup, slices.MinFunc(pieces, func(a, b schedule.RequestTrace) int { return a.QueuedAt.Compare(b.QueuedAt) }).QueuedAt)
	first, last := findCriticalRequests(pieces)
	advance(causeWindow, last.AdmittedAt)
	switch r.faults.findKind(r.findServerIndex(first.Mirror.URL), first.StartedAt.Sub(r.startTime), first.EndedAt.Sub(r.startTime)) {
	case faultNone:
		advance(causeBusy, last.StartedAt)
	case faultCheat:
		advance(causeCheat, last.StartedAt)
	default:
		advance(causeOffline, last.StartedAt)
	}
	switch index := r.findServerIndex(last.Mirror.URL); {
	case index >= 0 && r.state.Servers[index].Region != testnet.RegionNames[region]:
		advance(causeRemote, last.EndedAt)
	default:
		advance(causeSetup, last.SentAt)
		advance(causeRoundTrip, last.RespondedAt)
		if last.IsFetching {
			advance(causeFetch, last.EndedAt)
		}
		advance(causeQueue, last.RespondedAt.Add(min(last.ReportedWait, last.EndedAt.Sub(last.RespondedAt))))
		advance(causeTransfer, last.EndedAt)
	}
	advance(causeProcess, end)
	return times
}

// describeRequests lists each request's piece and mirror; the milliseconds from start at which it began, was sent, got its header
// and ended; the reported wait; and the KiB that it received.
func (r *run) describeRequests(start time.Time, requests []schedule.RequestTrace) string {
	var text strings.Builder
	for _, request := range requests {
		piece, mirror := strconv.FormatInt(request.PieceIndex, 10), "unknown"
		if request.IsLookup {
			piece = "lookup"
		}
		if index := r.findServerIndex(request.Mirror.URL); index >= 0 {
			server := &r.state.Servers[index]
			mirror = fmt.Sprintf("%s/%s/%d/%d", server.Listeners.Host, server.Region, server.LinkMbit,
				r.faults.findKind(index, request.StartedAt.Sub(r.startTime), request.EndedAt.Sub(r.startTime)))
		}
		fmt.Fprint(&text, piece, " ", mirror)
		for _, instant := range []time.Time{request.StartedAt, request.SentAt, request.RespondedAt, request.EndedAt} {
			fmt.Fprint(&text, " ", max(-1, instant.Sub(start).Milliseconds()))
		}
		fmt.Fprintf(&text, " wait=%d KiB=%d fetching=%t; ", request.ReportedWait.Milliseconds(), request.ReceivedBytes>>10, request.IsFetching)
	}
	return text.String()
}

// findCriticalRequests returns the first request of the piece that ended last, and the one that delivered its end.
func findCriticalRequests(pieces []schedule.RequestTrace) (first, last schedule.RequestTrace) {
	last = pieces[len(pieces)-1]
	first = last
	for _, request := range pieces {
		if request.PieceIndex != last.PieceIndex {
			continue
		}
		if request.StartedAt.Before(first.StartedAt) {
			first = request
		}
		if request.IsComplete {
			last = request
		}
	}
	return first, last
}

// writeCauses describes the fastest 90% of each kind of verifying reader, and its slowest 1% by size.
func (r *Report) writeCauses(table io.Writer) {
	if r.scenario.IsPeer {
		return
	}
	fmt.Fprint(table, "causes: mean ms\tcount")
	for _, name := range causeNames {
		fmt.Fprint(table, "\t", name)
	}
	fmt.Fprintln(table)
	for _, kind := range []readerKind{kindWarm, kindOneShot} {
		slowest, fastest := selectSlowest(r.reads.selectSamples(func(s *sample) bool { return s.Kind == kind }))
		writeCauseRow(table, kind.String()+", fastest 90%", fastest)
		for class, label := range sizeClassLabels {
			writeCauseRow(table, " slowest 1%, "+label, slowest.selectSamples(func(s *sample) bool { return s.findSizeClass() == class }))
		}
	}
}

func writeCauseRow(table io.Writer, label string, reads sampleSet) {
	if len(reads) == 0 {
		return
	}
	fmt.Fprintf(table, "%s\t%d", label, len(reads))
	for part := range causeCount {
		var sum time.Duration
		for _, read := range reads {
			sum += read.Causes[part]
		}
		fmt.Fprint(table, "\t", formatLatency(sum/time.Duration(len(reads))))
	}
	fmt.Fprintln(table)
}
