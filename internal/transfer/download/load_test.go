package download

import (
	"testing"
	"time"
)

func FuzzLoadIsNeverNegativeAndSurvivesFormatting(f *testing.F) {
	for _, text := range []string{"", "1500,62500000", "-1,5", "9007199254740991,9223372036854775807", "99999999999999999999,1", "1,2,3"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		load := ParseLoad(text)
		if load.Wait < 0 || load.FreeBytesPerSecond < 0 || ParseLoad(load.String()) != load {
			t.Errorf("ParseLoad(%q) = %+v", text, load)
		}
	})
}

func TestMaxWaitIsZeroOnlyWhenAbsentOrInvalid(t *testing.T) {
	for rawQuery, expected := range map[string]time.Duration{
		"": 0, "wait=-1": 0, "await=5": 0, "wait=0": time.Millisecond,
		string(AppendMaxWait([]byte("size=1&"), 250*time.Millisecond)): 250 * time.Millisecond,
	} {
		if actual := ParseMaxWait(rawQuery); actual != expected {
			t.Errorf("ParseMaxWait(%q) = %v, expected %v", rawQuery, actual, expected)
		}
	}
}

func TestReportedWaitIsBounded(t *testing.T) {
	var header responseHeader
	header.parseFields(func(name string) string { return map[string]string{LoadHeader: "9007199254740991,1"}[name] })
	if header.Load.Wait != time.Hour {
		t.Errorf("wait=%v, expected 1h", header.Load.Wait)
	}
}
