package main

import (
	"cmp"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func init() { registerCommand(newInitCommand) }

const (
	publisherKeyFileName = "publisher.key"
	maxPolicyFileBytes   = 64 << 10
	// maxFirstRevision keeps every revision exact in a JSON number.
	maxFirstRevision      = 1 << 52
	firstRevisionVariable = "MIRRORMESH_TEST_FIRST_REVISION"
)

type initFlags struct {
	setupFlags
	name           string
	admins         []string
	adminThreshold int
	keyDirectory   string
	policyFile     string
	regions        string
	address        string
}

func newInitCommand(global *globalOptions) *cobra.Command {
	var flags initFlags
	command := &cobra.Command{
		Use:   "init DIRECTORY --name NAME --operator NAME --url URL --capacity SIZE",
		Short: "Create a new archive and its first server",
		Long: `Create a new archive and its first server. DIRECTORY receives the archive file, the server's
configuration and key, and the admin, operator and publisher keys. Move those three off the server.`,
		Example: `  mirrormesh init ./archive --name "Open Climate Data" --operator "Example University" \
      --url http://mirror.example.edu:8470 --capacity 4TB --regions eu,us,asia,oc --region eu --link-mbit 1000`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runInit(command, global, &flags, arguments[0])
		},
	}
	flags.register(command)
	command.Flags().StringVar(&flags.name, "name", "", "the archive's `NAME`")
	command.Flags().StringArrayVar(&flags.admins, "admin", nil, "an admin's `PUBLIC_KEY`; may be repeated (default: create admin.key)")
	command.Flags().IntVar(&flags.adminThreshold, "admin-threshold", 1, "the `COUNT` of admins that must sign a decision")
	command.Flags().StringVar(&flags.keyDirectory, "keys", "", "copy operator.key, server.key and publisher.key from `DIRECTORY` (default: create them)")
	command.Flags().StringVar(&flags.policyFile, "policy", "", "a JSON `FILE` with the protocol parameters that differ from the defaults, for test archives")
	command.Flags().StringVar(&flags.regions, "regions", "", "the archive's `REGIONS`, such as eu,us,asia,oc; each gets a copy of every file (default: --region)")
	command.Flags().StringVar(&flags.address, "address", "", "the archive's stable `URL`, which outlives any mirror")
	cobra.CheckErr(command.MarkFlagRequired("name"))
	return command
}

// obtainKeys returns the founder's keys by file name.
func (f *initFlags) obtainKeys() (map[string]signing.PrivateKey, error) {
	keys := map[string]signing.PrivateKey{}
	for _, name := range []string{operatorKeyFileName, serverKeyFileName, publisherKeyFileName} {
		if f.keyDirectory == "" {
			keys[name] = signing.GenerateKey()
			continue
		}
		key, err := trustfile.LoadKey(filepath.Join(f.keyDirectory, name))
		if err != nil {
			return nil, err
		}
		keys[name] = key
	}
	return keys, nil
}

func (f *initFlags) loadPolicy() (membership.Policy, error) {
	policy := membership.DefaultPolicy()
	if f.policyFile == "" {
		return policy, nil
	}
	data, err := textfile.Read(f.policyFile, maxPolicyFileBytes)
	if err != nil {
		return policy, err
	}
	if err := textfile.DecodeJSON(data, &policy, true); err != nil {
		return policy, newUsageError("--policy %s: %w", f.policyFile, err)
	}
	return policy, nil
}

// drawFirstRevision returns the first admin revision of a genesis without a new key. It makes the archive's
// ID unique, in a field that every release reads. The test network, which derives the ID, sets the variable.
func drawFirstRevision() (uint64, error) {
	text, isSet := os.LookupEnv(firstRevisionVariable)
	if !isSet {
		return 1 + rand.Uint64N(maxFirstRevision), nil
	}
	revision, err := strconv.ParseUint(text, 10, 64)
	if err != nil || revision > maxFirstRevision {
		return 0, newUsageError("%s=%q must be a whole number up to %d", firstRevisionVariable, text, uint64(maxFirstRevision))
	}
	return revision, nil
}

func runInit(command *cobra.Command, global *globalOptions, flags *initFlags, directory string) error {
	directory, err := resolveParentSegments(directory)
	if err != nil {
		return err
	}
	if err := flags.complete(directory); err != nil {
		return err
	}
	keys, err := flags.obtainKeys()
	if err != nil {
		return err
	}
	operatorKey, serverKey, publisherKey := keys[operatorKeyFileName], keys[serverKeyFileName], keys[publisherKeyFileName]
	policy, err := flags.loadPolicy()
	if err != nil {
		return err
	}
	admins, err := parsePublicKeys(flags.admins...)
	if err != nil {
		return err
	}
	if len(admins) == 0 {
		keys["admin.key"] = signing.GenerateKey()
		admins = append(admins, keys["admin.key"].Public())
	}
	regions := parseRegions(cmp.Or(flags.regions, flags.region))
	if err := flags.requireLocation(regions); err != nil {
		return err
	}
	server := flags.applyTo(membership.NewServer{Key: serverKey.Public(), Name: flags.serverName})
	admission, err := flags.buildAdmission(command.Context(), operatorKey.Public(), server)
	if err != nil {
		return err
	}
	genesis, err := membership.NewGenesis(flags.name, policy, membership.Founding{
		Admins: admins, AdminThreshold: flags.adminThreshold, Regions: regions, Address: strings.TrimRight(flags.address, "/"),
		Publishers: []signing.PublicKey{publisherKey.Public()}, Operators: []membership.Admission{admission},
	})
	if err != nil {
		return withExitCode(exitUsage, err)
	}
	if flags.keyDirectory != "" && len(flags.admins) > 0 {
		if genesis.Members.AdminRevision, err = drawFirstRevision(); err != nil {
			return err
		}
	}
	archive := trustfile.File{Genesis: genesis, ServerURLs: []string{flags.config.Public.URL}}
	publicFiles := map[string][]byte{archiveFileName: archive.Encode()}
	if err := flags.writeFiles(directory, genesis.ArchiveID(), publicFiles, keys); err != nil {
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
		if len(regions) == 0 {
			printLine(output, "The archive has no regions. To keep a copy near every reader, add them with `mirrormesh admin regions`.")
		}
		printLine(output, "Start the first server:\n  %s", formatStartCommand(configFile))
	})
}
