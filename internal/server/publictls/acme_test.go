package publictls

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io/fs"
	"log/slog"
	"math/big"
	"net"
	"path"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/caddyserver/certmagic"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

const (
	testHostname   = "localhost"
	testFilePrefix = "certificates/mock/localhost/localhost"
	oneDay         = 24 * time.Hour
)

// acmeFixture is an in-process issuer, and a file storage with fault injection.
type acmeFixture struct {
	certmagic.Storage
	t            *testing.T
	source       Source
	cancel       context.CancelFunc
	isRenewalDue bool // For the first certificate.
	serialNumber atomic.Int64
	// readError fails each read of a certificate, and unwritableExtension each write of such a file.
	readError, unwritableExtension atomic.Value
}

func (f *acmeFixture) IssuerKey() string { return "mock" }

func (f *acmeFixture) PreCheck(_ context.Context, _ []string, isInteractive bool) error {
	if isInteractive {
		return errors.New("isInteractive=true would prompt on standard input")
	}
	return nil
}

func (f *acmeFixture) Issue(_ context.Context, request *x509.CertificateRequest) (*certmagic.IssuedCertificate, error) {
	serialNumber, start := f.serialNumber.Add(1), time.Now()
	if serialNumber == 1 && f.isRenewalDue {
		start = start.Add(-80 * oneDay)
	}
	template := &x509.Certificate{SerialNumber: big.NewInt(serialNumber), DNSNames: request.DNSNames, NotBefore: start, NotAfter: start.Add(90 * oneDay)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, request.PublicKey, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	return &certmagic.IssuedCertificate{Certificate: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})}, err
}

func (f *acmeFixture) Load(ctx context.Context, name string) ([]byte, error) {
	if errno, _ := f.readError.Load().(syscall.Errno); errno != 0 && path.Ext(name) == ".crt" {
		return nil, &fs.PathError{Op: "open", Path: name, Err: errno}
	}
	return f.Storage.Load(ctx, name)
}

func (f *acmeFixture) Store(ctx context.Context, name string, data []byte) error {
	if f.unwritableExtension.Load() == path.Ext(name) {
		return &fs.PathError{Op: "write", Path: name, Err: syscall.ENOSPC}
	}
	return f.Storage.Store(ctx, name, data)
}

// restartSource replaces the source as a restart of the services does, or of the process if there is no source.
func (f *acmeFixture) restartSource() {
	f.cancel()
	var ctx context.Context
	ctx, f.cancel = context.WithCancel(f.t.Context())
	if f.source.TLS == nil {
		f.source = startACME(ctx, acmeOptions{testHostname, f, func(*certmagic.Config) certmagic.Issuer { return f }, slog.New(slog.DiscardHandler)}, nil)
	} else {
		f.source = f.source.Resume(ctx)
	}
	synctest.Wait()
}

func (f *acmeFixture) restartProcess() {
	f.source = Source{}
	f.restartSource()
}

func (f *acmeFixture) writeFile(name string, data []byte) {
	f.t.Helper()
	require.NoError(f.t, f.Storage.Store(f.t.Context(), name, data))
}

// requireSerialNumber checks the certificate that a handshake gets after delay.
func (f *acmeFixture) requireSerialNumber(delay time.Duration, expected int64) {
	f.t.Helper()
	time.Sleep(delay)
	connection, _ := net.Pipe()
	certificate, err := f.source.TLS.GetCertificate(&tls.ClientHelloInfo{ServerName: testHostname, Conn: connection})
	require.NoError(f.t, err)
	if actual := certificate.Leaf.SerialNumber.Int64(); actual != expected {
		f.t.Fatalf("serial number = %d, expected %d", actual, expected)
	}
	if actual := f.source.FindExpiry(); !actual.Equal(certificate.Leaf.NotAfter) {
		f.t.Fatalf("FindExpiry = %v, expected %v", actual, certificate.Leaf.NotAfter)
	}
}

// runWithCertificate runs a subtest in virtual time, with a source that has obtained certificate 1.
func runWithCertificate(t *testing.T, name string, isRenewalDue bool, runTest func(*acmeFixture)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			f := &acmeFixture{Storage: &certmagic.FileStorage{Path: t.TempDir()}, t: t, cancel: func() {}, isRenewalDue: isRenewalDue}
			t.Cleanup(func() { time.Sleep(time.Minute) }) // CertMagic's lock refresh ends only after a sleep.
			f.restartProcess()
			f.requireSerialNumber(time.Minute, 1)
			runTest(f)
		})
	})
}

