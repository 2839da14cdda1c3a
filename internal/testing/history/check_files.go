package history

import (
	"cmp"
	"io"
	"slices"
	"strings"
)

const (
	// reconnectTime is how long after a partition a server or client may still be behind.
	reconnectTime = 30 * second
	// maxStaleTime is the documented three epoch intervals for which a connected source may serve old bytes.
	maxStaleTime = 3 * minute
	// certificateDelay is how long after a write its signers may lack the certificate, plus the error of a declared time.
	certificateDelay = 5 * second
)

// file holds the writes and reads of one path. Its state n is the result of its first n writes.
type file struct {
	writes, reads []*Event
	contents      map[int][]byte
}

func (f *file) getContent(state int) []byte {
	if f.contents[state] == nil {
		write := f.writes[state-1].Write
		f.contents[state] = GenerateContent(write.Path, write.Version, write.Size)
	}
	return f.contents[state]
}

func (f *file) isLive(state int) bool {
	return state > 0 && !f.writes[state-1].Write.IsRetirement && !f.isDeleted(state)
}

func (f *file) isDeleted(state int) bool { return state > 0 && f.writes[state-1].Write.IsDeletion }

// isRetired reports whether an explicit retirement has ended version, which is below state.
func (f *file) isRetired(state, version int) bool {
	return f.writes[version].Write.IsRetirement ||
		slices.ContainsFunc(f.writes[version:state], func(event *Event) bool { return event.Write.RetiresAll })
}

// isSuperseded reports whether version is an old version in state that must stay readable.
func (f *file) isSuperseded(state, version int) bool {
	return version > 0 && version < state && f.writes[version].Write.Supersedes && !f.isRetired(state, version)
}

// countWrites returns the state after the last write that satisfies isSelected.
func (f *file) countWrites(isSelected func(*Event) bool) int {
	for state := len(f.writes); state > 0; state-- {
		if isSelected(f.writes[state-1]) {
			return state
		}
	}
	return 0
}

// checkFiles checks each read and listing against the writes of its path.
func (c *checker) checkFiles() {
	files, reads, pieces := map[string]*file{}, map[string][]*Event{}, map[string][]*Event{}
	var listings []*Event
	for _, event := range c.events {
		switch {
		case event.Write != nil:
			if files[event.Write.Path] == nil {
				files[event.Write.Path] = &file{contents: map[int][]byte{}}
			}
			files[event.Write.Path].writes = append(files[event.Write.Path].writes, event)
		case event.Read != nil && (event.Read.Client != "" || c.isHonest(event.Read.Server, event.End)):
			reads[event.Read.Path] = append(reads[event.Read.Path], event)
		case event.Piece != nil && c.isHonest(event.Piece.Server, event.End):
			pieces[event.Piece.Path] = append(pieces[event.Piece.Path], event)
		case event.Listing != nil:
			listings = append(listings, event)
		}
	}
	for path, events := range reads {
		if files[path] == nil {
			c.reportViolation(PromiseRightBytes, events[0], "the record has a read of %s and no write", path)
		}
	}
	for _, event := range listings {
		for name := range event.Listing.Digests {
			if files[event.Listing.Directory+"/"+name] == nil {
				c.reportViolation(PromiseSaved, event, "epoch %d lists %s, which nobody published", event.Listing.Epoch, name)
			}
		}
	}
	for path, f := range files {
		slices.SortFunc(f.writes, func(a, b *Event) int { return a.Write.Version - b.Write.Version })
		digests := make([]string, len(f.writes)+1)
		for index, event := range f.writes {
			if f.isLive(index + 1) {
				digests[index+1] = ComputeDigest(f.getContent(index + 1))
			}
			if certified := event.Write.CertifiedDigest; certified != "" && certified != digests[index+1] {
				c.reportViolation(PromiseSaved, event, "the save certificate of %s proves %q, expected %s", path, certified, digests[index+1])
			}
		}
		for _, event := range listings {
			c.checkListing(event, path, f, digests)
		}
		f.reads = reads[path]
		for _, event := range f.reads {
			c.checkRead(event, f)
		}
		c.checkPieces(pieces[path], f)
		f.contents = nil
	}
}

