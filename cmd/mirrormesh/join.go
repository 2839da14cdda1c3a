package main

import (
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func init() { registerCommand(newJoinCommand) }

func newJoinCommand(global *globalOptions) *cobra.Command {
	var flags setupFlags
	command := &cobra.Command{
		Use:   "join DIRECTORY --archive FILE --operator NAME --url URL --capacity SIZE",
		Short: "Set up a new mirror of an existing archive",
		Long: `Set up a new mirror. DIRECTORY receives the server's configuration and key, and request.json.
A new operator also gets operator.key, and sends the request to the archive's owner.
An existing operator signs and submits the request itself. The server may start at once:
it waits until the request is certified, then fills its disk.`,
		Example: `  mirrormesh join /etc/mirrormesh --archive invitation.json --operator "Example Institute" \
      --url https://mirror.example.org --capacity 4TB --data-directory /mnt/disk/mirrormesh`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := flags.complete(arguments[0]); err != nil {
				return err
			}
			return global.runWithMembership(command, func(state changeContext) error { return runJoin(global, state, &flags, arguments[0]) })
		},
	}
	flags.register(command)
	return command
}

func runJoin(global *globalOptions, state changeContext, flags *setupFlags, directory string) error {
	ctx, serverKey := state.command.Context(), signing.GenerateKey()
	keys := map[string]signing.PrivateKey{serverKeyFileName: serverKey}
	change := membership.Change{Kind: membership.EditServers, Operator: flags.operator, Servers: []membership.NewServer{{Key: serverKey.Public(), Name: flags.serverName}}}
	var signers []signing.PrivateKey
	if _, isMember := state.members.FindOperator(flags.operator); !isMember {
		operatorKey := signing.GenerateKey()
		admission, err := flags.buildAdmission(ctx, operatorKey.Public(), serverKey.Public())
		if err != nil {
			return err
		}
		change, keys[operatorKeyFileName], signers = membership.Change{Kind: membership.AdmitOperator, Admission: &admission}, operatorKey, append(signers, operatorKey)
	}
	request, err := state.draftFile(change)
	if err == nil {
		err = membership.NewEditor(request.ArchiveID, state.archive.Epoch().Number+1, state.members).Preview(request.Change)
	}
	if err != nil {
		return err
	}
	archive, err := state.archive.FetchArchiveFile(ctx)
	request.SignedChange = request.Endorse(request.ArchiveID, signers...)
	if err == nil {
		err = flags.writeFiles(directory, map[string][]byte{archiveFileName: archive, requestFileName: request.Encode()}, keys)
	}
	if err != nil {
		return err
	}
	requestFile, configFile := filepath.Join(directory, requestFileName), filepath.Join(directory, configFileName)
	result := map[string]any{"archive_id": request.ArchiveID, "server_id": serverKey.Public(), "request_file": requestFile, "config_file": configFile}
	return global.printResult(state.command, result, func(output io.Writer) {
		printLine(output, "Prepared server %s\nfor archive %q with ID %s", serverKey.Public(), state.archive.ArchiveName(), request.ArchiveID)
		if len(signers) > 0 {
			printLine(output, "Send %s to the archive's owner. Move %s offline, with a backup.", requestFile, filepath.Join(directory, operatorKeyFileName))
		} else {
			printLine(output, "Submit the request with your operator key:\n  mirrormesh change submit %s --key operator.key", requestFile)
		}
		printLine(output, "Start the server:\n  %s", formatStartCommand(configFile))
	})
}
