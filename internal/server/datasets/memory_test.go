package datasets

import (
	"fmt"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"
)

// countConcurrentCalls returns the largest number of goroutines that were seen inside function while run ran.
func countConcurrentCalls(function string, run func()) (peakCount int) {
	done := make(chan struct{})
	go func() { defer close(done); run() }()
	for stacks := make([]byte, 4<<20); ; {
		peakCount = max(peakCount, strings.Count(string(stacks[:runtime.Stack(stacks, true)]), function+"("))
		select {
		case <-done:
			return peakCount
		case <-time.After(time.Millisecond):
		}
	}
}

func TestLargeDescriptionsAreParsedOneAtATime(t *testing.T) {
	const dataSetCount = 6
	f, files := newFixture(t), map[string]string{}
	for index := range dataSetCount {
		files[fmt.Sprintf("large/%d/CITATION.cff", index)] = citation + "references: [" + strings.Repeat("0000000000000000,", 32_000) + fmt.Sprint(index) + "]\n"
	}
	f.publish(files)
	for name, run := range map[string]func(){
		"search": func() { f.checkPage(t, "/search?q=altimetry", http.StatusOK) },
		"pages": func() {
			var views sync.WaitGroup
			defer views.Wait()
			for index := range dataSetCount {
				views.Go(func() { f.checkPage(t, fmt.Sprint("/datasets/large/", index), http.StatusOK) })
			}
		},
	} {
		// The fixture's own description is small, and may be parsed beside a large one.
		if actual := countConcurrentCalls("description.Parse", run); actual > 2 {
			t.Errorf("%s: %d descriptions were parsed at once, expected at most 2", name, actual)
		}
	}
}

func TestDeeplyNestedListOnOneLineIsShownAsText(t *testing.T) {
	for _, marker := range []string{"- ", "1. ", "> ", ">"} {
		if isCheapToParse(strings.Repeat(marker, 20_000) + "x") {
			t.Errorf("a line of 20,000 markers %q counts as cheap to parse", marker)
		}
	}
	if content := strings.Repeat("> - 1. "+strings.Repeat("word ", 100)+"\n"+strings.Repeat("-", 80)+"\n", 100); !isCheapToParse(content) {
		t.Error("ordinary lists and rules are not parsed")
	}
}
