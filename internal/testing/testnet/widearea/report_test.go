package widearea

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

func TestEveryWrongAnswerIsDetected(t *testing.T) {
	read := request{file: dataset.File{Path: "a", Size: 1 << 20}, firstByte: 1001, length: 200_000}
	whole, err := io.ReadAll(read.file.NewReader(0, read.file.Size))
	require.NoError(t, err)
	right := whole[1001:201_001]
	flipped := slices.Clone(right)
	flipped[len(flipped)-1] ^= 1
	for _, test := range []struct {
		name              string
		read              request
		data              []byte
		readErr, expected error
	}{
		{"right", read, right, nil, nil},
		{"last bit", read, flipped, nil, errWrongAnswer},
		{"short", read, right[:1000], nil, errWrongAnswer},
		{"long", read, whole[1001:], nil, errWrongAnswer},
		{"failure", read, right[:1000], client.ErrUnavailable, client.ErrUnavailable},
		{"wrong bytes before a failure", read, flipped, client.ErrUnavailable, errWrongAnswer},
		{"existing file not found", read, nil, client.ErrNotFound, errWrongAnswer},
		{"miss", request{isMiss: true}, nil, client.ErrNotFound, nil},
		{"absent file found", request{isMiss: true}, nil, nil, errWrongAnswer},
	} {
		checker := answerChecker{keystream: test.read.file.NewKeystream(test.read.firstByte)}
		_, _ = checker.Write(test.data)
		if actual := checker.checkOutcome(test.read, test.readErr); !errors.Is(actual, test.expected) {
			t.Errorf("%s: err=%v, expected %v", test.name, actual, test.expected)
		}
	}
}

func TestReportCountsAFastFailureAsInfiniteAndNoticesAMissingMachine(t *testing.T) {
	coordinator := Result{
		Scenario: Scenario{Duration: window}, Machine: Machine{Host: "a", Role: roleCoordinator}, MachineCount: 2,
		Members: []testnet.Server{{LinkMbit: 160}},
		Samples: slices.Repeat([]sample{{Latency: 700 * time.Millisecond, ByteCount: 1e6}}, 97),
	}
	failure := sample{Latency: time.Millisecond, ByteCount: 1e6, Error: "refused"}
	late := sample{Latency: 701 * time.Millisecond, ByteCount: 1e6}
	reader := Result{Machine: Machine{Host: "b", Role: roleReader}, Samples: []sample{failure, failure, late}}
	wrong := Result{Machine: reader.Machine, Samples: []sample{{Error: errWrongAnswer.Error()}}}
	for _, test := range []struct {
		results  []Result
		expected []string
	}{
		{[]Result{coordinator, reader}, []string{"warm 100 700 failed 28; 28 97.00% 2", "50.0% of the live links", "2 failures like", "No answer was wrong."}},
		{[]Result{coordinator}, []string{"INVALID: only 1 of 2 machines"}},
		{[]Result{coordinator, wrong}, []string{"INVALID: 1 answers were wrong"}},
	} {
		report, err := NewReport(test.results)
		require.NoError(t, err)
		for _, expected := range test.expected {
			if !strings.Contains(strings.Join(strings.Fields(report.String()), " "), expected) {
				t.Errorf("the report lacks %q:\n%s", expected, report)
			}
		}
	}
}
