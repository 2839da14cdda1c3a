package testnet

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// Names of the two programs in State.BinaryDirectory.
const (
	ProductBinaryName = "mirrormesh"
	TestnetBinaryName = "mirrormesh-testnet"
)

const (
	exitTimeout     = 60 * time.Second
	shutdownTimeout = 10 * time.Second
	logTailBytes    = 2000
)

// Usage holds the cumulative resource counters and the current memory of a process.
type Usage struct {
	CPUTime time.Duration
	// ResidentBytes includes pages of the executable, which all servers share; AnonymousBytes does not.
	ResidentBytes, AnonymousBytes int64
	// ReadBytes and WrittenBytes count the bytes of read and write system calls, on sockets and files.
	ReadBytes, WrittenBytes int64
	// DiskReadBytes counts the bytes that missed the page cache.
	DiskReadBytes int64
}

// buildCommand returns `mirrormesh serve` for an unimpaired honest server. Any other runs the same
// node inside this program, which wraps its interfaces.
func (n *Network) buildCommand(state *State, server *Server) *exec.Cmd {
	if server == state.Emulator {
		return exec.Command(filepath.Join(state.BinaryDirectory, TestnetBinaryName), "emulate", "--dir", n.directory)
	}
	if server.Byzantine == "" && server.Impairment == "" {
		return exec.Command(filepath.Join(state.BinaryDirectory, ProductBinaryName), "serve", "--config", server.ConfigFile)
	}
	return exec.Command(filepath.Join(state.BinaryDirectory, TestnetBinaryName), "serve", "--dir", n.directory,
		"--config", server.ConfigFile, "--byzantine", server.Byzantine, "--impairment-file", server.impairmentPath())
}

// startProcess starts server unless it is running or remote.
func (n *Network) startProcess(state *State, server *Server) error {
	if server.Remote || server.IsRunning() {
		return nil
	}
	logFile, err := os.OpenFile(server.LogFile, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	command := n.buildCommand(state, server)
	if server != state.Emulator {
		command.Env = append(os.Environ(), state.Environment...)
	}
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = newProcessAttributes(n.attached)
	if err := errors.Join(command.Start(), logFile.Close()); err != nil {
		return fmt.Errorf("start %s: %w", server.Name, err)
	}
	server.PID, server.Paused = command.Process.Pid, false
	server.StartTime, err = readStartTime(server.PID)
	if err != nil {
		err = server.describeExit()
	}
	// Waiting would cost one thread per server. waitForExit reaps the process instead.
	return errors.Join(err, command.Process.Release())
}

// signalProcesses signals those of servers whose recorded process still exists.
func signalProcesses(servers []*Server, signal syscall.Signal) error {
	var errs []error
	for _, server := range servers {
		if server.IsRunning() {
			if signal == signalTerminate {
				server.TerminateSignalTime = time.Now().UnixMilli()
			}
			if signal == signalKill || signal == signalPause {
				server.DownSignalTime = time.Now().UnixMilli()
			}
			if err := sendSignal(server.PID, signal); err != nil {
				errs = append(errs, fmt.Errorf("signal %s (pid=%d): %w", server.Name, server.PID, err))
			}
		}
	}
	return errors.Join(errs...)
}

// killProcesses sends SIGKILL to all of servers before it waits for any, so they fail together.
func killProcesses(servers []*Server) error {
	if err := signalProcesses(servers, signalKill); err != nil {
		return err
	}
	return waitForExit(servers, exitTimeout)
}

// terminateProcesses asks servers to shut down, and kills those that remain after shutdownTimeout.
func terminateProcesses(servers []*Server) error {
	err := errors.Join(signalProcesses(servers, signalTerminate), signalProcesses(servers, signalResume))
	if waitForExit(servers, shutdownTimeout) != nil {
		return errors.Join(err, killProcesses(servers))
	}
	return err
}

func waitForExit(servers []*Server, timeout time.Duration) error {
	deadline := time.Now().Add(timeout)
	for _, server := range servers {
		for server.IsRunning() {
			if time.Now().After(deadline) {
				return fmt.Errorf("%s (pid=%d) did not exit within %v", server.Name, server.PID, timeout)
			}
			time.Sleep(2 * time.Millisecond)
		}
		if server.PID > 0 {
			reapProcess(server.PID)
		}
		server.PID, server.StartTime, server.Paused = 0, "", false
	}
	return nil
}

// ReadLogTail returns the last complete lines of the server's log, or the reason why it cannot.
func (s Server) ReadLogTail() string {
	data, err := os.ReadFile(s.LogFile)
	if err != nil {
		return err.Error()
	}
	if len(data) <= logTailBytes {
		return string(data)
	}
	_, lines, _ := strings.Cut(string(data[len(data)-logTailBytes:]), "\n")
	return lines
}

func (s Server) describeExit() error {
	return fmt.Errorf("%s exited; the end of %s:\n%s", s.Name, s.LogFile, s.ReadLogTail())
}
