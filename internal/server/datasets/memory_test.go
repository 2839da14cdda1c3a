package datasets

import (
	"fmt"
	"net/http"
	"net/http/httptest"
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
	request := func(target string) { // On a loaded machine, a page may time out.
		f.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, publicURL+target, nil))
	}
	for name, run := range map[string]func(){
		"search": func() { request("/search?q=altimetry") },
		"pages": func() {
			var views sync.WaitGroup
			defer views.Wait()
			for index := range dataSetCount {
				views.Go(func() { request(fmt.Sprint("/datasets/large/", index)) })
			}
		},
	} {
		// A page, the index and the fixture's small description may each have one.
		if actual := countConcurrentCalls("description.Parse", run); actual < 1 || actual > 3 {
			t.Errorf("%s: %d descriptions were parsed at once, expected 1 to 3", name, actual)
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
