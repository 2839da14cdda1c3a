//go:build unix

package testnet

import (
	"errors"
	"fmt"
	"os"
	"syscall"
)

// The signals that implement process faults.
const (
	signalKill      = syscall.SIGKILL
	signalTerminate = syscall.SIGTERM
	signalPause     = syscall.SIGSTOP
	signalResume    = syscall.SIGCONT
	signalReload    = syscall.SIGHUP
)

// lockFile takes an exclusive advisory lock on path, which it creates.
func lockFile(path string) (unlock func(), err error) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	for err = syscall.EINTR; errors.Is(err, syscall.EINTR); {
		err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), file.Close())
	}
	return func() { _ = file.Close() }, nil // Closing releases the lock, and nothing was written.
}

// sendSignal signals pid. A process that has already exited is not an error.
func sendSignal(pid int, signal syscall.Signal) error {
	if err := syscall.Kill(pid, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
		return err
	}
	return nil
}

// reapProcess collects the exit status of pid if it is a child of this process.
func reapProcess(pid int) {
	_, _ = syscall.Wait4(pid, nil, syscall.WNOHANG, nil) // ECHILD: another process started it.
}
