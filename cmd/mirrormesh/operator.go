package main

import (
	"cmp"
	"io"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/governance"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
)

func init() { registerCommand(newOperatorCommand) }

func newOperatorCommand(global *globalOptions) *cobra.Command {
	group := &cobra.Command{Use: "operator", Short: "List, invite, admit and remove operators", Example: "  mirrormesh operator list"}
	group.AddCommand(
		newOperatorListCommand(global), newInviteCommand(global), newOperatorLimitsCommand(global),
		attachChangeFlow(global, &cobra.Command{
			Use: "admit REQUEST", Short: "Admit the operator whose `join` wrote REQUEST", Args: cobra.ExactArgs(1),
			Long:    " It needs the admins and two operators (fewer where fewer exist).",
			Example: "  mirrormesh operator admit request.json --key admin.key --key operator.key",
		}, func(_ changeContext, arguments []string) (governance.ChangeFile, error) {
			file, err := governance.LoadChangeFile(arguments[0])
			if err == nil && file.Change.Kind != membership.AdmitOperator {
				err = newUsageError("%s has kind=%q, not an admission; use `mirrormesh change submit`", arguments[0], file.Change.Kind)
			}
			return file, err
		}),
		attachDraftFlow(global, &cobra.Command{
			Use: "remove NAME", Short: "Remove an operator and its servers", Args: cobra.ExactArgs(1),
			Long:    " It needs that operator, or the admins and two others. Let its servers drain first.",
			Example: `  mirrormesh operator remove "Example University" --key admin.key --output removal.json`,
		}, func(_ changeContext, arguments []string) (membership.Change, error) {
			return membership.Change{Kind: membership.RemoveOperator, Operator: arguments[0]}, nil
		}),
		attachDraftFlow(global, &cobra.Command{
			Use: "reinstate NAME", Short: "Let an operator vote and add servers again after an exclusion", Args: cobra.ExactArgs(1),
			Long: " It needs the admins.", Example: `  mirrormesh operator reinstate "Example University" --key admin.key`,
		}, func(_ changeContext, arguments []string) (membership.Change, error) {
			return membership.Change{Kind: membership.ReinstateOperator, Operator: arguments[0]}, nil
		}),
		attachDraftFlow(global, &cobra.Command{
			Use: "rotate-key NAME NEW_PUBLIC_KEY", Short: "Replace an operator's key", Args: cobra.ExactArgs(2),
			Long:    " It needs the new key, and either the old key or the admins and two other operators.",
			Example: `  mirrormesh operator rotate-key "Example University" $(mirrormesh keygen new.key) --key operator.key --key new.key`,
		}, func(_ changeContext, arguments []string) (membership.Change, error) {
			keys, err := parsePublicKeys(arguments[1])
			return membership.Change{Kind: membership.RotateOperatorKey, Operator: arguments[0], Keys: keys}, err
		}),
		attachDraftFlow(global, &cobra.Command{
			Use: "voting NAME on|off", Short: "Let an operator vote, or only store and serve files", Args: cobra.ExactArgs(2),
			Long:    " 'off' needs the operator, or the admins\nand two other operators. 'on' needs the operator and the admins.",
			Example: `  mirrormesh operator voting "Example Institute" off --key operator.key`,
		}, func(_ changeContext, arguments []string) (membership.Change, error) {
			if arguments[1] != "on" && arguments[1] != "off" {
				return membership.Change{}, newUsageError("%q must be on or off", arguments[1])
			}
			return membership.Change{Kind: membership.SetVoting, Operator: arguments[0], NonVoting: arguments[1] == "off"}, nil
		}),
		attachDraftFlow(global, &cobra.Command{
			Use: "prefix NAME PREFIX", Short: "Correct an operator's network prefix", Args: cobra.ExactArgs(2),
			Long:    " It needs the admins and two other operators. One prefix carries one vote.",
			Example: `  mirrormesh operator prefix "Example Institute" 192.0.2.0/24 --key admin.key --output prefix.json`,
		}, func(_ changeContext, arguments []string) (membership.Change, error) {
			return membership.Change{Kind: membership.SetOperatorPrefix, Operator: arguments[0], Prefix: arguments[1]}, nil
		}),
		attachDraftFlow(global, &cobra.Command{
			Use: "standby NAME SERVER...", Short: "Set the servers that may hold an operator's vote, in order", Args: cobra.MinimumNArgs(2),
			Long: " It needs the operator.", Example: `  mirrormesh operator standby "Example University" mirror-a mirror-b --key operator.key`,
		}, func(state changeContext, arguments []string) (membership.Change, error) {
			change := membership.Change{Kind: membership.SetVoterCandidates, Operator: arguments[0]}
			for _, reference := range arguments[1:] {
				server, err := state.findServer(reference)
				if err != nil {
					return change, err
				}
				change.Keys = append(change.Keys, server.Key)
			}
			return change, nil
		}),
	)
	return group
}

