package cachedread

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"unsafe"
	"weak"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
)

func TestRepeatedListingsKeepABoundedNumberOfFiles(t *testing.T) {
	order, reason := newFileOrder(nil), []byte(strings.Repeat("x", 1000))
	order.RecordListed(model.File{Path: "listed once"})
	order.RecordListed(model.File{Path: "0", Reason: unsafe.String(&reason[0], len(reason))})
	firstListing := weak.Make(&reason[0])
	for index := range 2 * maxListedCount {
		order.RecordListed(model.File{Path: fmt.Sprint(index % 100)})
	}
	if runtime.GC(); firstListing.Value() != nil {
		t.Errorf("a file is still in memory after %d later ones", 2*maxListedCount)
	}
	var actual []string
	order.visitFilesAfter(t.Context(), model.File{Path: "65"}, func(file model.File) bool { actual = append(actual, file.Path); return true }, func() bool { return false })
	if expected := []string{"66", "67"}; !slices.Equal(actual, expected) {
		t.Errorf("the files after the last listing of 65 are %q, expected %q", actual, expected)
	}
}
