package testnet

import (
	"errors"
	"os"
	"strconv"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// newProcessAttributes gives a server its own process group, but not its own session: Linux shares
// the CPU between sessions first (autogroup), so 600 of them would leave 1/600 to all readers together.
func newProcessAttributes(attached bool) *syscall.SysProcAttr {
	attributes := &syscall.SysProcAttr{Setpgid: true}
	if attached {
		attributes.Pdeathsig = syscall.SIGKILL
	}
	return attributes
}

func readProcessStat(pid int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}

// readStartTime fails once every thread of pid has exited, and its sockets and locks are released.
func readStartTime(pid int) (string, error) {
	stat, err := readProcessStat(pid)
	if err != nil {
		return "", err
	}
	if stat.State == "Z" && stat.NumThreads <= 1 {
		return "", os.ErrProcessDone
	}
	return strconv.FormatUint(stat.Starttime, 10), nil
}

// ReadUsage returns the resources that the process pid has used since it started.
func ReadUsage(pid int) (Usage, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}, err
	}
	status, err := process.NewStatus()
	if err != nil {
		return Usage{}, err
	}
	counters, err := process.IO()
	if err != nil {
		return Usage{}, err
	}
	// The process's CPU clock has nanosecond resolution; /proc/PID/stat has only 10 ms.
	const schedulerClock = 2
	var cpuTime unix.Timespec
	if err := unix.ClockGettime(int32(^pid<<3|schedulerClock), &cpuTime); err != nil {
		return Usage{}, err
	}
	return Usage{
		CPUTime:        time.Duration(cpuTime.Nano()),
		ResidentBytes:  int64(status.VmRSS),
		AnonymousBytes: int64(status.RssAnon),
		ReadBytes:      int64(counters.RChar),
		WrittenBytes:   int64(counters.WChar),
		DiskReadBytes:  int64(counters.ReadBytes),
	}, nil
}

// setDiskFull sets the server's file size limit to 0, or lifts it. Every write to a file then fails
// with EFBIG, whereas a real full file system would need privileges.
func setDiskFull(server Server, isFull bool) error {
	if !server.IsRunning() {
		return errors.New("it is not running")
	}
	var limit unix.Rlimit
	if err := unix.Prlimit(server.PID, unix.RLIMIT_FSIZE, nil, &limit); err != nil {
		return err
	}
	limit.Cur = limit.Max
	if isFull {
		limit.Cur = 0
	}
	return unix.Prlimit(server.PID, unix.RLIMIT_FSIZE, &limit, nil)
}