// checkListing checks P3: an epoch shows each write that it or an earlier epoch acknowledged.
func (c *checker) checkListing(event *Event, path string, f *file, digests []string) {
	name, ok := strings.CutPrefix(path, event.Listing.Directory+"/")
	if !ok {
		return
	}
	oldest := f.countWrites(func(write *Event) bool { return write.Write.Epoch != 0 && write.Write.Epoch <= event.Listing.Epoch })
	newest := max(oldest, f.countWrites(func(write *Event) bool { return write.Start <= event.End }))
	if actual := event.Listing.Digests[name]; !slices.Contains(digests[oldest:newest+1], actual) {
		c.reportViolation(PromiseSaved, event, "epoch %d lists %s with digest %q, expected one of %q", event.Listing.Epoch, path, actual, digests[oldest:newest+1])
	} else if oldest > 0 {
		c.report.addCase(PromiseSaved)
	}
}

// explainsRead reports whether a file in state gives the outcome and the bytes of read.
func (f *file) explainsRead(state int, read *Read) bool {
	mayBeReadable, mayBeRetired, version := f.isLive(state), !f.isLive(state), state
	if read.Version != 0 && state > read.Version {
		ending, isRetired := f.writes[read.Version].Write, f.isRetired(state, read.Version)
		mayBeReadable = f.isLive(read.Version) && !isRetired && (ending.Supersedes || ending.MaySupersede)
		mayBeRetired = isRetired || !ending.Supersedes
		version = read.Version
	}
	isUnknown := state == 0 || state < read.Version || (read.Version == 0 && f.isDeleted(state))
	switch {
	case read.Outcome == OutcomeNotFound:
		return isUnknown && read.ByteCount == 0
	case read.Outcome == OutcomeRetired && read.ByteCount == 0:
		return mayBeRetired && !isUnknown
	case isUnknown || !mayBeReadable:
		return false
	}
	content := f.getContent(version)
	expected := content[min(read.Offset, int64(len(content))):]
	if read.Length > 0 {
		expected = expected[:min(read.Length, int64(len(expected)))]
	}
	if read.Outcome != OutcomeOK {
		expected = expected[:min(read.ByteCount, int64(len(expected)))]
	}
	return read.ByteCount == int64(len(expected)) && read.Digest == ComputeDigest(expected)
}

// isCutByRetirement reports whether read is a plain one whose body of version ended early, while one of the
// started writes, which ended no earlier than since, retired that version. A server must end such a download, and can no longer send a status.
func (f *file) isCutByRetirement(read *Read, version, started int, since Millis) bool {
	isShortBody := read.Client == "" && read.ByteCount > 0 && read.Error == io.ErrUnexpectedEOF.Error()
	return isShortBody && version > 0 && version < started && slices.ContainsFunc(f.writes[version:started], func(event *Event) bool {
		write := event.Write
		return event.End >= since && (write.RetiresAll || event == f.writes[version] && (write.IsRetirement || !write.Supersedes))
	})
}

