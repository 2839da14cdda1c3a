package doctor

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/node"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/holdings"
)

func TestAdoptionErrorIsThatOfANewWalk(t *testing.T) {
	for name, test := range map[string]struct {
		earlierError, newError string
		isRunning, isSlow      bool
		expectedText           string
		expectedWalkCount      int
	}{
		"passed":    {expectedText: "found 0 files"},
		"corrected": {earlierError: "missing", expectedText: "found 0 files", expectedWalkCount: 1},
		"failing":   {earlierError: "missing", newError: "denied", expectedText: "denied", expectedWalkCount: 1},
		"slow":      {earlierError: "missing", isSlow: true, expectedText: "previous one failed: missing", expectedWalkCount: 1},
		"running":   {earlierError: "missing", isRunning: true, expectedText: "previous one failed: missing"},
	} {
		synctest.Test(t, func(t *testing.T) {
			lastError, walkCount := test.earlierError, 0
			status, err := FetchStatus(t.Context(), func(ctx context.Context, method, route string, result any) error {
				switch {
				case route == node.ControlStatusRoute:
					result.(*node.ControlStatus).LastAdoption.Error = lastError
				case method == http.MethodGet:
					result.(*holdings.AdoptStatus).IsRunning = test.isRunning
				case test.isSlow:
					walkCount++
					<-ctx.Done()
				default:
					lastError, walkCount = test.newError, walkCount+1
				}
				return ctx.Err()
			})
			if actual := checkAdoption(status); err != nil || walkCount != test.expectedWalkCount || !strings.Contains(actual.Detail, test.expectedText) {
				t.Errorf("%s: result=%+v error=%v walkCount=%d, expected %q and %d", name, actual, err, walkCount, test.expectedText, test.expectedWalkCount)
			}
		})
	}
}
