package main

import (
	"io"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
)

// maxRetiredWarningCount bounds the retired files that one command names.
const maxRetiredWarningCount = 20

// retiredWarning names the files in the listing of a past epoch that have been retired since.
type retiredWarning struct {
	diagnostics  io.Writer
	retiredCount int
}

// checkFile accepts nil for a directory.
func (w *retiredWarning) checkFile(file *client.File) {
	if file == nil || file.RetiredEpoch == 0 {
		return
	}
	w.retiredCount++
	if w.retiredCount <= maxRetiredWarningCount {
		printLine(w.diagnostics, "warning: %s", escapeText((&client.RetiredError{File: *file}).Error()))
	}
}

func (w *retiredWarning) printOmittedCount() {
	if w.retiredCount > maxRetiredWarningCount {
		printLine(w.diagnostics, "warning: %d more of these files have been retired", w.retiredCount-maxRetiredWarningCount)
	}
}
