package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
)

// nginxConfiguration is tuned for static files. /redirect/ stands for the
// cheapest possible redirector: no lookup and no choice of mirror.
const nginxConfiguration = `%[1]s
daemon off; worker_processes 2; pid %[2]s/nginx.pid; error_log stderr;
events { worker_connections 4096; }
http {
  access_log off; sendfile on; tcp_nopush on; keepalive_requests 100000000; open_file_cache max=4096;
  client_body_temp_path %[2]s; proxy_temp_path %[2]s; fastcgi_temp_path %[2]s; uwsgi_temp_path %[2]s; scgi_temp_path %[2]s;
  server {
    listen %[3]s reuseport %[4]s; root %[5]s;
    ssl_certificate %[6]s; ssl_certificate_key %[7]s; ssl_protocols TLSv1.3; ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;
    location /redirect/ { rewrite ^/redirect(.*) $1 redirect; }
  }
}
`

func startNginx(ctx context.Context, s *settings, data *dataset, useTLS bool) (*process, error) {
	address, err := findFreeAddress()
	if err != nil {
		return nil, err
	}
	user, listenOption := "", ""
	if os.Geteuid() == 0 {
		user = "user root;" // The work directory is private to its owner.
	}
	if useTLS {
		listenOption = "ssl"
	}
	directory := filepath.Join(s.workDirectory, "nginx")
	path := directory + ".conf"
	text := fmt.Sprintf(nginxConfiguration, user, directory, address, listenOption, data.directory, data.certificateFile, data.keyFile)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		return nil, err
	}
	return startProcess(ctx, s, address, nil, "nginx", "-e", "stderr", "-c", path)
}

const caddyConfiguration = `{
  admin off
  auto_https off
  persist_config off
}
%s://:%s {
  bind 127.0.0.1
  %s
  root * %s
  file_server
}
`

func startCaddy(ctx context.Context, s *settings, data *dataset, useTLS bool) (*process, error) {
	address, err := findFreeAddress()
	if err != nil {
		return nil, err
	}
	_, port, _ := net.SplitHostPort(address)
	scheme, tlsDirective := "http", ""
	if useTLS {
		scheme, tlsDirective = "https", "tls "+data.certificateFile+" "+data.keyFile
	}
	path := filepath.Join(s.workDirectory, "Caddyfile")
	if err := os.WriteFile(path, fmt.Appendf(nil, caddyConfiguration, scheme, port, tlsDirective, data.directory), 0o600); err != nil {
		return nil, err
	}
	environment := []string{"XDG_DATA_HOME=" + s.workDirectory, "XDG_CONFIG_HOME=" + s.workDirectory}
	return startProcess(ctx, s, address, environment, "caddy", "run", "--config", path)
}

// kubo is an offline repository with the test profile and no telemetry.
type kubo struct {
	environment []string
	// cids maps a file's name to its content identifier.
	cids map[string]string
}

// importFiles uses raw leaves and 1 MiB chunks, so each file is one block: Kubo's best case.
func (k *kubo) importFiles(ctx context.Context, s *settings, data *dataset, files []testFile) error {
	k.environment = []string{"IPFS_PATH=" + filepath.Join(s.workDirectory, "kubo"), "IPFS_TELEMETRY=off"}
	if _, err := runProgram(ctx, k.environment, "ipfs", "init", "--profile", "test"); err != nil {
		return err
	}
	arguments := []string{"ipfs", "add", "--offline", "--progress=false", "--pin=false", "--cid-version=1", "--chunker=size-1048576"}
	for _, file := range files {
		arguments = append(arguments, filepath.Join(data.directory, file.name))
	}
	output, err := runProgram(ctx, k.environment, arguments...)
	if err != nil {
		return err
	}
	k.cids = map[string]string{}
	for line := range strings.Lines(output) {
		if fields := strings.Fields(line); len(fields) == 3 && fields[0] == "added" {
			k.cids["data/"+fields[2]] = fields[1]
		}
	}
	if len(k.cids) != len(files) {
		return fmt.Errorf("ipfs add printed %d identifiers for %d files", len(k.cids), len(files))
	}
	return nil
}

func (k *kubo) start(ctx context.Context, s *settings) (*process, error) {
	address, err := findFreeAddress()
	if err != nil {
		return nil, err
	}
	_, port, _ := net.SplitHostPort(address)
	if _, err := runProgram(ctx, k.environment, "ipfs", "config", "Addresses.Gateway", "/ip4/127.0.0.1/tcp/"+port); err != nil {
		return nil, err
	}
	return startProcess(ctx, s, address, k.environment, "ipfs", "daemon", "--offline")
}
