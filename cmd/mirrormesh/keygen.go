package main

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func init() { registerCommand(newKeygenCommand) }

func newKeygenCommand(global *globalOptions) *cobra.Command {
	var showOnly bool
	command := &cobra.Command{
		Use:     "keygen FILE",
		Short:   "Create a private key file and print its public key",
		Example: "  mirrormesh keygen publisher.key\n  mirrormesh keygen --show publisher.key",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			createOrLoad := createKey
			if showOnly {
				createOrLoad = trustfile.LoadKey
			}
			key, err := createOrLoad(arguments[0])
			if err != nil {
				return err
			}
			return global.printResult(command, map[string]any{"public_key": key.Public()}, func(output io.Writer) {
				printLine(output, "%s", key.Public())
			})
		},
	}
	command.Flags().BoolVar(&showOnly, "show", false, "print the public key of an existing file")
	return command
}

// createKey writes a new key to path, which must not exist.
func createKey(path string) (signing.PrivateKey, error) {
	key := signing.GenerateKey()
	return key, trustfile.SaveKey(path, key)
}

func loadKeys(paths []string) ([]signing.PrivateKey, error) {
	var keys []signing.PrivateKey
	for _, path := range paths {
		key, err := trustfile.LoadKey(path)
		if err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	return keys, nil
}

func parsePublicKeys(texts ...string) ([]signing.PublicKey, error) {
	var keys []signing.PublicKey
	for _, text := range texts {
		key, err := signing.ParsePublicKey(text)
		if err != nil {
			return nil, newUsageError("%w; `mirrormesh keygen --show FILE` prints the public key of a key file", err)
		}
		keys = append(keys, key)
	}
	return keys, nil
}
