// Package config reads and validates a server's TOML configuration.
//
// Invariant: a [Config] returned by [Load] is complete and valid, and its paths are absolute.
package config

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const maxFileBytes = 4 << 20

// Config is a server's configuration. The comment tags become the comments of an encoded file.
type Config struct {
	ArchiveFile   string  `toml:"archive_file" comment:"The archive file from the archive's owner. Relative paths start at this file's directory."`
	KeyFile       string  `toml:"key_file" comment:"This server's private key. Never run two servers with one key."`
	DataDirectory string  `toml:"data_directory" comment:"Objects and state. If it is empty the server refills it; if it is missing the server waits. So put it below a mount point, not at one."`
	LogLevel      string  `toml:"log_level" comment:"debug, info, warn or error."`
	LogFormat     string  `toml:"log_format" comment:"text or json."`
	StateHook     string  `toml:"state_hook" comment:"A program to run when this server's state changes, with MIRRORMESH_STATE, _REASON and _REMEDY set."`
	EventHook     string  `toml:"event_hook,omitempty" comment:"A program to run for each event of the archive, with MIRRORMESH_EVENT and MIRRORMESH_EVENT_TEXT set."`
	Public        Public  `toml:"public" comment:"The listener for readers and publishers."`
	Peer          Peer    `toml:"peer" comment:"The listener for other servers. It uses mutual TLS, so it cannot be behind an HTTP proxy."`
	Admin         Admin   `toml:"admin" comment:"Metrics, health checks, profiles and local commands. Only local commands are authenticated."`
	Storage       Storage `toml:"storage" comment:"This section reloads on SIGHUP."`
	Cache         Cache   `toml:"cache"`
}

// Public configures the public listener.
type Public struct {
	Listen          string   `toml:"listen"`
	URL             string   `toml:"url" comment:"The URL that readers use, with its path prefix if a proxy adds one."`
	CertificateFile string   `toml:"certificate_file" comment:"HTTPS from a PEM certificate chain and its key. Both reload when they change."`
	KeyFile         string   `toml:"key_file"`
	ACMEDirectory   string   `toml:"acme_directory" comment:"HTTPS by ACME: the authority's directory URL. Setting it accepts the authority's terms."`
	ACMEEmail       string   `toml:"acme_email"`
	TrustedProxies  []string `toml:"trusted_proxies" comment:"CIDR prefixes whose X-Forwarded-For header is believed."`
	BytesPerSecond  ByteSize `toml:"bytes_per_second" comment:"Caps on the bytes sent to readers, such as '50 MB' and '10 TB'; '0' is no cap. Audits are exempt."`
	BytesPerMonth   ByteSize `toml:"bytes_per_month"`
	RedirectAtCap   bool     `toml:"redirect_at_cap" comment:"When busy or at a cap, redirect curl and wget to another audited holder instead of refusing them. Off, because they cannot verify that holder's bytes. Turn it on if scripts that do not retry matter more. See journal/review.md."`
	Blocked         []string `toml:"blocked" comment:"Paths, directories (ending in /) and blake3:HEX IDs that this server refuses with 451. Reloads on SIGHUP."`
}

// Peer configures the peer listener.
type Peer struct {
	Listen         string              `toml:"listen"`
	Address        string              `toml:"address" comment:"The HOST:PORT that other servers dial."`
	BlockedServers []signing.PublicKey `toml:"blocked_servers" comment:"IDs of servers that this one neither dials nor accepts. Reloads on SIGHUP."`
}

// Admin configures the admin listener.
type Admin struct {
	Listen string `toml:"listen"`
}

// Storage configures the object store.
type Storage struct {
	Quota                 ByteSize `toml:"quota" comment:"The most that objects and temporary files may occupy in data_directory, such as '4 TB'; '0' is the whole disk less a reserve."`
	ReceiveBytesPerSecond ByteSize `toml:"receive_bytes_per_second" comment:"A cap on the files received by repair, upload and cache together, such as '10 MB'; '0' is no cap."`
	ScrubBytesPerSecond   ByteSize `toml:"scrub_bytes_per_second" comment:"The read rate of the background check of every object."`
	AdoptDirectories      []string `toml:"adopt_directories" comment:"Existing trees to serve from without copying. They are never modified."`
	Disks                 []string `toml:"disks,omitempty" comment:"Directories on further disks, which 'mirrormesh disk add' has prepared."`
	DrainingDisks         []string `toml:"draining_disks,omitempty" comment:"Those of disks and data_directory whose objects move to the others."`
}

// listDirectoryKeys returns the lists of directories, by key.
func (s Storage) listDirectoryKeys() map[string][]string {
	return map[string][]string{"adopt_directories": s.AdoptDirectories, "disks": s.Disks, "draining_disks": s.DrainingDisks}
}

// Cache configures the gateway's cache.
type Cache struct {
	Size ByteSize `toml:"size" comment:"Spare disk space for popular files that other servers hold."`
}

// Default returns the values of the keys that a file may omit.
func Default() Config {
	return Config{
		LogLevel: "info", LogFormat: "text",
		Public:  Public{Listen: ":8470"},
		Peer:    Peer{Listen: ":8471"},
		Admin:   Admin{Listen: "127.0.0.1:8472"},
		Storage: Storage{ScrubBytesPerSecond: 4 << 20},
		Cache:   Cache{Size: 256 << 20},
	}
}

// Encode returns c as a commented TOML file.
func (c Config) Encode() []byte {
	data, err := toml.Marshal(c)
	if err != nil {
		panic(err) // Every field has a TOML form.
	}
	return data
}

// Load reads path over the defaults. An unknown key is an error that names its line.
func Load(path string) (Config, error) {
	data, err := textfile.Read(path, maxFileBytes)
	if err != nil {
		return Config{}, fmt.Errorf("load configuration: %w", err)
	}
	directory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return Config{}, err
	}
	config, err := parseConfig(data, directory)
	if err != nil {
		return Config{}, fmt.Errorf("configuration %s: %w", path, err)
	}
	return config, nil
}

func parseConfig(data []byte, directory string) (Config, error) {
	config := Default()
	if err := toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(&config); err != nil {
		return Config{}, describeDecodeError(err)
	}
	paths := []*string{&config.ArchiveFile, &config.KeyFile, &config.DataDirectory, &config.StateHook, &config.EventHook, &config.Public.CertificateFile, &config.Public.KeyFile}
	for _, list := range config.Storage.listDirectoryKeys() {
		for index := range list {
			paths = append(paths, &list[index])
		}
	}
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(directory, *path)
		}
	}
	for _, list := range [][]string{config.Storage.Disks, config.Storage.DrainingDisks} {
		for index := range list {
			list[index] = filepath.Clean(list[index])
		}
	}
	return config, config.Validate()
}

func describeDecodeError(err error) error {
	if strictErr, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		var unknownKeys []error
		for _, keyErr := range strictErr.Errors {
			line, _ := keyErr.Position()
			unknownKeys = append(unknownKeys, fmt.Errorf("line %d: unknown key %q", line, strings.Join(keyErr.Key(), ".")))
		}
		return errors.Join(unknownKeys...)
	}
	if decodeErr, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := decodeErr.Position()
		return fmt.Errorf("line %d: %w", line, err)
	}
	return err
}
