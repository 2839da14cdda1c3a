package main

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/widearea"
)

// Proportions of the reference network.
const (
	filesPerServer     = 200
	serversPerOperator = 4
	// minOperatorCount keeps a small mesh from storing every file with every operator.
	minOperatorCount    = 14
	referenceCacheBytes = 256 << 20
)

func init() { registerCommand(newWideAreaCommand) }

func newWideAreaCommand() *cobra.Command {
	group := &cobra.Command{
		Use: "wide-area", Short: "Measure reads on the reference network, across machines or emulated on one",
		Example: `  mirrormesh-testnet wide-area up --dir /tmp/mesh --servers 60
  mirrormesh-testnet wide-area run --dir /tmp/mesh --seed 1 --rate 0.2 --output run-1
  mirrormesh-testnet down --dir /tmp/mesh`,
	}
	group.AddCommand(newPlanCommand(), newNamespacesCommand(), newCatalogCommand(), newWideAreaUpCommand(), newRestartCommand(), newRunCommand(), newTransferCommand(), newWideAreaReportCommand())
	return group
}

// addMeshFlags defines the flags that select a mesh, and returns the function that completes and checks their values.
func addMeshFlags(flags *pflag.FlagSet, options *widearea.Options) func() error {
	options.Topology = testnet.Topology{Seed: 1, ServerCount: 60, WideArea: true}
	options.CacheBytes = referenceCacheBytes
	addNetworkFlags(flags, &options.Options)
	flags.Lookup("operators").Usage = "number of honest operators; 0 is one for 4 servers, and at least 14"
	flags.Lookup("servers").Usage = "number of honest servers: 60 is a tenth of the reference network, and 600 all of it"
	flags.Lookup("seed").Usage = "seed of the keys, and of the operators' regions and links"
	flags.IntVar(&options.ReaderMachineCount, "reader-machines", 0, "number of machines that only read; 0 is 4 for 15 servers")
	flags.IntVar(&options.SybilMachineCount, "sybil-machines", 0, "number of machines that share the Sybil servers")
	flags.IntVar(&options.SharedMachineMbit, "shared-machine-mbit", 0, "servers with slower links share machines, up to about this sum of link rates; it needs root and tc")
	return func() error {
		defaultCount := max(options.ServerCount/serversPerOperator, min(options.ServerCount, minOperatorCount))
		options.OperatorCount = cmp.Or(options.OperatorCount, defaultCount)
		return completeTopology(&options.Topology)
	}
}

func newPlanCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "plan", Short: "List the machines of a mesh, in the order of --hosts", Args: cobra.NoArgs,
		Example: "  mirrormesh-testnet wide-area plan --servers 150",
	}
	var options widearea.Options
	completeOptions := addMeshFlags(command.Flags(), &options)
	printJSON := command.Flags().Bool("json", false, "print the machines as JSON")
	command.RunE = func(*cobra.Command, []string) error {
		if err := completeOptions(); err != nil {
			return err
		}
		machines, err := options.PlanMachines(options.Topology)
		if err != nil {
			return usageError{err}
		}
		if *printJSON {
			_, err = command.OutOrStdout().Write(textfile.EncodeJSON(machines))
			return err
		}
		for index, machine := range machines {
			fmt.Fprintf(command.OutOrStdout(), "%d\t%s\t%s\n", index, machine.Region, machine.Role)
		}
		return nil
	}
	return command
}

func newNamespacesCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "namespaces -- COMMAND...", Short: "Run a command on every machine of the plan, as network namespaces of this one; it needs root", Args: cobra.MinimumNArgs(1),
		Example: `  mirrormesh-testnet wide-area namespaces --servers 60 -- sh -c 'echo "$HOST of $HOSTS"'`,
	}
	var options widearea.Options
	completeOptions := addMeshFlags(command.Flags(), &options)
	var emulation widearea.Emulation
	command.Flags().IntVar(&emulation.MTU, "mtu", 1500, "largest packet in bytes")
	command.Flags().StringVar(&emulation.SlowRegion, "slow-region", "", "apply the other --slow flags to the reader machines of this `REGION`")
	command.Flags().IntVar(&emulation.SlowLinkMbit, "slow-mbit", 0, "their link in Mbit/s, instead of 4000")
	command.Flags().DurationVar(&emulation.BufferDuration, "slow-buffer", 0, "the time that their link's buffer holds, instead of 25ms")
	command.Flags().DurationVar(&emulation.MaxStall, "slow-stall", 0, "release their packets in bursts, at random intervals of up to this time")
	meshDirectory := command.Flags().String("transfer-machines", "", "add the machines that transfer needs, and link to every namespace in this `DIRECTORY`")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if err := completeOptions(); err != nil {
			return err
		}
		machines, err := options.PlanMachines(options.Topology)
		if err := cmp.Or(err, emulation.Validate()); err != nil {
			return usageError{err}
		}
		return widearea.RunInNamespaces(command.Context(), machines, emulation, *meshDirectory, arguments, command.OutOrStdout(), command.ErrOrStderr())
	}
	return command
}

