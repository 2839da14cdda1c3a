package walkthrough

import (
	"net"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testprogram"
)

// newSoleServer returns a machine with the files of a new archive.
func newSoleServer(t *testing.T) *machine {
	m := newMachine(t, "Me")
	m.runScript("mirrormesh init etc --name Test --operator Me --url http://127.0.0.1:8470 --capacity 1GB")
	return m
}

func TestHooksReportAnUnmountAndTheReturn(t *testing.T) {
	t.Parallel()
	m := newSoleServer(t)
	hook := m.writeFile("hook", "#!/bin/sh\necho \"$MIRRORMESH_PREVIOUS_STATE>$MIRRORMESH_STATE: $MIRRORMESH_REASON\" >> events\n")
	eventHook := m.writeFile("event-hook", "#!/bin/sh\necho \"$MIRRORMESH_EVENT: $MIRRORMESH_EVENT_TEXT\" >> history\n")
	m.editConfig(func(settings *config.Config) {
		settings.StateHook, settings.EventHook, settings.LogFormat = hook, eventHook, "json"
	})
	m.startServer()
	m.waitUntil("grep '>verified' events")
	m.runScript("mv etc/data unmounted")
	m.waitUntil("grep '^verified>stopped: .*data directory is missing' events")
	m.runScript(`curl -sS -w '%{http_code}' http://127.0.0.1:8472/healthz; mirrormesh doctor || true`, "503", "Mount the disk")

	m.stopServer()
	m.startServer()
	m.waitUntil("grep '^>stopped: .*data directory is missing' events")
	m.runScript("test ! -e etc/data && mv unmounted etc/data")
	m.waitUntil("tail -n 1 events | grep '>verified'")
	m.waitUntil("grep '^observer_stopped: The observing servers stopped' history")
	m.runScript("mirrormesh --archive etc/archive.json events", "observer_stopped")
	m.runScript(`if grep -v '^{"time":' server.log; then exit 1; fi`)
}

func TestEveryAlertUsesMetricsThatExist(t *testing.T) {
	t.Parallel()
	m := newSoleServer(t)
	m.environment = []string{"SSL_CERT_FILE=" + m.createAuthority()}
	m.issueCertificate(90)
	m.editConfig(m.configureTLSFiles)
	m.editConfig(func(settings *config.Config) { settings.Public.BytesPerMonth = 1 << 40 })
	m.startServer()
	m.waitForState("verified")
	rulesFile := resolveRepositoryPath(t, "packaging/alerts.yml")
	rules, err := os.ReadFile(rulesFile)
	require.NoError(t, err)
	var expectedTexts []string
	for _, name := range regexp.MustCompile(`mirrormesh_\w+(\{state="\w+"\})?`).FindAllString(string(rules), -1) {
		expectedTexts = append(expectedTexts, "\n"+name)
	}
	m.runScript("curl -fsS http://127.0.0.1:8472/metrics | tee metrics", expectedTexts...)
	t.Run("promtool", func(t *testing.T) {
		testprogram.Require(t, "promtool")
		m.forSubtest(t).runScript("promtool check rules '"+rulesFile+"' && promtool check metrics < metrics", "SUCCESS")
	})
}

func TestTheServerNotifiesSystemd(t *testing.T) {
	t.Parallel()
	m := newSoleServer(t)
	// The path of a socket is limited to about 100 bytes, which t.TempDir can exceed.
	directory, err := os.MkdirTemp("", "notify")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	socket, err := net.ListenPacket("unixgram", filepath.Join(directory, "socket"))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, socket.Close()) })
	m.environment = []string{"NOTIFY_SOCKET=" + socket.LocalAddr().String()}
	m.startServer()
	message := make([]byte, 100)
	require.NoError(t, socket.SetDeadline(time.Now().Add(waitTimeout)))
	if length, _, err := socket.ReadFrom(message); err != nil || string(message[:length]) != "READY=1" {
		t.Errorf("message = %q, %v, expected READY=1", message[:length], err)
	}
}
