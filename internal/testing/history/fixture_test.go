package history

import (
	"fmt"
	"slices"
)

// The fixture is a correct record of 1,000 s. Its servers 0 to 6 vote for distinct operators, and
// server 0 is the observer.
const (
	fixtureSeconds = 1000
	fixtureSize    = 1000
	cheatServer    = 7 // It drops files from 10 s, and is excluded at 20 s.
	offlineServer  = 8 // It is down from 100 s to 300 s, and leaves d/a with 3 holders at 155 s.
	// Three operators are cut off, which leaves no quorum.
	partitionStart, partitionEnd = 900, 960
	overloadStart                = 600
)

type fixture struct{ Record }

func toMillis(seconds int) Millis { return Millis(1_000_000+seconds) * second }

func toSeconds(event *Event) int { return int(event.Start/second) - 1_000_000 }

// computeEpoch gives one epoch in 10 s, and none during the partition.
func computeEpoch(seconds int) uint64 {
	if seconds >= partitionStart && seconds < partitionEnd {
		seconds = partitionStart
	}
	return uint64(1 + seconds/10)
}

func formatRoot(epoch uint64) string { return fmt.Sprint("root", epoch) }

func computeVersionDigest(path string, version int) string {
	return ComputeDigest(GenerateContent(path, version, fixtureSize))
}

func (f *fixture) addEvent(seconds int, event Event) {
	event.Start, event.End = toMillis(seconds), toMillis(seconds)+10
	f.Events = append(f.Events, event)
}

func (f *fixture) addFault(kind, detail string, from, to int, servers ...int) {
	f.Events = append(f.Events, Event{Start: toMillis(from), End: toMillis(to), Fault: &Fault{Kind: kind, Detail: detail, Servers: servers}})
}

// addRead adds a whole read of a version from server 1, or by the library if client is set.
func (f *fixture) addRead(seconds int, client, path, outcome string, version int) {
	read := &Read{Client: client, Server: 1, Path: path, Outcome: outcome, EpochBefore: computeEpoch(seconds), EpochAfter: computeEpoch(seconds)}
	if outcome == OutcomeOK {
		read.ByteCount, read.Digest = fixtureSize, computeVersionDigest(path, version)
	}
	f.addEvent(seconds, Event{Read: read})
}

// editEvents calls edit on each event that starts from one time up to another, in seconds.
func (f *fixture) editEvents(from, to int, edit func(*Event)) {
	for index := range f.Events {
		if seconds := toSeconds(&f.Events[index]); seconds >= from && seconds < to {
			edit(&f.Events[index])
		}
	}
}

func (f *fixture) setState(from, to, server int, state byte) {
	f.editEvents(from, to, func(event *Event) {
		if event.View != nil {
			event.View.States = event.View.States[:server] + string(state) + event.View.States[server+1:]
		}
	})
}

// editStatus edits the answers of one server, or of all if server is -1.
func (f *fixture) editStatus(from, to, server int, edit func(*Status)) {
	f.editEvents(from, to, func(event *Event) {
		if event.Status != nil && (server == -1 || event.Status.Servers[0] == server) {
			edit(event.Status)
			event.Status.Root = formatRoot(event.Status.Epoch)
		}
	})
}

func (f *fixture) deleteEvents(isSelected func(Event) bool) {
	f.Events = slices.DeleteFunc(f.Events, isSelected)
}

