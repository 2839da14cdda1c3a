package report

import (
	"fmt"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
)

// EventKind identifies what has happened. docs/manual/history.md lists the values.
type EventKind string

// The values of [EventKind]. An observer is a server that keeps a log.
const (
	EventServerJoined        EventKind = "server_joined"
	EventServerLeft          EventKind = "server_left"
	EventServerReturned      EventKind = "server_returned"
	EventServerExcluded      EventKind = "server_excluded"
	EventServerRemoved       EventKind = "server_removed"
	EventQuorumLost          EventKind = "quorum_lost"
	EventQuorumRestored      EventKind = "quorum_restored"
	EventFilesAtRisk         EventKind = "files_at_risk"
	EventRepairStarted       EventKind = "repair_started"
	EventFilesSafe           EventKind = "files_safe"
	EventObserverStarted     EventKind = "observer_started"
	EventObserverStopped     EventKind = "observer_stopped"
	EventObserverIsolated    EventKind = "observer_isolated"
	EventObserverReconnected EventKind = "observer_reconnected"
)

// ServerName identifies a server. The names are those of the certified membership.
type ServerName struct {
	ID       identity.PublicKey `json:"id"`
	Name     string             `json:"name"`
	Operator string             `json:"operator"`
}

func (s ServerName) String() string { return s.Operator + "/" + s.Name }

// MissingServer is a server whose statement a report lacks.
type MissingServer struct {
	ServerName
	Reason string `json:"reason"`
}

// Event is something that has happened to the archive, by the unproven statements of Observers.
type Event struct {
	Time time.Time `json:"time"`
	Kind EventKind `json:"kind"`
	// Text is the result of [Event.Describe].
	Text string `json:"text"`
	// Server is set for the kinds that start with "server_". Cause is then as in [Server], or empty.
	Server ServerName `json:"server,omitzero"`
	Cause  string     `json:"cause,omitempty"`
	// Count is the number of available voters for an event of the quorum, and the number of files for one of risk or repair.
	Count     int64        `json:"count"`
	Observers []ServerName `json:"observers"`
}

// Describe states the event in one sentence.
func (e Event) Describe() string {
	switch e.Kind {
	case EventServerJoined:
		return fmt.Sprintf("%s was verified for the first time.", e.Server)
	case EventServerLeft:
		return fmt.Sprintf("%s became unverified (%s).", e.Server, e.Cause)
	case EventServerReturned:
		return fmt.Sprintf("%s was verified again.", e.Server)
	case EventServerExcluded:
		return fmt.Sprintf("%s was excluded for a false statement.", e.Server)
	case EventServerRemoved:
		return fmt.Sprintf("%s was removed from the archive.", e.Server)
	case EventQuorumLost:
		return fmt.Sprintf("The quorum was lost, with %s available. No file could be saved.", formatQuantity(e.Count, "voter", "voters"))
	case EventQuorumRestored:
		return fmt.Sprintf("The quorum was restored, with %s available.", formatQuantity(e.Count, "voter", "voters"))
	case EventFilesAtRisk:
		return formatQuantity(e.Count, "file was", "files were") + " at risk."
	case EventRepairStarted:
		return fmt.Sprintf("A repair began, with %s at risk.", formatQuantity(e.Count, "file", "files"))
	case EventFilesSafe:
		return fmt.Sprintf("Every file was safe again. At the peak, %s at risk.", formatQuantity(e.Count, "file was", "files were"))
	case EventObserverStarted:
		return "The observing servers started."
	case EventObserverStopped:
		return "The observing servers stopped, and recorded nothing until their next start."
	case EventObserverIsolated:
		return "The observing servers heard from fewer than half of the operators: the others were down, or these were cut off."
	case EventObserverReconnected:
		return "The observing servers heard from at least half of the operators again."
	}
	return string(e.Kind)
}

// Events is the merged history of several servers' logs.
type Events struct {
	// Events is in the order of time.
	Events []Event `json:"events"`
	// RecordedSince is the start of the oldest log. What happened before it is unknown.
	RecordedSince time.Time `json:"recorded_since,omitzero"`
	// Observers have supplied their logs, and MissingObservers were asked in vain.
	Observers        []ServerName    `json:"observers"`
	MissingObservers []MissingServer `json:"missing_observers"`
}
