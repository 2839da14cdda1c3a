package main

import (
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func init() { registerCommand(newJoinCommand) }

type joinFlags struct {
	setupFlags
	isNonVoting bool
}

func newJoinCommand(global *globalOptions) *cobra.Command {
	var flags joinFlags
	command := &cobra.Command{
		Use:   "join DIRECTORY --archive FILE --operator NAME --url URL --capacity SIZE",
		Short: "Set up a new mirror of an existing archive",
		Long: `Set up a new mirror. DIRECTORY receives the server's configuration and key, and request.json.
A new operator also gets operator.key, and sends the request to the archive's owner.
An existing operator signs and submits the request itself. The server may start at once:
it waits until the request is certified, then fills its disk.`,
		Example: `  mirrormesh join /etc/mirrormesh --archive invitation.json --operator "Example Institute" \
      --url https://mirror.example.org --capacity 4TB --region eu --link-mbit 1000 \
      --data-directory /mnt/disk/mirrormesh`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := flags.complete(arguments[0]); err != nil {
				return err
			}
			return global.runWithMembership(command, func(state changeContext) error { return runJoin(global, state, &flags, arguments[0]) })
		},
	}
	flags.register(command)
	command.Flags().BoolVar(&flags.isNonVoting, "no-vote", false, "store and serve files without voting, so that publishing continues while this operator is offline and two others are online")
	return command
}

// buildRequest returns the change that adds the server with serverKey. For a new operator it also
// returns that operator's key, which must sign the change.
func (f *joinFlags) buildRequest(state changeContext, serverKey signing.PublicKey) (change membership.Change, signers []signing.PrivateKey, err error) {
	if err := f.requireLocation(state.members.Regions); err != nil {
		return change, nil, err
	}
	server := f.applyTo(membership.NewServer{Key: serverKey, Name: f.serverName})
	if !state.members.HasFormat(2) {
		server.CapacityBytes = 0
	}
	if _, isMember := state.members.FindOperator(f.operator); isMember {
		if f.isNonVoting {
			return change, nil, newUsageError("--no-vote is for a new operator; use `mirrormesh operator voting` for %q", f.operator)
		}
		return membership.Change{Kind: membership.EditServers, Operator: f.operator, Servers: []membership.NewServer{server}}, nil, nil
	}
	operatorKey := signing.GenerateKey()
	admission, err := f.buildAdmission(state.command.Context(), operatorKey.Public(), server)
	admission.NonVoting = f.isNonVoting
	return membership.Change{Kind: membership.AdmitOperator, Admission: &admission}, []signing.PrivateKey{operatorKey}, err
}

func runJoin(global *globalOptions, state changeContext, flags *joinFlags, directory string) error {
	directory, err := resolveParentSegments(directory)
	if err != nil {
		return err
	}
	ctx, serverKey := state.command.Context(), signing.GenerateKey()
	change, signers, err := flags.buildRequest(state, serverKey.Public())
	if err != nil {
		return err
	}
	keys := map[string]signing.PrivateKey{serverKeyFileName: serverKey}
	if len(signers) > 0 {
		keys[operatorKeyFileName] = signers[0]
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
		err = flags.writeFiles(directory, request.ArchiveID, map[string][]byte{archiveFileName: archive, requestFileName: request.Encode()}, keys)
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
