//go:build !linux

package background

import "time"

func startWatchdog() bool { return false }

func demoteThread(time.Duration) {}

func restoreThread() (hasExpired bool) { return false }
