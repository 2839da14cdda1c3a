package history

import "testing"

// The fixture replaces version 1 of d/b at second 50, and retires version 2 at second 70.
func TestOnlyARetirementPermitsAShortPlainBody(t *testing.T) {
	for name, test := range map[string]struct {
		seconds, version int
		edit             func(*Read)
		isViolated       bool
	}{
		"during the retirement": {70, 2, func(*Read) {}, false},
		"before the retirement": {69, 2, func(*Read) {}, true},
		"another error":         {70, 2, func(read *Read) { read.Error = "timeout" }, true},
		"no bytes":              {70, 2, func(read *Read) { read.ByteCount = 0 }, true},
		"library":               {70, 2, func(read *Read) { read.Client = "0" }, true},
		"superseded version":    {50, 1, func(*Read) {}, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			editPayload(50, getWrite, func(write *Write) { write.Supersedes = true })(f)
			read := &Read{Server: 1, Path: "d/b", Outcome: OutcomeError, Error: "unexpected EOF", ByteCount: 10, Digest: ComputeDigest(GenerateContent("d/b", test.version, 10))}
			test.edit(read)
			f.addEvent(test.seconds, Event{Read: read})
			checkReadProgress(t, f, test.isViolated)
		})
	}
}

func TestRetirementLongAgoPermitsNoShortBody(t *testing.T) {
	for name, write := range map[string]Write{
		"unacknowledged retirement":     {IsRetirement: true},
		"replacement during an upgrade": {MaySupersede: true, Epoch: 6},
	} {
		f := &file{writes: []*Event{{Write: &Write{Epoch: 4}}, {End: toMillis(50), Write: &write}}}
		read := &Read{Error: "unexpected EOF", ByteCount: 10}
		if isRecent, isOld := f.isCutByRetirement(read, 1, 2, toMillis(49)), f.isCutByRetirement(read, 1, 2, toMillis(51)); !isRecent || isOld {
			t.Errorf("%s: permitted within the bound: %v, after it: %v; expected only the first", name, isRecent, isOld)
		}
	}
}
