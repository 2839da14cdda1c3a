package history

import "testing"

const refusedConnectionError = "dial tcp 127.0.0.1:80: connect: connection refused"

// Server 1 is stopping from 500 s to 502 s, and its answers to the polls have times up to the end of that.
func TestOnlyARefusalIsPermittedDuringAStop(t *testing.T) {
	prefixDigest := ComputeDigest(GenerateContent("d/a", 1, 1))
	for _, test := range []struct {
		name       string
		seconds    int
		read       Read
		isViolated bool
	}{
		{"refused connection", 501, Read{Server: 1, Error: refusedConnectionError}, false},
		{"refusal with its request", 501, Read{Server: 1, Error: `Get "http://a/files/d/a": ` + refusedConnectionError}, false},
		{"timeout with its request", 501, Read{Server: 1, Error: `Get "http://a/files/d/a": context deadline exceeded`}, true},
		{"closed connection", 501, Read{Server: 1, Error: "EOF"}, false},
		{"stopped service", 501, Read{Server: 1, Error: stoppedServiceError}, false},
		{"stopped service before the signal", 499, Read{Server: 1, Error: stoppedServiceError}, true},
		{"before the signal", 499, Read{Server: 1, Error: refusedConnectionError}, true},
		{"after the stop", 503, Read{Server: 1, Error: refusedConnectionError}, true},
		{"another server", 501, Read{Server: 2, Error: refusedConnectionError}, true},
		{"library read", 501, Read{Client: "0", Server: 1, Error: refusedConnectionError}, true},
		{"error status", 501, Read{Server: 1, Error: "status 503: " + refusedConnectionError}, true},
		{"truncated body", 501, Read{Server: 1, Error: "read tcp a->b: read: connection reset by peer", ByteCount: 1, Digest: prefixDigest}, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture()
			f.addFault(FaultStopping, "", 500, 502, 1)
			test.read.Path, test.read.Outcome = "d/a", OutcomeError
			f.addEvent(test.seconds, Event{Read: &test.read})
			checkReadProgress(t, f, test.isViolated)
		})
	}
}

func TestOneUndeclaredRestartExcusesOnlyItsOwnServer(t *testing.T) {
	for _, test := range []struct {
		name       string
		restarted  []int
		read       Read
		isViolated bool
	}{
		{"same server", []int{1}, Read{Server: 1}, false},
		{"another server", []int{1}, Read{Server: 5}, true},
		{"library read", []int{1, 1}, Read{Client: "0"}, true},
		{"two restarted servers", []int{1, 2}, Read{Client: "0"}, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture()
			f.Header.HasExternalFaults = true
			for _, server := range test.restarted {
				f.addEvent(500, Event{Read: &Read{Server: server, Path: "d/a", Outcome: OutcomeError, Error: refusedConnectionError}})
			}
			test.read.Path, test.read.Outcome, test.read.Error = "d/a", OutcomeError, "context deadline exceeded"
			f.addEvent(502, Event{Read: &test.read})
			checkReadProgress(t, f, test.isViolated)
		})
	}
}
