//go:build unix && !linux

package testnet

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
)

func newProcessAttributes(bool) *syscall.SysProcAttr { return &syscall.SysProcAttr{Setsid: true} }

// readStartTime fails once pid has exited.
func readStartTime(pid int) (string, error) {
	output, err := exec.Command("ps", "-o", "state=,lstart=", "-p", strconv.Itoa(pid)).Output()
	fields := strings.Fields(string(output))
	if err != nil || len(fields) < 2 || strings.HasPrefix(fields[0], "Z") {
		return "", os.ErrProcessDone
	}
	return strings.Join(fields[1:], " "), nil
}

// ReadUsage needs Linux.
func ReadUsage(pid int) (Usage, error) {
	return Usage{}, fmt.Errorf("read the resource usage of pid=%d without Linux: %w", pid, errors.ErrUnsupported)
}

func setDiskFull(Server, bool) error {
	return fmt.Errorf("limit the file size of another process without Linux: %w", errors.ErrUnsupported)
}
