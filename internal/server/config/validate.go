package config

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/blocklist"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/inbound"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

// Validate reports every invalid key, and removes a trailing slash from the public URL.
func (c *Config) Validate() error {
	var problems []error
	report := func(key string, err error) {
		if err != nil {
			problems = append(problems, fmt.Errorf("%s: %w", key, err))
		}
	}
	for _, required := range [][2]string{{"archive_file", c.ArchiveFile}, {"key_file", c.KeyFile}, {"data_directory", c.DataDirectory}} {
		if required[1] == "" {
			report(required[0], errors.New("a path is required"))
		}
	}
	if isInside(c.KeyFile, c.DataDirectory) {
		report("key_file", fmt.Errorf("%s must be outside data_directory, so that replacing the disk keeps the key", c.KeyFile))
	}
	for _, directory := range c.Storage.AdoptDirectories {
		if isInside(directory, c.DataDirectory) || isInside(c.DataDirectory, directory) {
			report("storage.adopt_directories", fmt.Errorf("%s must not overlap data_directory", directory))
		}
	}
	report("storage.disks", c.validateDisks())
	for _, directory := range c.Storage.DrainingDisks {
		if directory != filepath.Clean(c.DataDirectory) && !slices.Contains(c.Storage.Disks, directory) {
			report("storage.draining_disks", fmt.Errorf("%s must be data_directory or in storage.disks", directory))
		}
	}
	_, err := c.ParseLogLevel()
	report("log_level", err)
	if c.LogFormat != "text" && c.LogFormat != "json" {
		report("log_format", fmt.Errorf("%q must be text or json", c.LogFormat))
	}
	report("public.listen", validateAddress(c.Public.Listen, false))
	report("peer.listen", validateAddress(c.Peer.Listen, false))
	report("admin.listen", validateAddress(c.Admin.Listen, false))
	report("peer.address", validateAddress(c.Peer.Address, true))
	c.Public.URL, err = trustfile.ParseServerURL(c.Public.URL)
	report("public.url", err)
	_, err = c.Public.ParseTrustedProxies()
	report("public.trusted_proxies", err)
	_, err = blocklist.Parse(c.Public.Blocked)
	report("public.blocked", err)
	report("public", c.Public.validateTLS())
	// A TOML integer is stored without passing through ByteSize.UnmarshalText.
	reportSize := func(key string, size, minimum ByteSize) {
		if size < minimum {
			report(key, fmt.Errorf("%d must be at least %d", size, minimum))
		}
	}
	reportSize("public.bytes_per_second", c.Public.BytesPerSecond, 0)
	reportSize("public.bytes_per_month", c.Public.BytesPerMonth, 0)
	reportSize("storage.quota", c.Storage.Quota, 0)
	if c.Storage.ReceiveBytesPerSecond != 0 {
		reportSize("storage.receive_bytes_per_second", c.Storage.ReceiveBytesPerSecond, inbound.MinBytesPerSecond)
	}
	reportSize("storage.scrub_bytes_per_second", c.Storage.ScrubBytesPerSecond, 1)
	reportSize("cache.size", c.Cache.Size, 0)
	return errors.Join(problems...)
}

// ParseLogLevel returns LogLevel as a level.
func (c *Config) ParseLogLevel() (slog.Level, error) {
	var level slog.Level
	if level.UnmarshalText([]byte(c.LogLevel)) != nil {
		return 0, fmt.Errorf("%q must be debug, info, warn or error", c.LogLevel)
	}
	return level, nil
}

// ParseTrustedProxies returns TrustedProxies as prefixes.
func (p Public) ParseTrustedProxies() ([]netip.Prefix, error) {
	var prefixes []netip.Prefix
	for _, text := range p.TrustedProxies {
		prefix, err := netip.ParsePrefix(text)
		if err != nil {
			return nil, fmt.Errorf("%q must be a CIDR prefix, such as 127.0.0.1/32", text)
		}
		prefixes = append(prefixes, prefix)
	}
	return prefixes, nil
}

func (p Public) validateTLS() error {
	switch {
	case (p.CertificateFile == "") != (p.KeyFile == ""):
		return errors.New("certificate_file and key_file must be set together")
	case p.CertificateFile != "" && p.ACMEDirectory != "":
		return errors.New("set certificate_file or acme_directory, not both")
	case (p.CertificateFile != "" || p.ACMEDirectory != "") && strings.HasPrefix(p.URL, "http:"):
		return fmt.Errorf("url=%s must start with https:// when the listener uses TLS", p.URL)
	}
	return nil
}

func validateAddress(address string, isDialed bool) error {
	host, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil {
		return fmt.Errorf("%q must have the form HOST:PORT, with an IPv6 host in brackets", address)
	}
	if isDialed && (host == "" || net.ParseIP(host).IsUnspecified()) {
		return fmt.Errorf("%q must name a host that other servers can dial", address)
	}
	return nil
}

func isInside(path, directory string) bool {
	relative, err := filepath.Rel(directory, path)
	return path != "" && directory != "" && err == nil && filepath.IsLocal(relative)
}

func (c *Config) validateDisks() error {
	if len(c.Storage.Disks) > objectstore.MaxDiskCount {
		return fmt.Errorf("diskCount=%d must be at most %d", len(c.Storage.Disks), objectstore.MaxDiskCount)
	}
	others := append([]string{c.DataDirectory, c.KeyFile}, c.Storage.AdoptDirectories...)
	for _, directory := range c.Storage.Disks {
		if !filepath.IsAbs(directory) {
			return fmt.Errorf("%q must be a directory", directory)
		}
		if index := slices.IndexFunc(others, func(other string) bool { return isInside(directory, other) || isInside(other, directory) }); index >= 0 {
			return fmt.Errorf("%s must not overlap %s", directory, others[index])
		}
		others = append(others, directory)
	}
	return nil
}