func TestACMECertificateSurvivesAReadError(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.EMFILE, syscall.EACCES} {
		runWithCertificate(t, errno.Error(), false, func(f *acmeFixture) {
			f.readError.Store(errno)
			for range 2 {
				f.restartSource()
				f.requireSerialNumber(0, 1)
			}
			f.restartProcess()
			f.readError.Store(syscall.Errno(0))
			f.requireSerialNumber(time.Minute, 1)
		})
	}
}

func TestACMERenewalIsRetriedAfterAWriteError(t *testing.T) {
	for _, extension := range []string{previousKeySuffix, ".key", ".crt", ".json"} {
		runWithCertificate(t, extension, true, func(f *acmeFixture) {
			f.unwritableExtension.Store(extension)
			f.restartProcess()
			f.requireSerialNumber(0, 1)
			f.unwritableExtension.Store(".none")
			f.requireSerialNumber(time.Minute, 3)
			f.restartProcess()
			f.requireSerialNumber(0, 3)
		})
	}
}

func TestACMECertificateSurvivesACrashOrIsReplacedIfDamaged(t *testing.T) {
	otherKey, err := certmagic.PEMEncodePrivateKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	require.NoError(t, err)
	runWithCertificate(t, "crash after storing the key", false, func(f *acmeFixture) {
		for range 2 {
			require.NoError(f.t, f.source.acme.config.Storage.Store(f.t.Context(), testFilePrefix+".key", otherKey))
			f.restartProcess()
			f.requireSerialNumber(0, 1)
		}
	})
	for name, data := range map[string][]byte{"mismatched.key": otherKey, "empty.key": nil, "empty.crt": nil, "empty.json": nil} {
		runWithCertificate(t, name, false, func(f *acmeFixture) {
			f.writeFile(testFilePrefix+path.Ext(name), data)
			f.restartProcess()
			f.requireSerialNumber(0, 2)
		})
	}
	for name, data := range map[string]string{"zeroed lock": "\x00\x00", "truncated lock": `{"created":`} {
		runWithCertificate(t, name, true, func(f *acmeFixture) {
			f.writeFile("locks/issue_cert_localhost.lock", []byte(data))
			f.restartProcess()
			f.requireSerialNumber(0, 2)
		})
	}
}

func TestDamagedACMEAccountIsReportedAsAbsent(t *testing.T) {
	for _, name := range []string{"operator.json", "operator.key"} {
		runWithCertificate(t, name, false, func(f *acmeFixture) {
			accountFile := "acme/mock/users/operator@example.org/" + name
			f.writeFile(accountFile, nil)
			if _, err := f.source.acme.config.Storage.Load(f.t.Context(), accountFile); !errors.Is(err, fs.ErrNotExist) {
				f.t.Errorf("Load = %v, expected fs.ErrNotExist", err)
			}
		})
	}
}

func TestTruncatedACMEChainIsReplaced(t *testing.T) {
	runWithCertificate(t, "intermediate", false, func(f *acmeFixture) {
		leaf, err := f.Load(f.t.Context(), testFilePrefix+".crt")
		require.NoError(f.t, err)
		f.writeFile(testFilePrefix+".crt", append(leaf, leaf[:len(leaf)/2]...))
		f.restartProcess()
		f.requireSerialNumber(0, 2)
	})
}

func TestDefaultACMEAccountIsListedOnlyIfIntact(t *testing.T) {
	key, err := certmagic.PEMEncodePrivateKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	require.NoError(t, err)
	runWithCertificate(t, "default", false, func(f *acmeFixture) {
		f.writeFile("acme/mock/users/default/default.key", key)
		for expectedCount, registration := range []string{"", "{}"} {
			f.writeFile("acme/mock/users/default/default.json", []byte(registration))
			if names, err := f.source.acme.config.Storage.List(f.t.Context(), "acme/mock/users", false); err != nil || len(names) != expectedCount {
				f.t.Errorf("registration=%q: names=%v error=%v, expected %d accounts", registration, names, err, expectedCount)
			}
		}
	})
}
