package publictls

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/caddyserver/certmagic"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/backoff"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
)

// The delay between attempts doubles, because authorities limit the rate of failed orders.
const (
	minRetryDelay = 10 * time.Second
	maxRetryDelay = time.Hour
)

type acmeOptions struct {
	hostname     string
	storage      certmagic.Storage
	createIssuer func(*certmagic.Config) certmagic.Issuer
	logger       *slog.Logger
}

type acmeManager struct {
	acmeOptions
	cache  *certmagic.Cache
	config *certmagic.Config
	// previousCertificate is supplied while cache is empty. It may be nil.
	previousCertificate *tls.Certificate
}

// manageWithACME uses the TLS-ALPN challenge, so the public port is the only one that must be open.
func manageWithACME(ctx context.Context, public config.Public, storageDirectory string, logger *slog.Logger) (Source, error) {
	publicURL, err := url.Parse(public.URL)
	if err != nil {
		return Source{}, err
	}
	createIssuer := func(settings *certmagic.Config) certmagic.Issuer {
		return certmagic.NewACMEIssuer(settings, certmagic.ACMEIssuer{
			CA: public.ACMEDirectory, TestCA: public.ACMEDirectory, Email: public.ACMEEmail, Agreed: true,
			DisableHTTPChallenge: true, AltTLSALPNPort: parseListenPort(public.Listen), Logger: settings.Logger,
		})
	}
	return startACME(ctx, acmeOptions{strings.ToLower(publicURL.Hostname()), &certmagic.FileStorage{Path: storageDirectory}, createIssuer, logger}, nil), nil
}

func startACME(ctx context.Context, options acmeOptions, previousCertificate *tls.Certificate) Source {
	warnings := zapcore.AddSync(slog.NewLogLogger(options.logger.Handler(), slog.LevelWarn).Writer())
	acmeLogger := zap.New(zapcore.NewCore(zapcore.NewConsoleEncoder(zapcore.EncoderConfig{MessageKey: "message"}), warnings, zapcore.WarnLevel))
	m := &acmeManager{acmeOptions: options, previousCertificate: previousCertificate}
	m.cache = certmagic.NewCache(certmagic.CacheOptions{
		GetConfigForCert: func(certmagic.Certificate) (*certmagic.Config, error) { return m.config, nil },
		Logger:           acmeLogger,
	})
	context.AfterFunc(ctx, m.cache.Stop)
	m.config = certmagic.New(m.cache, certmagic.Config{Storage: validatingStorage{options.storage}, DefaultServerName: options.hostname, Logger: acmeLogger})
	m.config.Issuers = []certmagic.Issuer{options.createIssuer(m.config)}
	go m.fillCache(ctx)
	tlsConfig := m.config.TLSConfig()
	tlsConfig.NextProtos = append([]string{"http/1.1"}, tlsConfig.NextProtos...)
	tlsConfig.GetCertificate = m.getCertificate
	return Source{TLS: tlsConfig, FindExpiry: m.findExpiry, acme: m}
}

// nonInteractiveIssuer stops ManageSync from prompting on standard input if acme_email is empty.
type nonInteractiveIssuer struct{ certmagic.Issuer }

func (i nonInteractiveIssuer) PreCheck(ctx context.Context, hostnames []string, _ bool) error {
	if checker, isChecker := i.Issuer.(certmagic.PreChecker); isChecker {
		return checker.PreCheck(ctx, hostnames, false)
	}
	return nil
}

// fillCache loads, obtains or renews the certificate, and retries until the cache has one, which
// CertMagic then maintains. ManageAsync would not retry after most storage errors.
func (m *acmeManager) fillCache(ctx context.Context) {
	hostnames, settings := []string{m.hostname}, *m.config
	settings.Issuers = []certmagic.Issuer{nonInteractiveIssuer{m.config.Issuers[0]}}
	err := settings.ManageSync(ctx, hostnames)
	for retryCount := 0; err != nil && ctx.Err() == nil; retryCount++ {
		delay := backoff.ComputeDelay(minRetryDelay, maxRetryDelay, retryCount)
		m.logger.Warn("the ACME certificate was not loaded, obtained or renewed", "error", err, "retry_delay", delay)
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return
		}
		if err = settings.ManageSync(ctx, hostnames); err == nil {
			err = m.cache.RenewManagedCertificates(ctx) // ManageSync skips a certificate that is cached.
		}
	}
}

func (m *acmeManager) getCertificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	certificate, err := m.config.GetCertificate(hello)
	if err != nil && m.previousCertificate != nil {
		return m.findCertificate(), nil
	}
	return certificate, err
}

// findCertificate returns the current certificate, or nil. CertMagic's GetCertificate needs a real connection.
func (m *acmeManager) findCertificate() *tls.Certificate {
	var newest *tls.Certificate
	for _, cached := range m.cache.AllMatchingCertificates(m.hostname) {
		if newest == nil || cached.Leaf.NotAfter.After(newest.Leaf.NotAfter) {
			newest = &cached.Certificate
		}
	}
	return cmp.Or(newest, m.previousCertificate)
}

func (m *acmeManager) findExpiry() time.Time {
	if certificate := m.findCertificate(); certificate != nil {
		return certificate.Leaf.NotAfter
	}
	return time.Time{}
}

// parseListenPort returns the port of a validated listen address.
func parseListenPort(address string) int {
	_, text, _ := net.SplitHostPort(address)
	port, _ := strconv.Atoi(text)
	return port
}
