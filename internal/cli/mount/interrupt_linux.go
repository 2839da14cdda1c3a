package mount

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// killPollInterval applies after an interrupt. A request gets only one, and the kernel then waits for its answer even after SIGKILL.
const killPollInterval = 100 * time.Millisecond

// waitForRetry returns OK after delay, or an error once ctx has ended or the thread threadID is being killed.
func waitForRetry(ctx context.Context, interrupt <-chan struct{}, threadID uint32, delay time.Duration) fuse.Status {
	elapsed := time.After(delay)
	for {
		select {
		case <-interrupt:
			if isBeingKilled(threadID) {
				return fuse.EINTR
			}
			time.Sleep(killPollInterval)
		case <-elapsed:
			return fuse.OK
		case <-ctx.Done():
			return fuse.EIO
		}
	}
}

// nonFatalSignals is the mask of the signals whose default action does not end a process.
const nonFatalSignals = 1<<(syscall.SIGCHLD-1) | 1<<(syscall.SIGCONT-1) | 1<<(syscall.SIGURG-1) | 1<<(syscall.SIGWINCH-1) |
	1<<(syscall.SIGSTOP-1) | 1<<(syscall.SIGTSTP-1) | 1<<(syscall.SIGTTIN-1) | 1<<(syscall.SIGTTOU-1)

// isBeingKilled reports whether a pending signal ends the thread once its system call returns.
func isBeingKilled(threadID uint32) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", threadID)) // A thread that is hidden from this process waits for the end of the outage.
	pending, survived := uint64(0), uint64(nonFatalSignals)
	for line := range strings.Lines(string(status)) {
		field, text, _ := strings.Cut(line, ":")
		mask, _ := strconv.ParseUint(strings.TrimSpace(text), 16, 64) // It is 0 for a field that is no mask.
		switch field {
		case "SigPnd", "ShdPnd":
			pending |= mask
		case "SigBlk", "SigIgn", "SigCgt":
			survived |= mask
		}
	}
	return pending&^survived != 0
}
