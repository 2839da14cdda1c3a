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
	"sync"
	"time"

	"github.com/caddyserver/certmagic"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/config"
)

// reloadInterval is the shortest time between two reads of the certificate files.
const reloadInterval = 5 * time.Second

// New returns the TLS configuration for public, or nil for plain HTTP. ACME state is kept under
// dataDirectory, and renewal runs until ctx ends.
func New(ctx context.Context, public config.Public, dataDirectory string, logger *slog.Logger) (*tls.Config, error) {
	switch {
	case public.CertificateFile != "":
		files := &certificateFiles{certificatePath: public.CertificateFile, keyPath: public.KeyFile, logger: logger}
		if _, err := files.getCertificate(nil); err != nil {
			return nil, err
		}
		return &tls.Config{MinVersion: tls.VersionTLS12, NextProtos: []string{"http/1.1"}, GetCertificate: files.getCertificate}, nil
	case public.ACMEDirectory != "":
		return manageWithACME(ctx, public, filepath.Join(dataDirectory, "acme"), logger)
	default:
		return nil, nil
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

// manageWithACME uses the TLS-ALPN challenge, so the public port is the only one that must be open.
func manageWithACME(ctx context.Context, public config.Public, storageDirectory string, logger *slog.Logger) (*tls.Config, error) {
	publicURL, err := url.Parse(public.URL)
	if err != nil {
		return nil, err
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
		return nil, fmt.Errorf("manage the certificate of %s: %w", publicURL.Hostname(), err)
	}
	tlsConfig := manager.TLSConfig()
	tlsConfig.NextProtos = append([]string{"http/1.1"}, tlsConfig.NextProtos...)
	return tlsConfig, nil
}

// parseListenPort returns the port of a validated listen address.
func parseListenPort(address string) int {
	_, text, _ := net.SplitHostPort(address)
	port, _ := strconv.Atoi(text)
	return port
}

// FindExpiry returns when the certificate that tlsConfig serves for host expires, or the zero time if it has none yet.
func FindExpiry(tlsConfig *tls.Config, host string) time.Time {
	certificate, err := tlsConfig.GetCertificate(&tls.ClientHelloInfo{ServerName: host})
	if err != nil || certificate == nil || certificate.Leaf == nil {
		return time.Time{}
	}
	return certificate.Leaf.NotAfter
}
