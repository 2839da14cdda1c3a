//go:build !linux

package background

func startWatchdog() bool { return false }

func demoteThread() {}

func restoreThread() (hasExpired bool) { return false }
