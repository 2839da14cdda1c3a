package main

import (
	"path/filepath"
	"testing"
)

func TestOutputGuardReportsAFailedStat(t *testing.T) {
	if err := checkOutputFile(filepath.Join(t.TempDir(), "invalid\x00name")); err == nil {
		t.Error("checkOutputFile = nil, expected the error of stat")
	}
}
