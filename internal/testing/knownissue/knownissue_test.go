package knownissue

import "testing"

type failureRecorder struct {
	testing.TB
	name      string
	hasFailed bool
}

func (r *failureRecorder) Name() string          { return r.name }
func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestExpectFailurePassesOnlyWhileTheBugIsReproduced(t *testing.T) {
	for _, test := range []struct {
		name                  string
		isCorrect, shouldFail bool
	}{{TestPrefix + "Open", false, false}, {TestPrefix + "Fixed", true, true}, {"TestWithoutPrefix", false, true}} {
		recorder := &failureRecorder{TB: t, name: test.name}
		if ExpectFailure(recorder, test.isCorrect, "value=%d", 1); recorder.hasFailed != test.shouldFail {
			t.Errorf("%+v: hasFailed=%t", test, recorder.hasFailed)
		}
	}
}
