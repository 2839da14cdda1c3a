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
	"path/filepath"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
)

// reloadInterval is the shortest time between two reads of the certificate files.
const reloadInterval = 5 * time.Second

// Source supplies the public listener's certificate. The zero value stands for plain HTTP.
type Source struct {
	TLS *tls.Config
	// FindExpiry returns when the current certificate expires, or the zero time if there is none yet.
	FindExpiry func() time.Time

	acme *acmeManager
}

// Resume returns a source whose renewal runs until ctx ends, after the context of s has ended.
// It supplies the certificate of s until it has loaded one.
func (s Source) Resume(ctx context.Context) Source {
	if s.acme == nil {
		return s
	}
	return startACME(ctx, s.acme.acmeOptions, s.acme.findCertificate())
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
		return Source{TLS: &tls.Config{MinVersion: tls.VersionTLS12, NextProtos: []string{"http/1.1"}, GetCertificate: files.getCertificate}, FindExpiry: files.findExpiry}, nil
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
