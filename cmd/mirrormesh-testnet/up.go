package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

const defaultUpTimeout = 10 * time.Minute

func init() { registerCommand(newUpCommand) }

func newUpCommand() *cobra.Command {
	options := testnet.Options{Topology: testnet.Topology{OperatorCount: 4}}
	var timeout time.Duration
	var planOnly, printJSON bool
	command := &cobra.Command{
		Use:   "up",
		Short: "Start a mesh in the background, and return when it accepts a publish",
		Example: `  mirrormesh-testnet up --dir /tmp/mesh --operators 12 --servers 24

  # On each of three machines, with its own --host:
  mirrormesh-testnet up --dir /tmp/mesh --operators 12 --servers 24 --seed 7 --hosts a,b,c --host a`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !command.Flags().Changed("seed") {
				if len(options.Hosts) > 0 {
					return usageError{errors.New("--hosts needs --seed, so that every host derives the same plan")}
				}
				options.Seed = uint64(rand.Uint32())
			}
			if err := completeTopology(&options.Topology); err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			var network *testnet.Network
			var err error
			if planOnly {
				network, err = testnet.Create(options)
			} else {
				network, err = testnet.Up(ctx, options)
			}
			if err != nil {
				return err
			}
			state := network.State()
			if printJSON {
				_, err = command.OutOrStdout().Write(textfile.EncodeJSON(state))
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "servers:       %d, listed in %s/testnet.json\narchive file:  %s\npublisher key: %s\ndashboard:     %s/\n",
				len(state.Servers), network.Directory(), state.ArchiveFile, state.PublisherKey, state.Servers[0].PublicURL)
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", "", "`DIRECTORY` to create the network in")
	addNetworkFlags(flags, &options)
	flags.StringVar(&options.ArchiveName, "name", "", "archive name, equal on all hosts and new for each run with one seed (default: random, or testnet with --hosts)")
	flags.StringSliceVar(&options.Hosts, "hosts", nil, "comma-separated host `NAMES` of a mesh that spans machines")
	flags.StringVar(&options.Host, "host", "", "`NAME` of this machine; one that is not in --hosts starts no server")
	flags.BoolVar(&options.WideArea, "wide-area", false, "give the servers the regions and links of the reference network; one machine also emulates them")
	flags.DurationVar(&timeout, "timeout", defaultUpTimeout, "longest wait until the mesh accepts a publish")
	flags.BoolVar(&planOnly, "plan-only", false, "write keys and configurations, and start nothing")
	flags.BoolVar(&printJSON, "json", false, "print testnet.json")
	requireFlags(command, "dir")
	command.MarkFlagsRequiredTogether("hosts", "host")
	return command
}

// addNetworkFlags defines the flags of every command that creates a network. The current values of
// options are the defaults.
func addNetworkFlags(flags *pflag.FlagSet, options *testnet.Options) {
	flags.IntVar(&options.OperatorCount, "operators", options.OperatorCount, "number of honest operators")
	flags.IntVar(&options.ServerCount, "servers", options.ServerCount, "number of their servers in all; 0 is one for each operator")
	flags.IntVar(&options.SybilServerCount, "sybil-servers", 0, "number of servers admitted under one further operator")
	flags.IntVar(&options.SubnetOperatorCount, "subnet-operators", 0, "number of further operators that share one network prefix")
	flags.Uint64Var(&options.Seed, "seed", options.Seed, "seed of all keys and random choices; up draws one if it is omitted")
	flags.BoolVar(&options.Uneven, "uneven", false, "give operators log-normal server counts and capacities")
	flags.BoolVar(&options.FromInit, "from-init", options.FromInit, "begin with mirrormesh init and admit the other members, instead of listing all in the genesis")
	flags.IntVar(&options.Acceleration, "accelerate", max(1, options.Acceleration), "divide every interval of the default policy by this factor")
	flags.IntVar(&options.ShardBits, "shard-bits", 0, "shard prefix length; 0 keeps the default policy's")
	flags.Int64Var(&options.CacheBytes, "cache-bytes", options.CacheBytes, "cache size of each server; 0 keeps the product's default")
	flags.IntVar(&options.Format, "format", 0, "format of the genesis; 0 is the latest, and programs that predate format 2 need 1")
	flags.BoolVar(&options.HTTPS, "https", false, "serve readers over HTTPS, with authority.pem in the directory as the root certificate")
	flags.StringArrayVar(&options.Environment, "env", nil, "`NAME=VALUE` to add to each server's environment")
	flags.StringVar(&options.BinaryDirectory, "bin", "", "`DIRECTORY` with both programs (default: that of this program)")
}

func completeTopology(topology *testnet.Topology) error {
	if topology.ServerCount == 0 {
		topology.ServerCount = topology.OperatorCount
	}
	if err := topology.Validate(); err != nil {
		return usageError{err}
	}
	return nil
}