func (c *checker) checkRead(event *Event, f *file) {
	read, route, source := event.Read, "library", "library client "+event.Read.Client
	if read.Client == "" {
		route, source = "http", c.getName(read.Server)
	}
	c.report.ReadCounts[route+"_"+read.Outcome]++
	if read.EpochAfter < read.EpochBefore {
		c.reportViolation(PromiseNoOlderEpoch, event, "%s went from epoch %d to %d", source, read.EpochBefore, read.EpochAfter)
	}
	if read.IsFinal {
		c.checkFinalRead(event, f)
	}
	acknowledged := f.countWrites(func(write *Event) bool { return write.Write.Epoch != 0 && write.End < event.Start })
	if read.Outcome != OutcomeNotFound && f.isLive(acknowledged) && c.mustConfirmMiss(event, f.writes[acknowledged-1]) {
		c.report.addCase(PromiseNoFalseMiss)
	}
	started := f.countWrites(func(write *Event) bool { return write.Start <= event.End })
	state := started
	for state >= 0 && !f.explainsRead(state, read) {
		state--
	}
	if read.Outcome == OutcomeError {
		if c.isPermittedRefusal(event) {
			c.report.addSample(FigureRefusal, event.End-event.Start)
		} else if c.mustSucceed(event) && !f.isCutByRetirement(read, cmp.Or(read.Version, state), started, event.Start-c.scaleInterval(maxStaleTime)) {
			c.reportViolation(ProgressReads, event, "%s failed to read %s after %d ms: %s", source, read.Path, event.End-event.Start, read.Error)
		}
		if read.ByteCount == 0 {
			return
		}
	} else {
		c.report.addCase(ProgressReads)
		if read.Outcome == OutcomeOK {
			c.report.addSample(FigureRead, event.End-event.Start)
		}
	}
	switch {
	case state < 0 && read.ByteCount == 0 && read.Outcome != OutcomeOK:
		c.reportViolation(f.selectPromise(started, read), event, "%s reports %s as %s, which no write explains", source, read.Path, read.Outcome)
		return
	case state < 0:
		c.reportViolation(PromiseRightBytes, event, "%s delivered bytes that match no version: %+v", source, *read)
		return
	case read.ByteCount > 0:
		c.report.addCase(PromiseRightBytes)
	}
	if promise := f.selectPromise(state, read); promise != PromiseSaved && read.Outcome != OutcomeError {
		c.report.addCase(promise)
	}
	if state < acknowledged {
		c.checkStaleRead(event, source, f.writes[state])
	} else if acknowledged > 1 {
		c.report.addCase(PromiseRetirement)
	} else {
		c.report.addCase(PromiseReadAfterSave)
	}
}

// selectPromise returns the promise that decides whether read finds its file in state.
func (f *file) selectPromise(state int, read *Read) string {
	switch {
	case f.isSuperseded(state, read.Version):
		return PromiseOldVersions
	case read.Version == 0 && f.isDeleted(state):
		return PromiseDeletion
	default:
		return PromiseSaved
	}
}

// mustConfirmMiss reports whether event is a plain read during or just after a declared partition that
// cannot have kept the certificate of write from its signers. A server that lacks write must answer 503.
func (c *checker) mustConfirmMiss(event, write *Event) bool {
	return event.Read.Client == "" &&
		slices.ContainsFunc(c.partitions, func(partition *Event) bool { return overlapsInterval(partition, event.Start-reconnectTime, event.End) }) &&
		!slices.ContainsFunc(c.partitions, func(partition *Event) bool {
			return max(partition.Start-write.End, write.End-partition.Start) < certificateDelay
		})
}

// findShownEpoch returns the epoch that server showed last before event, or 0 if it may have restarted since.
func (c *checker) findShownEpoch(server int, event *Event) uint64 {
	if previous := c.findAnswer(server, event.Start-c.clockSkew-1); previous != nil && c.isUp(server, previous.End, event.End) {
		return previous.Status.Epoch
	}
	return 0
}

