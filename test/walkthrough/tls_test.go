package walkthrough

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testprogram"
)

// writeCertificate writes NAME.pem and NAME.key. A nil issuer makes the certificate self-signed.
func (m *machine) writeCertificate(name string, template *x509.Certificate, issuer *tls.Certificate) {
	m.t.Helper()
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(m.t, err)
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.Subject, template.NotBefore = pkix.Name{CommonName: name}, time.Now().Add(-time.Hour)
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	require.NoError(m.t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(m.t, err)
	m.writeFile(name+".pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})))
	m.writeFile(name+".key", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})))
}

// createAuthority writes ca.pem and ca.key, and returns the path of the first.
func (m *machine) createAuthority() string {
	m.writeCertificate("ca", &x509.Certificate{IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign, NotAfter: time.Now().AddDate(1, 0, 0)}, nil)
	return m.joinPath("ca.pem")
}

// issueCertificate writes tls.pem and tls.key for the machine's address, and returns their expiry.
func (m *machine) issueCertificate(dayCount int) time.Time {
	m.t.Helper()
	if runtime.GOOS != "linux" {
		m.t.Skip("only Linux reads SSL_CERT_FILE")
	}
	authority, err := tls.LoadX509KeyPair(m.joinPath("ca.pem"), m.joinPath("ca.key"))
	require.NoError(m.t, err)
	expiry := time.Now().UTC().AddDate(0, 0, dayCount)
	m.writeCertificate("tls", &x509.Certificate{IPAddresses: []net.IP{net.ParseIP(m.host)}, NotAfter: expiry}, &authority)
	return expiry
}

func (m *machine) configureTLSFiles(settings *config.Config) {
	public := &settings.Public
	public.Listen = net.JoinHostPort(m.host, "8443")
	public.URL, public.CertificateFile, public.KeyFile = "https://"+public.Listen, m.joinPath("tls.pem"), m.joinPath("tls.key")
}

func TestCertificateFilesReloadWithoutARestart(t *testing.T) {
	t.Parallel()
	m := startMesh(t, 4)
	firstExpiry := m.issueCertificate(2)
	m.restartWith(m.configureTLSFiles)
	m.requireFullService()
	const describeCertificate = "mirrormesh doctor | grep 'TLS certificate' | grep '^%s.*%s'"
	m.waitUntil(fmt.Sprintf(describeCertificate, "warning", firstExpiry.Format(time.DateOnly)))

	m.writeFile("tls.pem", "a renewal that is half written")
	m.waitUntil(fmt.Sprintf(`curl -fsS "$PUBLIC_URL/v1/epoch" && grep 'did not reload' %q`, m.own.LogFile))
	m.waitUntil(fmt.Sprintf(describeCertificate, "ok", m.issueCertificate(90).Format(time.DateOnly)))
}

func TestACMEObtainsACertificateAndKeepsItAcrossARestart(t *testing.T) {
	t.Parallel()
	testprogram.Require(t, "pebble")
	m := newMachine(t, "Me")
	m.environment = []string{"SSL_CERT_FILE=" + m.createAuthority(), "PEBBLE_VA_NOSLEEP=1", "PEBBLE_WFE_NONCEREJECT=0"}
	m.issueCertificate(1)
	// The authority resolves the name itself, so it has to be localhost.
	listenAddress := reserveAddress(t, "127.0.0.1")
	_, port, err := net.SplitHostPort(listenAddress)
	require.NoError(t, err)
	m.writeFile("pebble.json", fmt.Sprintf(
		`{"pebble": {"listenAddress": "%[1]s:14000", "managementListenAddress": "%[1]s:15000", "certificate": "tls.pem", "privateKey": "tls.key", "tlsPort": %s}}`, m.host, port))
	stopAuthority := m.startProgram("exec pebble -config pebble.json")
	m.waitUntil("curl -fsS --cacert ca.pem https://127.0.0.1:15000/roots/0 -o root.pem && cat root.pem >> ca.pem")
	m.runScript("mirrormesh init etc --name Test --operator Me --url http://127.0.0.1:8470 --capacity 1GB")
	m.editConfig(func(settings *config.Config) {
		settings.Public.Listen, settings.Public.URL = listenAddress, "https://localhost:"+port
		settings.Public.ACMEDirectory, settings.Public.ACMEEmail = "https://"+m.host+":14000/dir", "operator@example.org"
	})
	readOverHTTPS := fmt.Sprintf("curl -fsS --cacert root.pem https://localhost:%s/v1/epoch", port)
	for range 2 {
		m.startServer()
		m.waitUntil(readOverHTTPS)
		m.waitUntil("curl -fsS http://127.0.0.1:8472/metrics | grep '^mirrormesh_tls_certificate_expiry_timestamp_seconds [1-9]'")
		m.waitForState("verified")
		m.stopServer()
		stopAuthority()
	}
}

func TestUnreadableCertificateStaysInUseWhenTheServicesRestart(t *testing.T) {
	t.Parallel()
	m := startMesh(t, 4)
	m.issueCertificate(2)
	m.restartWith(m.configureTLSFiles)
	m.waitUntil(`curl -fsS "$PUBLIC_URL/v1/epoch"`)
	m.writeFile("tls.pem", "a renewal that is half written")
	m.runScript("mkdir tree && mirrormesh adopt tree") // A change of [storage] restarts the services.
	m.waitUntil(`curl -fsS "$PUBLIC_URL/v1/epoch"`)
}
