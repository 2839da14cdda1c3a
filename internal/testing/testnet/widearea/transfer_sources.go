package widearea

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

const (
	// The control downloads what the client's link carries in controlDuration, over controlStreamCount connections.
	controlDuration    = 4 * time.Second
	controlStreamCount = 8
	controlFileName    = "control"

	rsyncPort          = "873"
	rsyncConfiguration = "use chroot = no\nreverse lookup = no\nuid = 0\ngid = 0\nlog file = /dev/null\n[files]\npath = %s\n"
)

func (t *transferRun) findMirror() transferMachine {
	return findTransferMachine(t.meshDirectory, t.Region+"-mirror")
}

func (t *transferRun) findControlSource() transferMachine {
	return findTransferMachine(t.meshDirectory, t.Region+"-control")
}

// computeLinkBytes returns the bytes that a link of linkMbit carries in duration.
func computeLinkBytes(linkMbit int, duration time.Duration) int64 {
	return int64(linkMbit) * duration.Microseconds() / 8
}

func (t *transferRun) startControlSource(ctx context.Context) (stop func() error, err error) {
	file := dataset.File{Path: controlFileName, Size: computeLinkBytes(t.LinkMbit, controlDuration) / controlStreamCount}
	if err := writeSparseFile(t.workDirectory, file); err != nil {
		return nil, err
	}
	return t.serveWorkDirectory(ctx, t.findControlSource())
}

func (t *transferRun) startNginxMirror(ctx context.Context) (stop func() error, err error) {
	if err := t.writeMirrorFiles(); err != nil {
		return nil, err
	}
	return t.serveWorkDirectory(ctx, t.findMirror())
}

func (t *transferRun) serveWorkDirectory(ctx context.Context, machine transferMachine) (stop func() error, err error) {
	newCommand := func(program string, arguments ...string) *exec.Cmd {
		return machine.newCommand(context.WithoutCancel(ctx), program, arguments...)
	}
	return startNginx(ctx, newCommand, t.workDirectory, nginxPreamble+"server { listen 80 backlog=4096; root .; autoindex on; }\n}\n")
}

// writeMirrorFiles writes the data sets that the work directory lacks.
func (t *transferRun) writeMirrorFiles() (err error) {
	for _, dataSet := range t.DataSets {
		if _, statErr := os.Stat(filepath.Join(t.workDirectory, dataSet.Name())); statErr != nil {
			err = errors.Join(err, dataset.Write(t.workDirectory, dataSet.Plan(t.mesh.Files.Seed, dataSet.Name())))
		}
	}
	return err
}

func (t *transferRun) startRsyncMirror(ctx context.Context) (stop func() error, err error) {
	path := filepath.Join(t.workDirectory, "rsyncd.conf")
	if err := errors.Join(t.writeMirrorFiles(), os.WriteFile(path, fmt.Appendf(nil, rsyncConfiguration, t.workDirectory), 0o644)); err != nil {
		return nil, err
	}
	daemonContext, endDaemon := context.WithCancel(ctx)
	daemon := t.findMirror().newCommand(daemonContext, "rsync", "--daemon", "--no-detach", "--config", path)
	daemon.Stderr = t.mesh.progress
	stop = func() error {
		endDaemon()
		_ = daemon.Wait() // SIGTERM gives rsync the exit code 20.
		return nil
	}
	if err := daemon.Start(); err != nil {
		return nil, errors.Join(err, stop())
	}
	ctx, cancel := context.WithTimeout(ctx, nginxStartTimeout)
	defer cancel()
	err = testnet.WaitUntil(ctx, func() error {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(t.findMirror().Address.String(), rsyncPort))
		if err != nil {
			return err
		}
		return connection.Close()
	})
	if err != nil {
		return nil, fmt.Errorf("start rsync: %w", errors.Join(err, stop()))
	}
	return stop, nil
}
