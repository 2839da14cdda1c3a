// Package publictls supplies the certificate of the public listener, from files or by ACME.
//
// Invariant: a renewal takes effect without a restart, and a failed one leaves the previous
// certificate in use.
package publictls

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/caddyserver/certmagic"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
)

// reloadInterval is the shortest time between two reads of the certificate files.
const reloadInterval = 5 * time.Second

// Source supplies the public listener's certificate. The zero value stands for plain HTTP.
type Source struct {
	TLS *tls.Config
	// FindExpiry returns when the current certificate expires, or the zero time if there is none yet.
	FindExpiry func() time.Time
}

// New returns the source that public configures. ACME state is kept under
// dataDirectory, and renewal runs until ctx ends.
func New(ctx context.Context, public config.Public, dataDirectory string, logger *slog.Logger) (Source, error) {
	switch {
	case public.CertificateFile != "":
		files := &certificateFiles{certificatePath: public.CertificateFile, keyPath: public.KeyFile, logger: logger}
		if _, err := files.getCertificate(nil); err != nil {
			return Source{}, err
		}
		return Source{&tls.Config{MinVersion: tls.VersionTLS12, NextProtos: []string{"http/1.1"}, GetCertificate: files.getCertificate}, files.findExpiry}, nil
	case public.ACMEDirectory != "":
		return manageWithACME(ctx, public, filepath.Join(dataDirectory, "acme"), logger)
	default:
		return Source{}, nil
	}
}

type certificateFiles struct {
	certificatePath, keyPath string
	logger                   *slog.Logger

	mutex       sync.Mutex
	certificate *tls.Certificate
	loadTime    time.Time
}

func (f *certificateFiles) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.certificate != nil && time.Since(f.loadTime) < reloadInterval {
		return f.certificate, nil
	}
	f.loadTime = time.Now()
	certificate, err := tls.LoadX509KeyPair(f.certificatePath, f.keyPath)
	switch {
	case err == nil:
		f.certificate = &certificate
	case f.certificate == nil:
		return nil, fmt.Errorf("load certificate_file=%s and key_file=%s: %w", f.certificatePath, f.keyPath, err)
	default:
		f.logger.Warn("the TLS certificate did not reload; keeping the previous one", "error", err)
	}
	return f.certificate, nil
}

func (f *certificateFiles) findExpiry() time.Time {
	certificate, _ := f.getCertificate(nil) // It fails only before the first load, which New has made.
	return certificate.Leaf.NotAfter
}

// manageWithACME uses the TLS-ALPN challenge, so the public port is the only one that must be open.
func manageWithACME(ctx context.Context, public config.Public, storageDirectory string, logger *slog.Logger) (Source, error) {
	publicURL, err := url.Parse(public.URL)
	if err != nil {
		return Source{}, err
	}
	warnings := zapcore.AddSync(slog.NewLogLogger(logger.Handler(), slog.LevelWarn).Writer())
	acmeLogger := zap.New(zapcore.NewCore(zapcore.NewConsoleEncoder(zapcore.EncoderConfig{MessageKey: "message"}), warnings, zapcore.WarnLevel))
	var manager *certmagic.Config
	cache := certmagic.NewCache(certmagic.CacheOptions{
		GetConfigForCert: func(certmagic.Certificate) (*certmagic.Config, error) { return manager, nil },
		Logger:           acmeLogger,
	})
	context.AfterFunc(ctx, cache.Stop)
	manager = certmagic.New(cache, certmagic.Config{
		Storage: &certmagic.FileStorage{Path: storageDirectory}, DefaultServerName: publicURL.Hostname(), Logger: acmeLogger,
	})
	manager.Issuers = []certmagic.Issuer{certmagic.NewACMEIssuer(manager, certmagic.ACMEIssuer{
		CA: public.ACMEDirectory, TestCA: public.ACMEDirectory, Email: public.ACMEEmail, Agreed: true,
		DisableHTTPChallenge: true, AltTLSALPNPort: parseListenPort(public.Listen), Logger: acmeLogger,
	})}
	if err := manager.ManageAsync(ctx, []string{publicURL.Hostname()}); err != nil {
		return Source{}, fmt.Errorf("manage the certificate of %s: %w", publicURL.Hostname(), err)
	}
	tlsConfig := manager.TLSConfig()
	tlsConfig.NextProtos = append([]string{"http/1.1"}, tlsConfig.NextProtos...)
	// CertMagic's GetCertificate needs a real connection, so the expiry comes from its cache.
	return Source{tlsConfig, func() (expiry time.Time) {
		for _, certificate := range cache.AllMatchingCertificates(strings.ToLower(publicURL.Hostname())) {
			if certificate.Leaf.NotAfter.After(expiry) {
				expiry = certificate.Leaf.NotAfter
			}
		}
		return expiry
	}}, nil
}

// parseListenPort returns the port of a validated listen address.
func parseListenPort(address string) int {
	_, text, _ := net.SplitHostPort(address)
	port, _ := strconv.Atoi(text)
	return port
}
