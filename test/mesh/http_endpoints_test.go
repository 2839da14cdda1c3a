package mesh

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testprogram"
)

// startEndpoints returns the base URLs of a mirror, a gateway and the stable address.
func (m *testMesh) startEndpoints() map[string]string {
	server := m.State().Servers[0]
	return map[string]string{"mirror": server.PublicURL, "gateway": m.startGateway(server), "stable address": m.startGateway(server, "--redirect")}
}

// publishDatedFile replaces tree/file with data that was modified long ago, and waits until each of endpoints serves it.
func (m *testMesh) publishDatedFile(data []byte, endpoints map[string]string) {
	source, modified := m.writeTree(map[string][]byte{"file": data}), time.Date(2020, time.March, 1, 0, 0, 0, 0, time.UTC)
	m.require(os.Chtimes(filepath.Join(source, "file"), modified, modified))
	m.run("publish", source, "--as", "tree", "--replace", "--key", m.State().PublisherKey)
	for _, baseURL := range endpoints {
		m.require(testnet.WaitUntil(m.newContext(), func() error {
			if actual := m.runCurl("--location", baseURL+"/files/tree/file"); !bytes.Equal(actual, data) {
				return fmt.Errorf("url=%s serves another version: %.40q", baseURL, actual)
			}
			return nil
		}))
	}
}

// tryClient is runClient for a command that may fail.
func tryClient(t *testing.T, directory string, arguments ...string) (output string, err error) {
	testprogram.Require(t, arguments[0])
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Dir, command.Env = directory, testprogram.BuildClientVariables(t)
	combined, err := command.CombinedOutput()
	return string(combined), err
}

// startSquid returns the URL of a caching proxy, which keeps files of up to 512 KiB in memory.
func (m *testMesh) startSquid() string {
	testprogram.Require(m.t, "squid")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	m.require(err)
	address := listener.Addr().String()
	m.require(listener.Close())
	directory := m.writeTree(map[string][]byte{"squid.conf": []byte("http_port " + address + `
http_access allow all
pid_filename none
cache_log /dev/null
access_log none
netdb_filename none
pinger_enable off
dns_nameservers 127.0.0.1
visible_hostname proxy
shutdown_lifetime 0 seconds
`)})
	command := exec.Command("squid", "-N", "-n", fmt.Sprint("test", os.Getpid()), "-f", filepath.Join(directory, "squid.conf"))
	m.require(command.Start())
	m.t.Cleanup(func() {
		m.require(command.Process.Signal(os.Interrupt))
		_ = command.Wait() // The exit code after a signal differs between releases.
	})
	m.require(testnet.WaitUntil(m.newContext(), func() error {
		connection, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		return connection.Close()
	}))
	return "http://" + address
}

func TestWgetCompletesAPartialFileBehindSquid(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4})
	expected, endpoints := bytes.Repeat([]byte{1}, 400_000), mesh.startEndpoints()
	mesh.publishDatedFile(expected, endpoints)
	proxyURL := mesh.startSquid()
	for name, baseURL := range endpoints {
		t.Run(name, func(t *testing.T) {
			command := append(findManualCommand(t, "Copy or update a tree with wget", baseURL), "-e", "http_proxy="+proxyURL)
			directory := runClient(t, t.TempDir(), command...)
			fileURL := baseURL + "/files/tree/file"
			targetURL := mesh.runCurl("--user-agent", "Wget/1", "--write-out", "%{redirect_url}", fileURL)
			for _, cachedURL := range []string{fileURL, string(targetURL)} { // Another program fills the cache too.
				runClient(t, directory, "curl", "--fail", "--location", "--proxy", proxyURL, "--output", os.DevNull, cachedURL)
			}
			mesh.require(os.Truncate(filepath.Join(directory, "tree/file"), 8192))
			requireFile(t, filepath.Join(runClient(t, directory, command...), "tree/file"), expected)
		})
	}
}

