package main

import (
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/dialguard"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/cache"
)

func init() { registerCommand(newGatewayCommand) }

// gatewayManifestCacheBytes holds the whole manifest of several million files.
const gatewayManifestCacheBytes = 1 << 30

type gatewayOptions struct {
	public                           config.Public
	adminAddress                     string
	cacheSize                        cacheSize
	redirects                        bool
	region, regionMapFile, geoIPFile string
}

func (o *gatewayOptions) validate() error {
	if !o.redirects && (o.region != "" || o.regionMapFile != "" || o.geoIPFile != "") {
		return newUsageError("--region, --region-map and --geoip require --redirect")
	}
	if (o.public.CertificateFile == "") != (o.public.KeyFile == "") {
		return newUsageError("--tls-certificate and --tls-key require each other")
	}
	return nil
}

func newGatewayCommand(global *globalOptions) *cobra.Command {
	var options gatewayOptions
	command := &cobra.Command{
		Use:   "gateway",
		Short: "Serve the archive over HTTP and S3 on this machine, verifying every byte",
		Long: `gateway lets curl, wget, rclone, S3 clients and browsers read the archive without trusting any mirror.
It verifies each path against a certified epoch and each byte against the file's hash.
It is also the site cache of every client whose MIRRORMESH_SITE_CACHE has its URL.

With --redirect it is the archive's stable address instead: it sends each download to a near,
verified mirror. A redirected client trusts that mirror, unless it checks the hash itself.`,
		Example: `  mirrormesh gateway --listen 127.0.0.1:8080 &
  curl -O http://127.0.0.1:8080/files/surveys/2026/results.csv

  mirrormesh gateway --redirect --listen :443 --tls-certificate chain.pem --tls-key key.pem`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := options.validate(); err != nil {
				return err
			}
			surviveClosedLog()
			global.manifestCacheBytes = gatewayManifestCacheBytes
			if options.redirects {
				global.siteCacheURL = model.NoSiteCache
			}
			return global.runWithClient(command.ErrOrStderr(), func(archive *client.Client) error {
				return runGateway(command, global, &options, archive)
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.public.Listen, "listen", "127.0.0.1:8080", "`ADDRESS` to listen on, as HOST:PORT")
	flags.StringVar(&options.adminAddress, "admin-listen", "", "private `ADDRESS` for /metrics and profiles, as HOST:PORT")
	addCacheFlag(command, &options.cacheSize)
	flags.StringVar(&options.public.CertificateFile, "tls-certificate", "", "PEM `FILE` with the certificate chain for HTTPS; reloaded when it changes")
	flags.StringVar(&options.public.KeyFile, "tls-key", "", "PEM `FILE` with the key of that certificate")
	flags.StringSliceVar(&options.public.TrustedProxies, "trusted-proxy", nil, "CIDR `PREFIX` of a proxy whose X-Forwarded-For names the reader")
	flags.BoolVar(&options.redirects, "redirect", false, "redirect downloads to mirrors instead of verifying and relaying them")
	flags.StringVar(&options.regionMapFile, "region-map", "", "`FILE` of rules such as '192.0.2.0/24 eu', 'country:JP asia' and 'continent:NA us'")
	flags.StringVar(&options.geoIPFile, "geoip", "", "MaxMind-format database `FILE` for the country and continent rules")
	flags.StringVar(&options.region, "region", "", "`REGION` of the readers that no rule matches (default: the nearest to this host)")
	return command
}

// configureResponseFiles gives a gateway 128 MiB for the temporary files of responses. It caches no piece there.
func configureResponseFiles() cache.Config {
	directory := findCacheDirectory()
	if os.MkdirAll(directory, 0o700) != nil {
		return cache.Config{} // Such responses are then sent in small parts.
	}
	return cache.Config{Directory: filepath.Join(directory, "pieces"), GetSpareBytes: func() int64 { return 256 << 20 }}
}

// openSiteHandler returns the handler that serves other clients, and a function that ends it. It always reads from the mirrors,
// since MIRRORMESH_SITE_CACHE may name this gateway.
func openSiteHandler(global globalOptions, cache *client.Cache, size cacheSize, diagnostics io.Writer) (_ http.Handler, closeClient func() error, err error) {
	if os.Getenv(model.SiteCacheVariable) == "" {
		return client.NewSiteHandler(cache), func() error { return nil }, nil
	}
	global.siteCacheURL = model.NoSiteCache
	archive, err := global.openClient(diagnostics)
	if err != nil {
		return nil, nil, err
	}
	if cache, err = openCache(archive, size, diagnostics); err != nil {
		return nil, nil, errors.Join(err, archive.Close())
	}
	return client.NewSiteHandler(cache), archive.Close, nil
}

// listServerURLs returns --server, if it is set, and then the servers of the archive file, with the guard that trusts them.
func listServerURLs(global *globalOptions, archive *client.Client) ([]string, *dialguard.Guard, error) {
	path, err := global.requireArchiveFile()
	if err != nil {
		return nil, nil, err
	}
	file, err := trustfile.Load(path)
	if err != nil {
		return nil, nil, err
	}
	guard := dialguard.New(file.ServerURLs, global.serverURL)
	guard.ListVoterPrefixes = archive.ListVoterPrefixes
	if global.serverURL == "" {
		return file.ServerURLs, guard, nil
	}
	return append([]string{global.serverURL}, file.ServerURLs...), guard, nil
}
