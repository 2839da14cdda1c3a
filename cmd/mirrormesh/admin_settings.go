package main

import (
	"cmp"
	"io"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/governance"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

func newSettingsCommands(global *globalOptions) []*cobra.Command {
	return []*cobra.Command{
		newShowSettingsCommand(global), newRegionsCommand(global), newPolicyCommand(global),
		attachDraftFlow(global, &cobra.Command{
			Use: "address URL", Short: "Set the archive's stable address", Args: cobra.ExactArgs(1),
			Long:    " It needs the admins. An empty URL removes the address.",
			Example: "  mirrormesh admin address https://data.example.edu --key admin.key",
		}, func(_ changeContext, arguments []string) (membership.Change, error) {
			return membership.Change{Kind: membership.SetAddress, Address: strings.TrimRight(arguments[0], "/")}, nil
		}),
		addForceFlag(attachDraftFlow(global, &cobra.Command{
			Use: "upgrade", Short: "Move the archive to this release's format", Args: cobra.NoArgs,
			Long:    " It needs the admins, and cannot be undone.\nIt is refused while a running server has an older release.",
			Example: "  mirrormesh admin upgrade --key admin.key",
		}, func(state changeContext, _ []string) (membership.Change, error) {
			change := membership.Change{Kind: membership.UpgradeFormat, Format: membership.LatestFormat}
			return change, state.checkUpgrade(change)
		})),
	}
}

func newShowSettingsCommand(global *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use: "settings", Short: "Show the archive's format, address, regions and policy", Example: "  mirrormesh admin settings", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return global.runWithMembership(command, func(state changeContext) error {
				members, format := state.members, max(1, state.members.Format)
				policy := membership.PolicySettings(state.archive.GetPolicySettings(state.fetched))
				result := map[string]any{"format": format, "address": members.Address, "regions": append([]string{}, members.Regions...), "policy": policy}
				return global.printResult(command, result, func(output io.Writer) {
					printLine(output, "format\t%d", format)
					printLine(output, "address\t%s", escapeText(cmp.Or(members.Address, "-")))
					printLine(output, "regions\t%s", escapeText(cmp.Or(strings.Join(members.Regions, ","), "-")))
					bindPolicyFlags(&policy).VisitAll(func(flag *pflag.Flag) { printLine(output, "%s\t%s", flag.Name, flag.Value) })
				})
			})
		},
	}
}

func newRegionsCommand(global *globalOptions) *cobra.Command {
	var serversFile string
	command := attachDraftFlow(global, &cobra.Command{
		Use: "regions REGION,...", Short: "Replace the list of regions, and set servers' regions and link rates", Args: cobra.ExactArgs(1),
		Long:    " It needs the admins.\nA server whose region is not in the new list loses it. An empty list ends regional placement.",
		Example: "  mirrormesh admin regions eu,us,asia,oc --servers servers.csv --key admin.key",
	}, func(state changeContext, arguments []string) (membership.Change, error) {
		servers, err := loadServerProfiles(state, serversFile)
		return membership.Change{Kind: membership.SetRegions, Regions: parseRegions(arguments[0]), Servers: servers}, err
	})
	command.Flags().StringVar(&serversFile, "servers", "", "a CSV `FILE` with the columns server (name or ID), region and link_mbit_s")
	return command
}

func loadServerProfiles(state changeContext, path string) ([]membership.NewServer, error) {
	if path == "" {
		return nil, nil
	}
	locations, err := governance.LoadLocations(path)
	if err != nil {
		return nil, err
	}
	var profiles []membership.NewServer
	for _, location := range locations {
		server, err := state.findServer(location.Server)
		if err != nil {
			return nil, err
		}
		profiles = append(profiles, membership.NewServer{Key: server.Key, Name: server.Name, Region: location.Region, LinkMbit: location.LinkMbit})
	}
	return profiles, nil
}

// bindPolicyFlags returns one flag for each field of settings.
func bindPolicyFlags(settings *membership.PolicySettings) *pflag.FlagSet {
	flags := pflag.NewFlagSet("policy", pflag.ContinueOnError)
	flags.IntVar(&settings.HolderCount, "holder-count", settings.HolderCount, "the number of operators that hold each file")
	flags.IntVar(&settings.ReceiptCount, "receipt-count", settings.ReceiptCount, "the number of operators that must store a file before it is saved")
	flags.IntVar(&settings.RepairThreshold, "repair-threshold", settings.RepairThreshold, "the number of audited holders below which repair starts at once")
	flags.IntVar(&settings.RankedHolderCount, "ranked-holder-count", settings.RankedHolderCount, "the number of best-ranked operators whose copies count")
	flags.IntVar(&settings.ConcurrentRepairCount, "concurrent-repair-count", settings.ConcurrentRepairCount, "the number of shards that a server repairs at a time")
	flags.DurationVar(&settings.RoundTimeout, "round-timeout", settings.RoundTimeout, "the timeout of an epoch's first round")
	flags.DurationVar(&settings.UnavailableDelay, "unavailable-delay", settings.UnavailableDelay, "how long a server is unverified before others take over its files")
	flags.DurationVar(&settings.SurplusDelay, "surplus-delay", settings.SurplusDelay, "how long an upload protects surplus copies from eviction; unneeded ones are deleted after 48 times this")
	flags.DurationVar(&settings.RetentionPeriod, "retention-period", settings.RetentionPeriod, "how long the bytes of a retired file are kept, such as 2160h")
	flags.DurationVar(&settings.TakeoverDelay, "takeover-delay", settings.TakeoverDelay, "how long a voter is unverified before a standby takes its vote")
	return flags
}

func newPolicyCommand(global *globalOptions) *cobra.Command {
	command := attachDraftFlow(global, &cobra.Command{
		Use: "policy", Short: "Change the archive's policy", Args: cobra.NoArgs,
		Long:    " It needs the admins. A parameter that you omit keeps its value.",
		Example: "  mirrormesh admin policy --holder-count 9 --ranked-holder-count 18 --key admin.key",
	}, draftPolicy)
	flags := bindPolicyFlags(&membership.PolicySettings{})
	command.Flags().AddFlagSet(flags)
	var names []string
	flags.VisitAll(func(flag *pflag.Flag) { names = append(names, flag.Name) })
	command.MarkFlagsOneRequired(names...)
	return command
}

func draftPolicy(state changeContext, _ []string) (membership.Change, error) {
	settings := membership.PolicySettings(state.archive.GetPolicySettings(state.fetched))
	var err error
	bindPolicyFlags(&settings).VisitAll(func(target *pflag.Flag) {
		if given := state.command.Flag(target.Name); given.Changed && err == nil {
			err = target.Value.Set(given.Value.String())
		}
	})
	return membership.Change{Kind: membership.SetPolicy, Policy: &settings}, err
}