// startReplacingProxy returns the URL of a proxy that ends the first response with tree/file in its middle, after it has
// called replace. It sends the redirects of the stable address through itself.
func startReplacingProxy(t *testing.T, baseURL string, replace func()) string {
	var hasInterrupted atomic.Bool
	var startProxy func(target *url.URL) *url.URL
	startProxy = func(target *url.URL) *url.URL {
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: target.Scheme, Host: target.Host})
		proxy.ModifyResponse = func(response *http.Response) error {
			if location, err := url.Parse(response.Header.Get("Location")); err == nil && location.Host != "" {
				location.Host = startProxy(location).Host
				response.Header.Set("Location", location.String())
			}
			isFile := response.StatusCode == http.StatusOK && response.Request.Method == http.MethodGet && strings.HasSuffix(response.Request.URL.Path, "/tree/file")
			if !isFile || hasInterrupted.Swap(true) {
				return nil
			}
			original := response.Body
			defer func() { _ = original.Close() }()
			prefix, err := io.ReadAll(io.LimitReader(original, response.ContentLength/2))
			replace()
			response.Body = io.NopCloser(io.MultiReader(bytes.NewReader(prefix), iotest.ErrReader(io.ErrUnexpectedEOF)))
			return err
		}
		server := httptest.NewServer(proxy)
		t.Cleanup(server.Close)
		return &url.URL{Scheme: "http", Host: server.Listener.Addr().String()}
	}
	target, err := url.Parse(baseURL)
	require.NoError(t, err)
	return startProxy(target).String()
}

func TestDefaultsOfWgetAndRcloneNeverJoinTwoVersions(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4})
	endpoints := mesh.startEndpoints()
	first, second := bytes.Repeat([]byte{1}, 200_000), bytes.Repeat([]byte{2}, 200_000)
	for name, baseURL := range endpoints {
		for program, test := range map[string]struct {
			command  string
			expected []byte
		}{
			"wget":             {"wget URL/files/tree/file", first},
			"rclone over S3":   {"rclone copy --s3-provider Other --s3-endpoint URL :s3:files/tree/ .", second},
			"rclone over HTTP": {"rclone copy --http-url URL/files/tree :http: .", second},
		} {
			t.Run(program+" from the "+name, func(t *testing.T) {
				mesh.publishDatedFile(first, endpoints)
				proxyURL := startReplacingProxy(t, baseURL, func() { mesh.publishDatedFile(second, endpoints) })
				directory := runClient(t, t.TempDir(), strings.Fields(strings.Replace(test.command, "URL", proxyURL, 1))...)
				requireFile(t, filepath.Join(directory, "file"), test.expected)
			})
		}
	}
}

func TestAnonymousS5cmdGetsEachVersionAndNoListing(t *testing.T) {
	s5cmd := testprogram.FindInEnvironment(t, "s5cmd")
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4})
	endpoints, copies := mesh.startEndpoints(), t.TempDir()
	buildCommand := func(endpoint string, arguments ...string) []string {
		return append([]string{s5cmd, "--no-sign-request", "--endpoint-url", endpoint}, arguments...)
	}
	for _, expected := range []string{"version=1", "version=2"} {
		mesh.publishDatedFile([]byte(expected), endpoints)
		for name, endpoint := range endpoints {
			runClient(t, copies, buildCommand(endpoint, "sync", "s3://files/tree/*", name+"/")...)
			runClient(t, copies, buildCommand(endpoint, "cp", "--if-source-newer", "s3://files/tree/file", name+".copy")...)
			requireFile(t, filepath.Join(copies, name, "file"), []byte(expected))
			requireFile(t, filepath.Join(copies, name+".copy"), []byte(expected))
		}
		time.Sleep(time.Second) // That is the resolution of LastModified, as in S3.
	}
	for name, endpoint := range endpoints {
		if output, err := tryClient(t, copies, buildCommand(endpoint, "cp", "s3://files/tree", "listing")...); err == nil || !strings.Contains(output, "404") {
			t.Errorf("cp of a directory from the %s: error=%v output=%q, expected status 404", name, err, output)
		}
		if output, err := tryClient(t, copies, buildCommand(endpoint, "ls")...); err != nil || !strings.Contains(output, "s3://files") {
			t.Errorf("ls of the %s: error=%v output=%q, expected the bucket", name, err, output)
		}
	}
}

func TestGitClonesAndPullsAPublishedRepository(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4})
	endpoints, source, clones := mesh.startEndpoints(), runClient(t, t.TempDir(), "git", "init"), t.TempDir()
	for version, expected := range []string{"first", "second"} {
		mesh.require(os.WriteFile(filepath.Join(source, "README"), []byte(expected), 0o600))
		for _, command := range []string{"add README", "commit -m " + expected, "update-server-info"} {
			runClient(t, source, strings.Fields("git -c user.name=Test -c user.email=test@example.invalid "+command)...)
		}
		mesh.run("publish", source, "--as", "dataset", "--include-vcs", "--replace", "--key", mesh.State().PublisherKey)
		mesh.publishDatedFile([]byte(expected), endpoints)
		for name, baseURL := range endpoints {
			if version == 0 {
				runClient(t, clones, "git", "clone", baseURL+"/files/dataset/.git", name)
			} else {
				runClient(t, clones, "git", "-C", name, "pull")
			}
			requireFile(t, filepath.Join(clones, name, "README"), []byte(expected))
		}
	}
}
