// Package demo walks a running mesh through its main job, and prints each event as it happens.
//
// Invariant: every printed event was observed through the product's command line or public routes,
// and [Run] returns an error if any promise is broken.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

const (
	archivePath = "demo"
	// stepTimeout bounds a step that has no promised deadline.
	stepTimeout = 15 * time.Minute
	// The deadlines of promises P1 and P4.
	exclusionDeadline = 60 * time.Second
	repairDeadline    = 120 * time.Second
	// MinOperatorCount leaves operators to repair onto after the faults.
	MinOperatorCount = 10
)

type runner struct {
	network   *testnet.Network
	startTime time.Time

	outputMutex sync.Mutex
	output      io.Writer
}

// Run publishes the directory source to network and reads it under load, while servers are killed
// and others cheat. digests is the result of [dataset.HashTree] for source, and is not empty.
func Run(ctx context.Context, network *testnet.Network, source string, digests map[string]string, output io.Writer) error {
	r := &runner{network: network, startTime: time.Now(), output: output}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if err := r.publish(ctx, source, len(digests)); err != nil {
		return err
	}
	stopReading, err := r.startReading(ctx, digests)
	if err != nil {
		return err
	}
	err = r.runFaults(ctx, digests)
	if err == nil {
		err = r.downloadTree(ctx, source)
	}
	err = errors.Join(err, stopReading())
	if err != nil {
		return err
	}
	r.printEvent("done", "every promise held")
	return nil
}

// printEvent indents the continuation lines of its message.
func (r *runner) printEvent(label, format string, arguments ...any) {
	r.outputMutex.Lock()
	defer r.outputMutex.Unlock()
	prefix := fmt.Sprintf("%6.1fs  %-12s", time.Since(r.startTime).Seconds(), label)
	message := strings.TrimSpace(fmt.Sprintf(format, arguments...))
	fmt.Fprintln(r.output, prefix+strings.ReplaceAll(message, "\n", "\n"+strings.Repeat(" ", len(prefix))))
}

func (r *runner) selectHonestServers() []testnet.Server {
	return r.network.State().Select(testnet.Server.IsResponsive)
}

func (r *runner) publish(ctx context.Context, source string, fileCount int) error {
	r.printEvent("publish", "%d files from %s", fileCount, source)
	certificatePath := filepath.Join(r.network.Directory(), "save-certificate")
	// The default source, Go's standard library, has test keys.
	output, err := r.network.Publish(ctx, source, archivePath, "--certificate", certificatePath, "--allow-private-keys")
	if err != nil {
		return err
	}
	r.printEvent("saved", "%s", output)
	output, err = r.network.RunProduct(ctx, "certificate", "verify", certificatePath)
	if err != nil {
		return err
	}
	r.printEvent("certificate", "%s", output)
	return nil
}

func (r *runner) downloadTree(ctx context.Context, source string) error {
	outputDirectory := filepath.Join(r.network.Directory(), "download")
	if _, err := r.network.RunProduct(ctx, "get", "-r", archivePath, "-o", outputDirectory); err != nil {
		return err
	}
	if err := dataset.CompareTrees(source, outputDirectory); err != nil {
		return fmt.Errorf("promise P3 or P5 is broken: %w", err)
	}
	r.printEvent("download", "get -r returned the whole tree byte for byte")
	return nil
}
