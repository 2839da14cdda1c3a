package publicerror

import (
	"bytes"
	"fmt"
	"io/fs"
	"log/slog"
	"strings"
	"syscall"
	"testing"
)

func TestOnlyAMarkedTextIsPublic(t *testing.T) {
	internal := &fs.PathError{Op: "write", Path: "/var/lib/ledger", Err: syscall.ENOSPC}
	var log bytes.Buffer
	logger := slog.New(slog.NewTextHandler(&log, nil))
	if actual := Describe(fmt.Errorf("%w: %w", internal, Errorf("busy")), logger); actual != "busy" || log.Len() > 0 {
		t.Errorf("text=%q log=%q, expected only the marked text, and no warning", actual, &log)
	}
	if actual := Describe(internal, logger); actual != InternalText || !strings.Contains(log.String(), internal.Path) {
		t.Errorf("text=%q log=%q, expected the path only in the log", actual, &log)
	}
	if actual, expected := DescribeSystemError(internal), syscall.ENOSPC.Error(); actual != expected {
		t.Errorf("DescribeSystemError = %q, expected %q", actual, expected)
	}
}
