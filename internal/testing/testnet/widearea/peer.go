package widearea

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/emulator"
)

const (
	nginxStartTimeout = 10 * time.Second
	nginxPreamble     = `daemon off;
user root;
worker_processes auto;
worker_rlimit_nofile 65536;
pid nginx.pid;
events { worker_connections 30000; }
http {
access_log off;
log_not_found off;
sendfile on;
tcp_nopush on;
keepalive_requests 1000000;
ssl_protocols TLSv1.3;
client_body_temp_path temporary; proxy_temp_path temporary; fastcgi_temp_path temporary; uwsgi_temp_path temporary; scgi_temp_path temporary;
`
)

// startPeer starts nginx with a mirror for each local server and, on the coordinator, the redirector.
func (r *run) startPeer(ctx context.Context) (stop func() error, err error) {
	directory := filepath.Join(r.network.Directory(), "peer")
	sites := map[peerSite]string{}
	for _, server := range r.state.Select(isLocalAndHonest) {
		sites[r.findMirrorSite(server)] = "root files;"
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	if len(sites) > 0 {
		if err := r.writeSparseFiles(filepath.Join(directory, "files")); err != nil {
			return nil, err
		}
	}
	configuration := nginxPreamble
	if r.IsCoordinator() {
		for _, region := range testnet.RegionNames {
			configuration += r.formatMirrorChoice(region)
			sites[r.findRedirectorSite()] += fmt.Sprintf("location ~ ^/%s(/.*)$ { return 302 $mirror_%[1]s$1; }\n", region)
		}
	}
	if len(sites) == 0 {
		return func() error { return nil }, nil
	}
	for site, directives := range sites {
		host := site.host
		listen := fmt.Sprintf("listen %s:%d backlog=4096", selectListenHost(host), site.port)
		if r.state.AuthorityFile != "" {
			listen += fmt.Sprintf(" ssl; ssl_certificate %s.pem; ssl_certificate_key %[1]s.pem", host)
			if err := r.state.WriteCertificate(filepath.Join(directory, host+".pem"), host); err != nil {
				return nil, err
			}
		}
		configuration += fmt.Sprintf("server { %s; %s }\n", listen, directives)
	}
	return startNginx(ctx, exec.Command, directory, configuration+"}\n")
}

func startNginx(ctx context.Context, newCommand func(string, ...string) *exec.Cmd, directory, configuration string) (stop func() error, err error) {
	pidPath := filepath.Join(directory, "nginx.pid")
	if err := errors.Join(os.RemoveAll(pidPath), os.WriteFile(filepath.Join(directory, "nginx.conf"), []byte(configuration), 0o644)); err != nil {
		return nil, err
	}
	command := newCommand("nginx", "-p", directory, "-c", "nginx.conf", "-e", "error.log")
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start the peer: %w", err)
	}
	stop = func() error { return errors.Join(command.Process.Signal(syscall.SIGTERM), command.Wait()) }
	ctx, cancel := context.WithTimeout(ctx, nginxStartTimeout)
	defer cancel()
	// nginx writes its process ID after it has bound every address.
	err = testnet.WaitUntil(ctx, func() error {
		_, err := os.Stat(pidPath)
		return err
	})
	if err != nil {
		log := testnet.Server{LogFile: filepath.Join(directory, "error.log")}.ReadLogTail()
		return nil, fmt.Errorf("start nginx: %w: %s", errors.Join(err, stop()), log)
	}
	return stop, nil
}

// formatMirrorChoice defines $mirror_REGION: a mirror of the region, drawn by link rate. It omits the
// mirrors that are offline at the start, as a redirector with perfect health checks would.
func (r *run) formatMirrorChoice(region string) string {
	var online testnet.State
	for index, server := range r.state.Select(isHonest) {
		if !r.faults.findKind(index, 0, 0).isOffline() {
			online.Servers = append(online.Servers, server)
		}
	}
	mirrors := online.Select(func(server testnet.Server) bool { return server.Region == region })
	if len(mirrors) == 0 {
		mirrors = online.Servers
	}
	totalMbit := 0
	for _, mirror := range mirrors {
		totalMbit += mirror.LinkMbit
	}
	var text strings.Builder
	fmt.Fprintf(&text, "split_clients $request_id $mirror_%s {\n", region)
	// nginx accepts two decimals. Rounding the cumulative share keeps the errors from adding up.
	cumulativeMbit, previousBound := 0, 0
	for _, mirror := range mirrors[1:] {
		cumulativeMbit += mirror.LinkMbit
		bound := 10_000 * cumulativeMbit / totalMbit
		if bound > previousBound {
			fmt.Fprintf(&text, "%.2f%% %s;\n", float64(bound-previousBound)/100, r.formatPeerURL(r.findMirrorSite(mirror)))
		}
		previousBound = bound
	}
	fmt.Fprintf(&text, "* %s;\n}\n", r.formatPeerURL(r.findMirrorSite(mirrors[0])))
	return text.String()
}

// peerSite is a listener of nginx.
type peerSite struct {
	host string
	port int
}

func (r *run) findRedirectorSite() peerSite {
	if r.isEmulated() {
		return peerSite{r.state.EmulatorAddress().String(), emulator.SparePort}
	}
	return peerSite{r.Machines[0].Host, emulator.SparePort}
}

// findMirrorSite returns a listener that shares the link of server. Across machines, it has the port that only a cheat uses.
func (r *run) findMirrorSite(server testnet.Server) peerSite {
	if r.isEmulated() {
		return peerSite{server.Listeners.Host, emulator.SparePort}
	}
	_, lastPort := server.Listeners.GetPortRange()
	return peerSite{server.Listeners.Host, lastPort}
}

func (r *run) formatPeerURL(site peerSite) string {
	first := &r.state.Servers[0]
	scheme, _, _ := strings.Cut(first.PublicURL, ":")
	return scheme + "://" + net.JoinHostPort(site.host, strconv.Itoa(site.port+first.Listeners.PortOffset))
}

func (r *run) writeSparseFiles(directory string) error {
	err := writeSparseFile(directory, r.describeCrowdFile())
	for index := 0; index < r.Files.FileCount && err == nil; index++ {
		err = writeSparseFile(directory, r.Files.describeFile(index))
	}
	return err
}

func writeSparseFile(directory string, file dataset.File) error {
	path := filepath.Join(directory, file.Path)
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	output, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(output.Truncate(file.Size), output.Close())
}

// convertToPeerFaults returns the outages of plan that are in effect at the start, extended to the whole run.
func convertToPeerFaults(plan faultPlan) (outages faultPlan) {
	for _, next := range plan {
		if next.Kind.isOffline() && next.Start <= 0 {
			next.End = untilLastRead
			outages = append(outages, next)
		}
	}
	return outages
}

func isLocalAndHonest(server testnet.Server) bool { return isLocal(server) && isHonest(server) }
