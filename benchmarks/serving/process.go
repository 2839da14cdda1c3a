package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

// process is a running server.
type process struct {
	pid     int
	address string
	stop    func()
}

// startProcess runs a server on the server CPUs and waits until it accepts connections.
func startProcess(ctx context.Context, s *settings, address string, environment []string, arguments ...string) (*process, error) {
	command := exec.Command("taskset", append([]string{"-c", s.serverCPUs}, arguments...)...)
	command.Env = append(os.Environ(), environment...)
	var output strings.Builder
	command.Stdout, command.Stderr = &output, &output
	if err := command.Start(); err != nil {
		return nil, err
	}
	started := &process{pid: command.Process.Pid, address: address, stop: func() {
		_ = command.Process.Signal(syscall.SIGTERM)
		_ = command.Wait()
	}}
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	err := testnet.WaitUntil(ctx, func() error {
		connection, err := net.Dial("tcp", address)
		if err == nil {
			err = connection.Close()
		}
		return err
	})
	if err != nil {
		started.stop()
		return nil, fmt.Errorf("start %s: %w\n%s", arguments[0], err, &output)
	}
	return started, nil
}

func findFreeAddress() (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	return listener.Addr().String(), listener.Close()
}

// readCPUTime returns the user and system time of the server and its worker processes.
func (p *process) readCPUTime() (total time.Duration, err error) {
	pids := []int{p.pid}
	// pgrep exits with status 1 if there is no child.
	children, _ := exec.Command("pgrep", "-P", strconv.Itoa(p.pid)).Output()
	for text := range strings.FieldsSeq(string(children)) {
		pid, err := strconv.Atoi(text)
		if err != nil {
			return 0, err
		}
		pids = append(pids, pid)
	}
	for _, pid := range pids {
		usage, err := testnet.ReadUsage(pid)
		if err != nil {
			return 0, err
		}
		total += usage.CPUTime
	}
	return total, nil
}

// runProgram returns the standard output of a program that must succeed.
func runProgram(ctx context.Context, environment []string, arguments ...string) (string, error) {
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), environment...)
	var diagnostics strings.Builder
	command.Stderr = &diagnostics
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%.200s: %w\n%s", strings.Join(arguments, " "), err, &diagnostics)
	}
	return string(output), nil
}
