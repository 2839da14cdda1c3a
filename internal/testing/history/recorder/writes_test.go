package recorder

import (
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/history"
)

func TestFinalReadsCoverTheVersionBeforeAnUnacknowledgedWrite(t *testing.T) {
	var files catalog
	files.addVersions([]version{{path: "live", number: 1, sha256: "a", epoch: 3}, {path: "uncertain", number: 1, sha256: "b", epoch: 3}})
	files.addUnacknowledged("uncertain")
	expected := []history.Read{
		{Path: "uncertain", IsFinal: true}, {Path: "uncertain", Epoch: 3, Version: 1, IsFinal: true}, {Path: "live", IsFinal: true},
	}
	if actual := files.listFinalReads(); !slices.Equal(actual, expected) {
		t.Errorf("listFinalReads() = %+v, expected %+v", actual, expected)
	}
}