// checkFinalRead checks that a saved file survived. An error is undecided while an honest server,
// which may hold the only copy, is absent from the last polls.
func (c *checker) checkFinalRead(event *Event, f *file) {
	if event.Read.Outcome == OutcomeNotFound && event.Read.Version == 0 && f.isDeleted(len(f.writes)) {
		// An unacknowledged deletion has taken effect, so only a read of the deleted version shows that it survived.
		if version := len(f.writes) - 1; !slices.ContainsFunc(f.reads, func(other *Event) bool { return other.Read.IsFinal && other.Read.Version == version }) {
			c.reportViolation(PromiseDurable, event, "%s is unreadable after a deletion, and no final read names version %d", event.Read.Path, version)
		}
		return
	}
	if event.Read.Outcome == OutcomeOK || event.Read.Outcome == OutcomeRetired { // checkRead matches both with the writes.
		c.report.addCase(PromiseDurable)
		return
	}
	lastPollTime := c.statuses[len(c.statuses)-1].End
	for server := range c.answers {
		if last := c.findAnswer(server, lastPollTime); c.isHonest(server, c.end) && (last == nil || lastPollTime-last.End > c.getMaxGap()) {
			c.report.Verdicts[PromiseDurable].UndecidedCount++
			return
		}
	}
	c.reportViolation(PromiseDurable, event, "%s is unreadable while every honest server answers: %s %s", event.Read.Path, event.Read.Outcome, event.Read.Error)
}

// checkStaleRead judges a read that does not show missed, a write acknowledged before it started.
// A source that has shown the write's epoch has no excuse. Otherwise "not found" needs a partition,
// and old bytes need a partition or an age below the documented three epoch intervals.
func (c *checker) checkStaleRead(event *Event, source string, missed *Event) {
	read, age := event.Read, event.Start-missed.End
	server, knownEpoch := -1, read.EpochBefore
	if read.Client == "" {
		server, knownEpoch = read.Server, c.findShownEpoch(read.Server, event)
	}
	if read.Outcome == OutcomeNotFound && c.mustConfirmMiss(event, missed) {
		c.reportViolation(PromiseNoFalseMiss, event, "%s answered 404 for %s %d ms after epoch %d saved it", source, read.Path, age, missed.Write.Epoch)
	}
	promise, maxAge := PromiseRetirement, c.scaleInterval(maxStaleTime)
	if read.ByteCount == 0 {
		promise, maxAge = PromiseReadAfterSave, 0
	}
	isPartitioned := c.mayBePartitioned(server, event.Start-reconnectTime, event.End)
	if !isPartitioned {
		c.report.addSample(FigureStaleness, age)
	}
	if knownEpoch >= missed.Write.Epoch || (!isPartitioned && age > maxAge) {
		c.reportViolation(promise, event, "%s, known to hold epoch %d, answered %s for %s %d ms after epoch %d acknowledged version %d",
			source, knownEpoch, read.Outcome, read.Path, age, missed.Write.Epoch, missed.Write.Version)
	}
}

// mustSucceed reports whether the record proves that a source of the file was reachable: a known
// holder was up, or fewer operators were failing than a save needs.
func (c *checker) mustSucceed(event *Event) bool {
	read, from := event.Read, event.Start-c.scaleInterval(90*second)
	to := c.addDetectionDelay(event.End)
	restarted := c.findRestartedServers(from, to)
	// Restarts of several servers can have a common cause, which may have affected any holder.
	if len(restarted) > 1 || c.isRefusedByStoppingServer(event) {
		return false
	}
	isSource := func(server int) bool {
		return !slices.Contains(restarted, server) && c.isUp(server, max(from, c.advances[0].End+c.getMaxGap()), event.End)
	}
	if read.Client == "" {
		if _, isConnected := c.findConnection(read.Server, event.Start-reconnectTime, to); !isConnected || slices.Contains(restarted, read.Server) {
			return false
		}
	}
	for observer := range c.answers {
		changes := c.holders[holdersKey{read.Path, observer}]
		count := len(changes)
		for count > 0 && changes[count-1].End > event.Start {
			count--
		}
		if count > 0 && slices.ContainsFunc(changes[count-1].Holders.Servers, func(holder int) bool {
			return isSource(holder) && (read.Client != "" || c.areConnected(holder, read.Server, event.Start-reconnectTime, to))
		}) {
			return true
		}
	}
	return c.countOperators(func(server int) bool { return !isSource(server) }) < minHolderCount && !c.mayBePartitioned(-1, from, event.End)
}