func completeFiles(files *widearea.Files) error {
	files.EntryCount = cmp.Or(files.EntryCount, files.FileCount)
	if err := files.Validate(); err != nil {
		return usageError{err}
	}
	return nil
}

func newCatalogCommand() *cobra.Command {
	var files widearea.Files
	command := &cobra.Command{
		Use: "catalog FILE", Short: "Hash the generated files once, so that each machine generates only its own", Args: cobra.ExactArgs(1),
		Example: "  mirrormesh-testnet wide-area catalog --files 120000 catalog.gob",
		RunE: func(_ *cobra.Command, arguments []string) error {
			if err := completeFiles(&files); err != nil {
				return err
			}
			return files.WriteCatalog(arguments[0])
		},
	}
	command.Flags().Uint64Var(&files.Seed, "file-seed", 1, "seed of the files")
	addDataSetsFlag(command.Flags(), &files.DataSets, "data sets to hash too")
	command.Flags().IntVar(&files.FileCount, "files", 120_000, "number of files; the catalog serves any smaller mesh too")
	return command
}

func newWideAreaUpCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "up", Short: "Start a mesh whose servers already hold the files; run it on every machine", Args: cobra.NoArgs,
		Example: `  mirrormesh-testnet wide-area up --dir /data/mesh --servers 150 --catalog catalog.gob --hosts "$HOSTS" --host "$HOST"`,
	}
	var options widearea.Options
	flags := command.Flags()
	completeOptions := addMeshFlags(flags, &options)
	flags.StringVar(&options.Directory, "dir", "", "`DIRECTORY` to create the network in")
	flags.StringSliceVar(&options.Hosts, "hosts", nil, "`NAMES` of all machines, in the order of plan; without it this machine emulates the network")
	flags.StringVar(&options.Host, "host", "", "`NAME` of this machine")
	flags.Uint64Var(&options.Files.Seed, "file-seed", 1, "seed of the files")
	flags.IntVar(&options.Files.FileCount, "files", 0, "number of files that are read; 0 is 200 for each server")
	flags.IntVar(&options.Files.EntryCount, "entries", 0, "number of manifest entries, if tiny files are to fill it up")
	addDataSetsFlag(flags, &options.Files.DataSets, "data sets that the servers hold too")
	flags.StringVar(&options.CatalogPath, "catalog", "", "`FILE` that catalog wrote; without it this machine hashes every file")
	flags.StringVar(&options.SharedObjectDirectory, "shared-objects", "", "`DIRECTORY` that keeps the generated files for machines on one file system")
	replace := flags.Bool("replace", false, "first stop and delete the mesh that this command created in the directory")
	requireFlags(command, "dir")
	command.MarkFlagsRequiredTogether("hosts", "host")
	command.RunE = func(*cobra.Command, []string) error {
		err := completeOptions()
		options.Files.FileCount = cmp.Or(options.Files.FileCount, filesPerServer*options.ServerCount)
		err = errors.Join(err, completeFiles(&options.Files))
		if err == nil && *replace {
			err = widearea.Remove(options.Directory)
		}
		if err == nil {
			_, err = widearea.Up(command.Context(), options, command.ErrOrStderr())
		}
		return err
	}
	return command
}

// setMeshRunner is setNetworkRunner for a mesh of `wide-area up`.
func setMeshRunner(command *cobra.Command, run func(*widearea.Mesh) error) *cobra.Command {
	return setNetworkRunner(command, func(network *testnet.Network, _ []string) error {
		mesh, err := widearea.Open(network, command.ErrOrStderr())
		if err != nil {
			return err
		}
		return run(mesh)
	})
}

func newRestartCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "restart", Short: "Restart this machine's servers with their data and other programs", Args: cobra.NoArgs,
		Example: "  mirrormesh-testnet wide-area restart --dir /data/mesh --bin new/bin",
	}
	directory := command.Flags().String("bin", "", "`DIRECTORY` with both programs (default: that of this program)")
	return setMeshRunner(command, func(mesh *widearea.Mesh) error { return mesh.Restart(command.Context(), *directory) })
}