func newFixture() *fixture {
	f := &fixture{Record{Header: Header{Format: Format, ArchiveID: "archive", Acceleration: 10, PollInterval: second}}}
	for index := range 9 {
		f.Header.Servers = append(f.Header.Servers, Server{Name: fmt.Sprint("s", index), Operator: fmt.Sprint("o", index%7), IsVoter: index < 7})
	}
	f.addFault(FaultCheat, "drop-files", 10, fixtureSeconds, cheatServer)
	f.addFault(FaultDown, "", 100, 300, offlineServer)
	f.addFault(FaultPartition, "1", partitionStart, partitionEnd, 0, 1, 2, cheatServer, offlineServer)
	for seconds := range fixtureSeconds {
		for server := range f.Header.Servers {
			if server != offlineServer || seconds < 100 || seconds > 300 {
				epoch := computeEpoch(seconds)
				f.addEvent(seconds, Event{Status: &Status{Servers: []int{server}, Epoch: epoch, Root: formatRoot(epoch), VoterCount: 7, ExcludedCount: min(1, seconds/20)}})
			}
		}
		f.addEvent(seconds, Event{View: &View{States: "vvvvvvvvv"}})
	}
	f.setState(20, fixtureSeconds, cheatServer, StateExcluded)
	f.setState(106, 305, offlineServer, StateUnverified)
	f.addEvent(20, Event{Evidence: &Evidence{Accused: cheatServer, Kind: "invalid proof"}})
	f.addEvent(30, Event{Epoch: &Epoch{Server: 1, Number: 2, Root: formatRoot(2), Header: "h2", Parent: "h1", SignerCount: 5, VoterCount: 7}})
	f.addEvent(31, Event{Epoch: &Epoch{Server: 2, Number: 3, Root: formatRoot(3), Header: "h3", Parent: "h2", SignerCount: 5, VoterCount: 7}})

	f.addEvent(30, Event{Write: &Write{Path: "d/a", Version: 1, Size: fixtureSize, Epoch: 4, CertifiedDigest: computeVersionDigest("d/a", 1)}})
	f.addEvent(30, Event{Write: &Write{Path: "d/b", Version: 1, Size: fixtureSize, Epoch: 4}})
	f.addEvent(50, Event{Write: &Write{Path: "d/b", Version: 2, Size: fixtureSize, Epoch: 6}})
	f.addEvent(70, Event{Write: &Write{Path: "d/b", Version: 3, IsRetirement: true, Epoch: 8}})
	f.addRead(40, "", "d/a", OutcomeOK, 1)
	f.addRead(60, "0", "d/b", OutcomeOK, 2)
	f.addRead(80, "", "d/b", OutcomeRetired, 0)
	f.addRead(fixtureSeconds-1, "0", "d/a", OutcomeOK, 1)
	f.Events[len(f.Events)-1].Read.IsFinal = true
	f.addEvent(90, Event{Listing: &Listing{Directory: "d", Epoch: 10, Digests: map[string]string{"a": computeVersionDigest("d/a", 1)}}})

	f.addEvent(30, Event{Write: &Write{Path: "e/deleted", Version: 1, Size: fixtureSize, Epoch: 4}})
	f.addEvent(41, Event{Write: &Write{Path: "e/deleted", Version: 2, IsDeletion: true, Supersedes: true, Epoch: 5}})
	f.addRead(43, "", "e/deleted", OutcomeNotFound, 0)
	f.addRead(44, "", "e/deleted", OutcomeOK, 1)
	editPayload(44, getRead, func(read *Read) { read.Epoch, read.Version = 4, 1 })(f)
	for seconds, byteCount := range map[int]int64{61: 0, 62: fixtureSize, 73: 0} {
		f.addEvent(seconds, Event{Piece: &Piece{Server: 5, Path: "d/b", ByteCount: byteCount}})
	}
	f.addEvent(400, Event{Shared: &SharedOperation{Path: "s/file", Kind: SharedPublish, Digest: "old", Epoch: 41}})
	f.addEvent(410, Event{Shared: &SharedOperation{Path: "s/file", Kind: SharedRetire, Epoch: 42}})
	f.addEvent(415, Event{Shared: &SharedOperation{Path: "s/file", Kind: SharedList}})
	f.addEvent(420, Event{Shared: &SharedOperation{Path: "s/file", Kind: SharedPublish, Digest: "new", Epoch: 43}})
	f.addEvent(430, Event{Shared: &SharedOperation{Path: "s/file", Kind: SharedRead, Digest: "new"}})
	f.addEvent(fixtureSeconds-1, Event{Versions: &SharedVersions{"s/file", []SharedVersion{{"old", 41, 42}, {"new", 43, 0}}}})
	f.addRead(partitionStart+20, "", "d/a", OutcomeOK, 1)
	f.addEvent(160, Event{Redirect: &Redirect{Server: offlineServer}})
	f.addFault(FaultOverload, "", overloadStart, overloadStart+50)
	f.addEvent(overloadStart-10, Event{Holders: &Holders{Subject: "e/full", Count: 7, ClaimedCount: 7, Servers: []int{0, 1, 2, 3, 4, 5, 6}}})

	f.addEvent(40, Event{Holders: &Holders{Subject: "d/a", Count: 4, ClaimedCount: 4, Servers: []int{2, 3, 4, offlineServer}}})
	f.addEvent(155, Event{Holders: &Holders{Subject: "d/a", Count: 3, ClaimedCount: 4, Servers: []int{2, 3, 4}}})
	f.addEvent(158, Event{Holders: &Holders{Subject: "d/a", Count: 3, ClaimedCount: 5, Servers: []int{2, 3, 4}}})
	f.addEvent(165, Event{Holders: &Holders{Subject: "d/a", Count: 4, ClaimedCount: 5, Servers: []int{2, 3, 4, 5}}})
	return f
}

func (f *fixture) setFailure(from, to, server int, cause string) {
	f.setState(from, to, server, StateFailedAudit)
	f.editEvents(from, to, func(event *Event) {
		if event.View != nil {
			event.View.Causes = map[int]string{server: cause}
		}
	})
}
