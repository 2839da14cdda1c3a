package testnet

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// RunProduct runs `mirrormesh --archive FILE ARGUMENTS...` and returns its standard output. The
// error holds its standard error, and wraps an [exec.ExitError] with its exit code.
func (n *Network) RunProduct(ctx context.Context, arguments ...string) ([]byte, error) {
	state := n.State()
	command := exec.CommandContext(ctx, filepath.Join(state.BinaryDirectory, ProductBinaryName), arguments...)
	command.Env = append(os.Environ(), "MIRRORMESH_ARCHIVE="+state.ArchiveFile, "MIRRORMESH_CACHE="+filepath.Join(n.directory, "client-cache"))
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		return output, fmt.Errorf("mirrormesh %s: %w: %s", strings.Join(arguments, " "), err, bytes.TrimSpace(stderr.Bytes()))
	}
	return output, nil
}

// Publish saves the file or directory source under archivePath, with the network's publisher key.
func (n *Network) Publish(ctx context.Context, source, archivePath string, flags ...string) ([]byte, error) {
	return n.RunProduct(ctx, append([]string{"publish", source, "--as", archivePath, "--key", n.State().PublisherKey}, flags...)...)
}
