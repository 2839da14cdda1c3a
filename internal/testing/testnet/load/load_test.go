package load

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

const cleanTrace = "offset_us\tpath\tbyte_range\n0\ta b/\"é\"#.txt\t\n1500\t trailing \t-4\n"

func TestParseTraceAcceptsSavedVariants(t *testing.T) {
	expected := []Request{{0, `a b/"é"#.txt`, ""}, {1500 * time.Microsecond, " trailing ", "-4"}}
	for name, text := range map[string]string{
		"clean":            cleanTrace,
		"BOM and CRLF":     "\ufeff" + strings.ReplaceAll(cleanTrace, "\n", "\r\n"),
		"blank lines":      "\n" + strings.ReplaceAll(cleanTrace, "\n", "\n\t\t\n\n"),
		"no final newline": strings.TrimSuffix(cleanTrace, "\n"),
		"other columns":    "size\t Path\tOFFSET_US\tbyte_range\n1\ta b/\"é\"#.txt\t0\n2\t trailing \t 1500\t-4\n",
	} {
		if actual, err := ParseTrace(strings.NewReader(text)); err != nil || !slices.Equal(actual, expected) {
			t.Errorf("ParseTrace(%s) = %v, %v, expected %v", name, actual, err, expected)
		}
	}
}

func TestParseTraceNamesTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"":                           "no header",
		"offset_us\tpath\tx\r0\ta\r": "CR alone",
		"offset_us,path\n0,a\n":      "line 1: the header",
		"offset_us\tpath\tpath\n":    "column path twice",
		cleanTrace + "\n1.5\ta\n":    `line 5: offset_us="1.5"`,
		cleanTrace + "-1\ta\n":       `offset_us="-1"`,
		cleanTrace + "7\n":           "line 4: 1 tab-separated fields",
		cleanTrace + "7\t\t0-1\n":    "path is empty",
		cleanTrace + "7\ta\t9-2\n":   "line 4: byte_range",
		strings.Repeat("x", 2<<20):   "at most 1048576 bytes",
	} {
		if _, err := ParseTrace(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("ParseTrace(%.80q) = %v, expected an error with %q", text, err, expected)
		}
	}
}

func FuzzParseTrace(f *testing.F) {
	f.Add(cleanTrace)
	f.Fuzz(func(t *testing.T, text string) {
		expected, err := ParseTrace(strings.NewReader(text))
		if err != nil {
			return
		}
		var encoded bytes.Buffer
		require.NoError(t, WriteTrace(&encoded, expected))
		if actual, err := ParseTrace(&encoded); err != nil || !slices.Equal(actual, expected) {
			t.Errorf("ParseTrace(WriteTrace) = %v, %v, expected %v", actual, err, expected)
		}
	})
}

// The first scheduled request ends only when the last has started, which a closed loop never reaches.
func TestReplayStartsRequestsWhileEarlierOnesBlock(t *testing.T) {
	const lastOffset = 50 * time.Millisecond
	lastStarted := make(chan struct{})
	reader := func(ctx context.Context, request Request, output io.Writer) (string, error) {
		if request.Reference == "last" {
			close(lastStarted)
			return "", errors.New("refused")
		}
		select {
		case <-lastStarted:
			_, err := io.WriteString(output, "abc")
			return "http://mirror", err
		case <-ctx.Done():
			return "", ctx.Err()
		}
	}
	requests := []Request{{Offset: lastOffset, Reference: "last"}, {Reference: "first"}}
	records := Replay(t.Context(), requests, Options{Readers: []Reader{reader}, Timeout: time.Minute, DigestInterval: 1})
	if records[0].Error != "refused" || records[0].Index != 0 {
		t.Errorf("records[0] = %+v, expected the error of the last request", records[0])
	}
	expectedDigest := fmt.Sprintf("%x", sha256.Sum256([]byte("abc")))
	if actual := records[1]; actual.Error != "" || actual.ByteCount != 3 || actual.SHA256 != expectedDigest || actual.LatencyMicroseconds < lastOffset.Microseconds() {
		t.Errorf("records[1] = %+v, expected 3 bytes after at least %v", actual, lastOffset)
	}
	var history bytes.Buffer
	require.NoError(t, WriteHistory(&history, records))
	if actual, err := ReadHistory(&history); err != nil || !slices.Equal(actual, records) {
		t.Errorf("ReadHistory(WriteHistory) = %+v, %v, expected %+v", actual, err, records)
	}
}

func TestLatencyCountsFromTheScheduledTime(t *testing.T) {
	reader := func(context.Context, Request, io.Writer) (string, error) { return "", nil }
	options := Options{Readers: []Reader{reader}, StartTime: time.Now().Add(-time.Second), Timeout: time.Minute}
	if actual := Replay(t.Context(), []Request{{Reference: "a"}}, options)[0]; actual.LatencyMicroseconds < 1e6 {
		t.Errorf("record = %+v, expected a latency of at least 1 s", actual)
	}
}

func TestSummarizeCountsAFailureAsAMissedDeadline(t *testing.T) {
	records := make([]Record, 1000)
	for index := range records {
		records[index] = Record{LatencyMicroseconds: int64(index+1) * 1000, ByteCount: 2}
	}
	records[0].Error = "refused"
	expected := Summary{Count: 1000, FailureCount: 1, FirstError: "refused", ByteCount: 2000, P50: 501, P99: 991, P999: 1000, Max: 5000}
	if actual := Summarize(records, 5e6); actual != expected {
		t.Errorf("Summarize = %#v, expected %#v", actual, expected)
	}
}
