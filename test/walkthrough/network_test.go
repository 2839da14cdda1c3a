package walkthrough

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testprogram"
)

// nginxTemplate compresses everything, as a site may. The manual's location has to override that.
const nginxTemplate = `daemon off; master_process off; pid nginx.pid; error_log stderr;
events {}
http {
	access_log off;
	client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
	gzip on; gzip_types *; gzip_min_length 1;
	server {
		listen 127.0.0.1:8443 ssl; ssl_certificate tls.pem; ssl_certificate_key tls.key;
		%s
	}
}`

func (m *machine) startNginx(location string) (stop func()) {
	m.t.Helper()
	m.writeFile("nginx.conf", strings.ReplaceAll(fmt.Sprintf(nginxTemplate, location), "127.0.0.1", m.host))
	stop = m.startProgram(`exec nginx -e stderr -p "$PWD" -c "$PWD/nginx.conf"`)
	m.waitUntil("curl -sS https://127.0.0.1:8443/")
	return stop
}

func TestAServerWorksBehindNginxAndDoctorFindsABadProxy(t *testing.T) {
	t.Parallel()
	testprogram.Require(t, "nginx")
	m := startMesh(t, 4)
	m.issueCertificate(90)
	location := loadManual(t, "docs/manual/network.md").getBlocks(t, "Behind nginx", "nginx")
	stopNginx := m.startNginx(location)
	m.restartWith(func(settings *config.Config) {
		public := &settings.Public
		public.Listen, public.URL, public.TrustedProxies = m.host+":8470", "https://"+m.host+":8443/archive", []string{"127.0.0.0/8"}
	})
	m.requireFullService()
	m.runScript(`curl -fsSL "$PUBLIC_URL/files/survey" -w '%{url_effective}'`, "results.csv", "/archive/files/survey/")
	m.runScript(`curl -fsSL "$PUBLIC_URL"; curl -fsS "$PUBLIC_URL/dashboard/static/style.css"`, `href="/archive/dashboard/files"`)
	m.runScript(`curl -fsS "$PUBLIC_URL/archive.json" -o fetched.json; mirrormesh ls --archive fetched.json`, "survey/")

	for _, test := range []struct{ directive, mistake, expectedText string }{
		{"gzip off;", "", "Content-Encoding"},
		{"client_max_body_size 0;", "", "client_max_body_size"},
		{"proxy_pass http://127.0.0.1:8470;", "return 302 /login;", "302"},
		{"proxy_pass http://127.0.0.1:8470;", "return 200 'a welcome page';", "something other than this server"},
	} {
		stopNginx()
		broken := strings.Replace(location, test.directive, test.mistake, 1)
		stopNginx = m.startNginx(broken)
		m.runScript(`mirrormesh doctor || echo "code $?"`, test.expectedText, "code 1")
	}
}

func TestAServerWorksOnIPv6(t *testing.T) {
	t.Parallel()
	publicAddress, peerAddress := reserveAddress(t, "::1"), reserveAddress(t, "::1")
	m := startMesh(t, 4)
	m.runScript(fmt.Sprintf("mirrormesh init six --name Six --operator Me --url 'http://%s' --capacity 1GB; cat six/config.toml", publicAddress), "address = '[::1]:8471'")
	m.restartWith(func(settings *config.Config) {
		settings.Public.Listen, settings.Public.URL = publicAddress, "http://"+publicAddress
		settings.Peer.Listen, settings.Peer.Address = peerAddress, peerAddress
	})
	m.requireFullService()
}

func TestARateCapSlowsReadersAndNotAudits(t *testing.T) {
	t.Parallel()
	m := startMesh(t, 4)
	m.runScript(`mirrormesh publish survey/model* --as model.bin --key "$KEY"`)
	const bytesPerSecond, fileSize = 500_000, 3_000_000
	m.restartWith(func(settings *config.Config) { settings.Public.BytesPerSecond = bytesPerSecond })
	startTime := time.Now()
	m.runScript(`curl -fsS "$PUBLIC_URL/files/model.bin" | cmp - survey/model*`)
	if actual, minimum := time.Since(startTime), fileSize*time.Second/bytesPerSecond/2; actual < minimum {
		t.Errorf("the read took %v, expected at least %v", actual, minimum)
	}

	m.startProgram(`exec curl -sS --parallel --parallel-max 4 -o /dev/null "$PUBLIC_URL/files/model.bin?repeat=[1-1000]"`)
	m.runScript(`mirrormesh publish survey/results.csv --as results.csv --key "$KEY"`)
	m.waitForHolders("results.csv", 4)
}

func TestALegalBlockReloadsAndIsNotCheating(t *testing.T) {
	t.Parallel()
	m := startMesh(t, 4)
	m.editConfig(func(settings *config.Config) { settings.Public.Blocked = []string{"survey/"} })
	process, err := os.FindProcess(m.network.State().Servers[3].PID)
	require.NoError(t, err)
	require.NoError(t, process.Signal(syscall.SIGHUP))
	m.runScript(`mirrormesh publish survey --as survey --key "$KEY"`)
	m.waitUntil(`curl -sS -o /dev/null -w '%{http_code}' "$PUBLIC_URL/files/survey/results.csv" | grep 451`)
	m.waitForHolders("survey/results.csv", 4)
	m.runScript(`mirrormesh get -r survey -o copy --server "$PUBLIC_URL" && diff -r copy survey`)
}
