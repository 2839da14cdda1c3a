package node

import (
	"os"
	"testing"
)

// The services may have reported another state between two stops with one cause.
func TestEveryStopIsReportedToTheStateHook(t *testing.T) {
	m := createMachine(t)
	m.require(os.Rename(m.joinPath("data"), m.joinPath("unmounted")))
	running, stopCount := m.start(Options{}), 0
	m.waitUntil("the second report of a stop", func() bool {
		select {
		case status := <-running.hook.latest:
			if status.State == stateStopped {
				stopCount++
			}
		default:
		}
		return stopCount == 2
	})
}
