package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

// runOnTemporaryNetwork starts a network in a new temporary directory, calls run, and stops it. It
// deletes the directory unless a failure other than an interrupt makes the logs useful.
func runOnTemporaryNetwork(command *cobra.Command, options testnet.Options, run func(*testnet.Network) error) (err error) {
	options.Directory, err = os.MkdirTemp("", "mirrormesh-"+command.Name()+"-")
	if err != nil {
		return err
	}
	options.Attached = true
	ctx, cancel := context.WithTimeout(command.Context(), defaultUpTimeout)
	defer cancel()
	startTime := time.Now()
	network, err := testnet.Up(ctx, options)
	if err == nil {
		fmt.Fprintf(command.ErrOrStderr(), "Started %d servers in %.1f s, in %s\n", len(network.State().Servers), time.Since(startTime).Seconds(), options.Directory)
		err = run(network)
		err = errors.Join(err, network.Down())
	}
	if err != nil && command.Context().Err() == nil {
		return fmt.Errorf("%w\nThe servers are stopped. Their logs are in %s", err, options.Directory)
	}
	return errors.Join(err, testnet.RemoveDirectory(options.Directory))
}
