package emulator

import (
	"os"
	"os/exec"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// mapHosts returns count hosts in memory that every process shares through the file at path. It is never unmapped.
func mapHosts(path string, count int) ([]host, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // The mapping outlives the descriptor.
	byteCount := count * int(unsafe.Sizeof(host{}))
	if err := file.Truncate(int64(byteCount)); err != nil {
		return nil, err
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, byteCount, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	return unsafe.Slice((*host)(unsafe.Pointer(&memory[0])), count), nil
}

func endWithParent(command *exec.Cmd) {
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}
