package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/governance"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/volume"
)

// The files that init and join write into their directory.
const (
	archiveFileName     = "archive.json"
	configFileName      = "config.toml"
	serverKeyFileName   = "server.key"
	operatorKeyFileName = "operator.key"
	requestFileName     = "request.json"
)

// systemDataDirectory is one level below the mount point of a data disk, so that it is missing when that disk is.
const systemDataDirectory = "/var/lib/mirrormesh/data"

// setupFlags describe a new server and its operator, for init and join.
type setupFlags struct {
	profileFlags
	config               config.Config
	operator, serverName string
	prefix               string
	serverQuota          int
}

func (f *setupFlags) register(command *cobra.Command) {
	f.config = config.Default()
	f.config.ArchiveFile, f.config.KeyFile = archiveFileName, serverKeyFileName
	flags := command.Flags()
	flags.StringVar(&f.operator, "operator", "", "the `NAME` of the institution that runs this server")
	flags.StringVar(&f.config.Public.URL, "url", "", "the public `URL` of this server")
	f.profileFlags.register(command)
	flags.Lookup("capacity").Usage += "; also its disk quota"
	flags.StringVar(&f.serverName, "server-name", "", "this server's `NAME` (default: the host of --url)")
	flags.StringVar(&f.config.DataDirectory, "data-directory", "", "the `DIRECTORY` for objects and state, below a mount point and not at one (default: DIRECTORY/data; for /etc/mirrormesh, "+systemDataDirectory+")")
	flags.StringVar(&f.config.Public.Listen, "listen", "", "the public listener's `ADDRESS` (default: the port of --url, else :8470)")
	flags.StringVar(&f.config.Peer.Address, "peer-address", "", "the `HOST:PORT` that other servers dial (default: the host of --url, port 8471)")
	flags.StringVar(&f.config.Admin.Listen, "admin-listen", f.config.Admin.Listen, "the admin listener's `ADDRESS`")
	flags.StringVar(&f.prefix, "prefix", "", "the operator's network `PREFIX`, a /24 or /48 (default: that of the peer address)")
	flags.StringArrayVar(&f.config.Storage.AdoptDirectories, "adopt", nil, "an existing copy of the files to serve in place, so that they are not downloaded: a `DIRECTORY`")
	flags.IntVar(&f.serverQuota, "server-quota", 8, "the largest `COUNT` of servers that the operator may run")
	for _, name := range []string{"operator", "url", "capacity"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

// complete fills in the defaults and validates the configuration, before any file is written.
func (f *setupFlags) complete(directory string) error {
	if _, err := os.Stat(filepath.Join(directory, configFileName)); err == nil {
		return fmt.Errorf("%s already has a %s; use another directory", directory, configFileName)
	}
	settings := &f.config
	if _, err := trustfile.ParseServerURL(settings.Public.URL); err != nil {
		return newUsageError("--url: %w", err)
	}
	publicURL, err := url.Parse(settings.Public.URL)
	if err != nil {
		return err
	}
	f.serverName = cmp.Or(f.serverName, publicURL.Hostname())
	if settings.Public.Listen == "" {
		settings.Public.Listen = config.Default().Public.Listen
		if publicURL.Port() != "" {
			settings.Public.Listen = ":" + publicURL.Port()
		}
	}
	settings.Peer.Address = cmp.Or(settings.Peer.Address, publicURL.Hostname())
	_, peerPort, err := net.SplitHostPort(settings.Peer.Address)
	if err != nil {
		peerPort = settings.Peer.Listen[1:]
		settings.Peer.Address = net.JoinHostPort(settings.Peer.Address, peerPort)
	}
	settings.Peer.Listen, settings.Storage.Quota = ":"+peerPort, f.capacity
	if address, err := netip.ParseAddr(publicURL.Hostname()); err == nil && address.IsLoopback() {
		bindToHost(address.String(), &settings.Peer.Listen)
		if strings.HasPrefix(settings.Public.Listen, ":") { // Otherwise --listen names a host.
			bindToHost(address.String(), &settings.Public.Listen)
		}
		if settings.Admin.Listen == config.Default().Admin.Listen {
			bindToHost(address.String(), &settings.Admin.Listen)
		}
	}
	if settings.DataDirectory == "" && isSystemDirectory(directory) {
		settings.DataDirectory = systemDataDirectory
	} else if settings.DataDirectory == "" {
		settings.DataDirectory = "data"
	} else {
		settings.DataDirectory, err = makeAbsolute(settings.DataDirectory)
		if err != nil {
			return err
		}
	}
	for index, directory := range settings.Storage.AdoptDirectories {
		settings.Storage.AdoptDirectories[index], err = makeAbsolute(directory)
		if err != nil {
			return err
		}
	}
	return withExitCode(exitUsage, settings.Validate())
}

// isSystemDirectory reports whether directory is the one whose configuration the systemd unit reads.
func isSystemDirectory(directory string) bool {
	configFile, err := filepath.Abs(filepath.Join(directory, configFileName))
	return err == nil && configFile == defaultConfigFile
}

// formatStartCommand names the systemd unit where that applies: a server that root starts by hand
// leaves files that the service account cannot open.
func formatStartCommand(configFile string) string {
	if isSystemDirectory(filepath.Dir(configFile)) {
		return "sudo systemctl enable --now mirrormesh"
	}
	return "mirrormesh serve --config " + configFile
}

// bindToHost moves listeners to host, so that a server with a loopback URL is not reachable from outside.
func bindToHost(host string, listenAddresses ...*string) {
	for _, address := range listenAddresses {
		if _, port, err := net.SplitHostPort(*address); err == nil {
			*address = net.JoinHostPort(host, port)
		}
	}
}

// buildAdmission returns the admission of a new operator with this one server.
func (f *setupFlags) buildAdmission(ctx context.Context, operatorKey signing.PublicKey, server membership.NewServer) (membership.Admission, error) {
	if f.prefix == "" {
		host, _, _ := net.SplitHostPort(f.config.Peer.Address) // Validated by complete.
		prefix, err := governance.FindPrefix(ctx, net.DefaultResolver, host)
		if err != nil {
			return membership.Admission{}, fmt.Errorf("find the network prefix of %s: %w; pass --prefix with the /24 or /48 of the address that other servers dial", host, err)
		}
		f.prefix = prefix
	}
	return membership.Admission{
		Key: operatorKey, Name: f.operator, Prefix: f.prefix, CapacityBytes: int64(f.capacity), ServerQuota: f.serverQuota,
		Servers: []membership.NewServer{server},
	}, nil
}

// writeFiles creates the server's directory. The configuration is last, and no key is ever replaced.
func (f *setupFlags) writeFiles(directory string, archiveID signing.Hash, publicFiles map[string][]byte, keys map[string]signing.PrivateKey) error {
	dataDirectory := f.config.DataDirectory
	if !filepath.IsAbs(dataDirectory) {
		dataDirectory = filepath.Join(directory, dataDirectory)
	}
	if err := volume.CheckOwnership(dataDirectory); err != nil {
		return err
	}
	for name := range keys {
		if _, err := os.Lstat(filepath.Join(directory, name)); !errors.Is(err, fs.ErrNotExist) {
			return cmp.Or(err, fmt.Errorf("%s already has a %s; use another directory", directory, name))
		}
	}
	if existing, err := trustfile.Load(filepath.Join(directory, archiveFileName)); err == nil && existing.ArchiveID != archiveID {
		return fmt.Errorf("%s already has the %s of another archive, with ID %s; use another directory", directory, archiveFileName, existing.ArchiveID)
	}
	_, statErr := os.Stat(dataDirectory)
	err := errors.Join(os.MkdirAll(directory, 0o755), os.MkdirAll(dataDirectory, 0o755))
	if err == nil && errors.Is(statErr, fs.ErrNotExist) && isSystemDirectory(directory) {
		err = assignToServiceAccount(dataDirectory)
	}
	for name, key := range keys {
		if err == nil {
			err = trustfile.SaveKey(filepath.Join(directory, name), key)
		}
	}
	if err == nil {
		keyFile := filepath.Join(directory, serverKeyFileName)
		anchorDirectory := filepath.Dir(trustfile.GetAnchorPath(keyFile))
		err = errors.Join(copyOwner(dataDirectory, keyFile), durable.MakeDirectory(anchorDirectory), copyOwner(dataDirectory, anchorDirectory))
	}
	for name, data := range publicFiles {
		if err == nil {
			err = durable.WriteFile(filepath.Join(directory, name), data, 0o644)
		}
	}
	if err == nil {
		err = createAnchor(directory)
	}
	if err == nil {
		err = durable.CreateFile(filepath.Join(directory, configFileName), f.config.Encode(), 0o644)
	}
	return err
}

// createAnchor records that the server key in directory has signed nothing. Only the creation of that key may
// do so, or a server that has lost its data would count as intact.
func createAnchor(directory string) error {
	archive, err := trustfile.Load(filepath.Join(directory, archiveFileName))
	if err != nil {
		return err
	}
	return trustfile.NewAnchor(archive.Genesis).Save(trustfile.GetAnchorPath(filepath.Join(directory, serverKeyFileName)))
}
