package main

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
)

// profileFlags give a server's region, link rate and capacity.
type profileFlags struct {
	command  *cobra.Command
	region   string
	linkMbit int
	capacity config.ByteSize
}

func (f *profileFlags) register(command *cobra.Command) {
	f.command = command
	command.Flags().StringVar(&f.region, "region", "", "the `REGION` that the server is in, such as eu")
	command.Flags().IntVar(&f.linkMbit, "link-mbit", 0, "the `RATE` at which the server may send to readers, in Mbit/s")
	command.Flags().Var(&f.capacity, "capacity", "the storage that the server offers, such as 4TB")
}

// applyTo returns server with the value of each flag that was given.
func (f *profileFlags) applyTo(server membership.NewServer) membership.NewServer {
	flags := f.command.Flags()
	if flags.Changed("region") {
		server.Region = strings.ToLower(f.region)
	}
	if flags.Changed("link-mbit") {
		server.LinkMbit = f.linkMbit
	}
	if flags.Changed("capacity") {
		server.CapacityBytes = int64(f.capacity)
	}
	return server
}

// requireLocation refuses a new server without a region and a link rate in an archive that has regions.
func (f *profileFlags) requireLocation(regions []string) error {
	if len(regions) > 0 && (!f.command.Flags().Changed("region") || f.linkMbit == 0) {
		return newUsageError("pass --link-mbit with the server's sending rate in Mbit/s, and --region with one of %q, or \"\" if it is in none", regions)
	}
	return nil
}

// parseRegions splits a list that commas or spaces separate.
func parseRegions(text string) []string {
	return strings.Fields(strings.ReplaceAll(strings.ToLower(text), ",", " "))
}
