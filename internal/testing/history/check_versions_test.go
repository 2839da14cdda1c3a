package history

import (
	"slices"
	"testing"
)

func TestReplacedVersionIsReadableByHashExactlyIfItIsSuperseded(t *testing.T) {
	for name, test := range map[string]struct {
		supersedes       bool
		seconds, version int
		hash, outcome    string
		expected         []string
	}{
		"superseded bytes":         {true, 52, 1, "blake3", OutcomeOK, nil},
		"410 for superseded bytes": {true, 52, 1, "blake3", OutcomeRetired, []string{PromiseOldVersions}},
		"superseded bytes by path": {true, 52, 1, "", OutcomeOK, []string{PromiseRetirement}},
		"retired bytes":            {true, 72, 2, "blake3", OutcomeOK, []string{PromiseRetirement}},
		"410 in format 1":          {false, 52, 1, "blake3", OutcomeRetired, nil},
		"bytes in format 1":        {false, 52, 1, "blake3", OutcomeOK, []string{PromiseRetirement}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture()
			editPayload(50, getWrite, func(write *Write) { write.Supersedes = test.supersedes })(f)
			deliveredVersion := 0
			if test.outcome == OutcomeOK {
				deliveredVersion = test.version
			}
			f.addRead(test.seconds, "0", "d/b", test.outcome, deliveredVersion)
			if test.hash != "" {
				editPayload(test.seconds, getRead, func(read *Read) { read.Hash, read.Version = test.hash, test.version })(f)
			}
			if report := checkFixture(t, f); !slices.Equal(report.ListViolated(), test.expected) {
				t.Errorf("expected the violations %q:\n%s", test.expected, report)
			}
		})
	}
}
