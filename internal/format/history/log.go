// Package history defines a server's log of events, and merges the logs of several servers.
// docs/design/history.md gives the rules.
//
// Invariant: a log has no free text and proves nothing. Each event sets the state of its subject,
// so a log without its oldest events makes earlier states unknown, but never wrong.
package history

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"sort"

	"github.com/fxamacker/cbor/v2"

	"github.com/auditable-mirror-mesh/mirrormesh/client/report"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// Route returns an encoded [Log]. Its parameter "since" is in Unix milliseconds.
	Route = "/v1/events"
	// MaxLogBytes bounds an encoded log.
	MaxLogBytes = 16 << 20
	// RetentionDays is the age up to which events and download counts are kept.
	RetentionDays = 731
	// maxServerEventCount bounds the events of all servers together, and maxArchiveEventCount those of each other subject.
	maxServerEventCount  = 100_000
	maxArchiveEventCount = 2_000
)

// Event is a change that one server has observed. The fields are as in [report.Event].
type Event struct {
	UnixMilli int64             `cbor:"1,keyasint" json:"time"`
	Kind      report.EventKind  `cbor:"2,keyasint" json:"kind,omitempty"`
	Server    signing.PublicKey `cbor:"3,keyasint,omitzero" json:"server,omitzero"`
	Cause     string            `cbor:"4,keyasint,omitempty" json:"cause,omitempty"`
	Count     int64             `cbor:"5,keyasint,omitempty" json:"count,omitempty"`
	// IsInitial marks the state of a server when it was first observed, which is not a change.
	IsInitial bool `cbor:"6,keyasint,omitempty" json:"initial,omitempty"`
}

type topic int

const (
	topicServer topic = iota + 1
	topicQuorum
	topicRisk
	topicObserver
)

var topics = map[report.EventKind]topic{
	report.EventServerJoined: topicServer, report.EventServerLeft: topicServer, report.EventServerReturned: topicServer,
	report.EventServerExcluded: topicServer, report.EventServerRemoved: topicServer,
	report.EventQuorumLost: topicQuorum, report.EventQuorumRestored: topicQuorum,
	report.EventFilesAtRisk: topicRisk, report.EventRepairStarted: topicRisk, report.EventFilesSafe: topicRisk,
	report.EventObserverStarted: topicObserver, report.EventObserverStopped: topicObserver,
	report.EventObserverIsolated: topicObserver, report.EventObserverReconnected: topicObserver,
}

// subject is the thing whose state an event sets.
type subject struct {
	topic  topic
	server signing.PublicKey
}

func (e Event) getSubject() subject { return subject{topics[e.Kind], e.Server} }

func (e Event) isVerified() bool {
	return e.Kind == report.EventServerJoined || e.Kind == report.EventServerReturned
}

var causePattern = regexp.MustCompile(`^[a-z_]{0,32}$`)

// IsValid reports whether this release could have recorded e.
func (e Event) IsValid() bool {
	topic := topics[e.Kind]
	hasServer := e.Server != signing.PublicKey{}
	return topic != 0 && hasServer == (topic == topicServer) && min(e.UnixMilli, e.Count) >= 0 && causePattern.MatchString(e.Cause)
}

// Log is what Observer has recorded up to UntilMilli. Events is in the order of time.
type Log struct {
	Observer signing.PublicKey `cbor:"1,keyasint"`
	// StartMilli is the time of the oldest event that Observer keeps, which Events may omit.
	StartMilli int64   `cbor:"2,keyasint"`
	UntilMilli int64   `cbor:"3,keyasint"`
	Events     []Event `cbor:"-"`
}

// Encode returns a CBOR sequence: l without its events, and then each event.
func (l Log) Encode() []byte {
	encoded := signing.Encode(l)
	for _, event := range l.Events {
		encoded = append(encoded, signing.Encode(event)...)
	}
	return encoded
}

// ParseLog is the inverse of [Log.Encode]. It omits invalid events, which may be those of a later release.
func ParseLog(encoded []byte) (log Log, err error) {
	encoded, err = cbor.UnmarshalFirst(encoded, &log)
	for index, previousMilli := 0, int64(0); err == nil && len(encoded) > 0; index++ {
		var event Event
		encoded, err = cbor.UnmarshalFirst(encoded, &event)
		if index >= 2*maxServerEventCount || event.UnixMilli < previousMilli || event.UnixMilli > log.UntilMilli {
			err = errors.Join(err, fmt.Errorf("event index=%d with time=%d is out of order or past the limit", index, event.UnixMilli))
		}
		if previousMilli = event.UnixMilli; event.IsValid() {
			log.Events = append(log.Events, event)
		}
	}
	if err != nil {
		return Log{}, fmt.Errorf("parse the event log: %w", err)
	}
	log.Events = Trim(log.Events, 0)
	return log, nil
}

// Trim returns a copy of events within the limits, in which each subject has at most one event before sinceMilli.
// The servers with the most events lose their oldest, so one that flaps cannot displace the history of another.
func Trim(events []Event, sinceMilli int64) []Event {
	counts := map[subject]int{}
	for _, event := range events {
		if event.UnixMilli < sinceMilli {
			counts[event.getSubject()] = 1
		} else {
			counts[event.getSubject()]++
		}
	}
	totals := slices.Collect(maps.Values(counts))
	serverLimit := sort.Search(maxServerEventCount, func(limit int) bool {
		keptCount := 0
		for _, count := range totals {
			keptCount += min(count, limit+1)
		}
		return keptCount > maxServerEventCount
	})
	for key, count := range counts {
		if counts[key] = min(count, maxArchiveEventCount); key.topic == topicServer {
			counts[key] = min(count, serverLimit)
		}
	}
	var kept []Event
	for _, event := range slices.Backward(events) {
		if key := event.getSubject(); counts[key] > 0 {
			counts[key]--
			kept = append(kept, event)
		}
	}
	slices.Reverse(kept)
	return kept
}
