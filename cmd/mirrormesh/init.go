package main

import (
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func init() { registerCommand(newInitCommand) }

type initFlags struct {
	setupFlags
	name           string
	admins         []string
	adminThreshold int
}

func newInitCommand(global *globalOptions) *cobra.Command {
	var flags initFlags
	command := &cobra.Command{
		Use:   "init DIRECTORY --name NAME --operator NAME --url URL --capacity SIZE",
		Short: "Create a new archive and its first server",
		Long: `Create a new archive and its first server. DIRECTORY receives the archive file, the server's
configuration and key, and the admin, operator and publisher keys. Move those three off the server.`,
		Example: `  mirrormesh init ./archive --name "Open Climate Data" --operator "Example University" \
      --url http://mirror.example.edu:8470 --capacity 4TB`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runInit(command, global, &flags, arguments[0])
		},
	}
	flags.register(command)
	command.Flags().StringVar(&flags.name, "name", "", "the archive's `NAME`")
	command.Flags().StringArrayVar(&flags.admins, "admin", nil, "an admin's `PUBLIC_KEY`; may be repeated (default: create admin.key)")
	command.Flags().IntVar(&flags.adminThreshold, "admin-threshold", 1, "the `COUNT` of admins that must sign a decision")
	cobra.CheckErr(command.MarkFlagRequired("name"))
	return command
}

func runInit(command *cobra.Command, global *globalOptions, flags *initFlags, directory string) error {
	if err := flags.complete(directory); err != nil {
		return err
	}
	operatorKey, serverKey, publisherKey := signing.GenerateKey(), signing.GenerateKey(), signing.GenerateKey()
	keys := map[string]signing.PrivateKey{operatorKeyFileName: operatorKey, serverKeyFileName: serverKey, "publisher.key": publisherKey}
	admins, err := parsePublicKeys(flags.admins...)
	if err != nil {
		return err
	}
	if len(admins) == 0 {
		keys["admin.key"] = signing.GenerateKey()
		admins = append(admins, keys["admin.key"].Public())
	}
	admission, err := flags.buildAdmission(command.Context(), operatorKey.Public(), serverKey.Public())
	if err != nil {
		return err
	}
	genesis, err := membership.NewGenesis(flags.name, membership.DefaultPolicy(), membership.Founding{
		Admins: admins, AdminThreshold: flags.adminThreshold,
		Publishers: []signing.PublicKey{publisherKey.Public()}, Operators: []membership.Admission{admission},
	})
	if err != nil {
		return withExitCode(exitUsage, err)
	}
	archive := trustfile.File{Genesis: genesis, ServerURLs: []string{flags.config.Public.URL}}
	if err := flags.writeFiles(directory, map[string][]byte{archiveFileName: archive.Encode()}, keys); err != nil {
		return err
	}
	configFile := filepath.Join(directory, configFileName)
	result := map[string]any{
		"archive_id": genesis.ArchiveID(), "server_id": serverKey.Public(),
		"archive_file": filepath.Join(directory, archiveFileName), "config_file": configFile,
	}
	return global.printResult(command, result, func(output io.Writer) {
		printLine(output, "Created archive %q with ID %s", flags.name, genesis.ArchiveID())
		printLine(output, "Every key in %s except %s belongs offline, with a backup.", directory, serverKeyFileName)
		printLine(output, "Start the first server:\n  %s", formatStartCommand(configFile))
	})
}