func newOperatorLimitsCommand(global *globalOptions) *cobra.Command {
	var capacity config.ByteSize
	var serverQuota int
	command := attachDraftFlow(global, &cobra.Command{
		Use: "limits NAME", Short: "Change an operator's capacity or server quota", Args: cobra.ExactArgs(1),
		Long:    " It needs the admins and the operator.",
		Example: `  mirrormesh operator limits "Example University" --capacity 20TB --key admin.key --output limits.json`,
	}, func(state changeContext, arguments []string) (membership.Change, error) {
		var current membership.Operator
		if index, ok := state.members.FindOperator(arguments[0]); ok {
			current = state.members.Operators[index]
		}
		return membership.Change{
			Kind: membership.SetOperatorLimits, Operator: arguments[0],
			CapacityBytes: cmp.Or(int64(capacity), current.CapacityBytes), ServerQuota: cmp.Or(serverQuota, current.ServerQuota),
		}, nil
	})
	command.Flags().Var(&capacity, "capacity", "the operator's total storage, such as 20TB")
	command.Flags().IntVar(&serverQuota, "server-quota", 0, "the largest `COUNT` of active servers")
	command.MarkFlagsOneRequired("capacity", "server-quota")
	return command
}

func newInviteCommand(global *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "invite FILE",
		Short: "Write a current archive file, to send to a new operator or to readers",
		Long: `Write an archive file with the newest epoch and current server URLs. It holds no secret.
Send it to a new operator, who runs 'mirrormesh join' and returns a request, or publish it for readers.`,
		Example: "  mirrormesh operator invite invitation.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := checkOutputFile(arguments[0]); err != nil {
				return err
			}
			return global.runWithClient(command.ErrOrStderr(), func(archive *client.Client) error {
				data, err := archive.FetchArchiveFile(command.Context())
				if err == nil {
					err = durable.WriteOutput(arguments[0], data)
				}
				if err != nil {
					return err
				}
				result := map[string]any{"file": arguments[0], "archive_id": archive.ArchiveID(), "epoch": archive.Epoch().Number}
				return global.printResult(command, result, func(output io.Writer) {
					printLine(output, "Wrote %s. Confirm the archive ID with the recipient by another channel:\n  %s", arguments[0], archive.ArchiveID())
					printLine(output, "The new operator then runs:\n  mirrormesh join DIRECTORY --archive %s --operator NAME --url URL --capacity SIZE", arguments[0])
				})
			})
		},
	}
}

type operatorRow struct {
	Name          string            `json:"name"`
	Key           signing.PublicKey `json:"key"`
	Prefix        string            `json:"prefix"`
	CapacityBytes int64             `json:"capacity_bytes"`
	ServerCount   int               `json:"server_count"`
	ServerQuota   int               `json:"server_quota"`
	Vote          string            `json:"vote"`
}

func newOperatorListCommand(global *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "List the operators and their votes", Example: "  mirrormesh operator list", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return global.runWithMembership(command, func(state changeContext) error {
				var rows []operatorRow
				for index, operator := range state.members.Operators {
					rows = append(rows, operatorRow{
						operator.Name, operator.Key, operator.Prefix, operator.CapacityBytes,
						len(state.members.ActiveServers(index)), operator.ServerQuota, describeVote(state.members, index),
					})
				}
				return global.printResult(command, map[string]any{"operators": rows}, func(output io.Writer) {
					printLine(output, "OPERATOR\tVOTE\tPREFIX\tCAPACITY\tSERVERS\tKEY")
					for _, row := range rows {
						printLine(output, "%s\t%s\t%s\t%s\t%d of %d\t%s",
							escapeText(row.Name), row.Vote, row.Prefix, formatBytes(row.CapacityBytes), row.ServerCount, row.ServerQuota, row.Key)
					}
				})
			})
		},
	}
}

func describeVote(members *membership.Membership, operatorIndex int) string {
	switch operator := members.Operators[operatorIndex]; {
	case operator.Removed:
		return "removed"
	case operator.HasVoter():
		return "votes"
	case operator.VoteBarred:
		return "barred"
	case operator.NonVoting:
		return "stores only"
	case !members.IsVoteEligible(operatorIndex):
		return "shares a prefix"
	case len(operator.VoterCandidates) == 0:
		return "no candidate"
	default:
		return "not yet claimed"
	}
}
