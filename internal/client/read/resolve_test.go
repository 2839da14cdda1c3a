package read

import (
	"encoding/json"
	"math"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/listing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

func TestEveryModifiedTimeHasAJSONForm(t *testing.T) {
	for unixSeconds, expected := range map[int64]string{math.MinInt64: "0000-01-01T00:00:00Z", -1: "1969-12-31T23:59:59Z", math.MaxInt64: "9999-12-31T23:59:59Z"} {
		if actual, err := json.Marshal(listing.NewFile(manifest.Entry{ModifiedUnix: unixSeconds})); err != nil || !strings.Contains(string(actual), expected) {
			t.Errorf("unixSeconds=%d: JSON is %s, err=%v; expected %s", unixSeconds, actual, err, expected)
		}
	}
}

func TestRetiredErrorIsOneLine(t *testing.T) {
	err := &model.RetiredError{File: model.File{Path: "file", RetiredEpoch: 2, Reason: "a\nb"}}
	if actual, expected := err.Error(), `"file" was retired in epoch 2: a\nb`; actual != expected {
		t.Errorf("Error() = %q, expected %q", actual, expected)
	}
}
