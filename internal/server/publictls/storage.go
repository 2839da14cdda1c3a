package publictls

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/caddyserver/certmagic"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
)

// previousKeySuffix names the copy of the private key that a renewal replaces.
const previousKeySuffix = ".previous"

// validatingStorage reports a damaged file as fs.ErrNotExist, the only error for which CertMagic
// replaces a certificate or an account. CertMagic stores a new private key before its certificate,
// so validatingStorage also keeps the previous key, and loads the one that matches the certificate.
type validatingStorage struct{ certmagic.Storage }

func isCertificateKey(name string) bool {
	return strings.HasPrefix(name, certmagic.StorageKeys.CertsPrefix("")) && path.Ext(name) == ".key"
}

func newDamageError(name string, cause error) error {
	return fmt.Errorf("ACME file name=%s is damaged (%w): %w", name, cause, fs.ErrNotExist)
}

func (s validatingStorage) Exists(ctx context.Context, name string) bool {
	_, err := s.Load(ctx, name)
	return !errors.Is(err, fs.ErrNotExist)
}

func (s validatingStorage) Load(ctx context.Context, name string) ([]byte, error) {
	if isCertificateKey(name) {
		return s.loadMatchingKey(ctx, name)
	}
	return s.loadValidated(ctx, name, func(data []byte) (err error) {
		switch path.Ext(name) {
		case ".json":
			err = json.Unmarshal(data, &struct{}{})
		case ".crt":
			err = validateChain(data)
		case ".key":
			_, err = certmagic.PEMDecodePrivateKey(data)
		}
		return err
	})
}

// validateChain refuses what [tls.X509KeyPair] ignores: an incomplete PEM block, and a wrong signature.
func validateChain(data []byte) error {
	var child *x509.Certificate
	block, rest := pem.Decode(data)
	for ; block != nil; block, rest = pem.Decode(rest) {
		parent, err := x509.ParseCertificate(block.Bytes)
		if err == nil && child != nil && len(child.AuthorityKeyId) > 0 && bytes.Equal(child.AuthorityKeyId, parent.SubjectKeyId) {
			err = parent.CheckSignature(child.SignatureAlgorithm, child.RawTBSCertificate, child.Signature)
		}
		if err != nil && !errors.Is(err, x509.ErrUnsupportedAlgorithm) {
			return err
		}
		child = parent
	}
	if bytes.HasPrefix(bytes.TrimSpace(rest), []byte("-")) {
		return errors.New("the last PEM block is incomplete")
	}
	return nil
}

// List omits a damaged account without an address. CertMagic would register its directory's name as one.
func (s validatingStorage) List(ctx context.Context, prefix string, isRecursive bool) ([]string, error) {
	names, err := s.Storage.List(ctx, prefix, isRecursive)
	return slices.DeleteFunc(names, func(name string) bool {
		return strings.HasSuffix(name, "/users/default") && (!s.Exists(ctx, name+"/default.json") || !s.Exists(ctx, name+"/default.key"))
	}), err
}

func (s validatingStorage) loadMatchingKey(ctx context.Context, name string) ([]byte, error) {
	certificate, err := s.Load(ctx, strings.TrimSuffix(name, ".key")+".crt")
	if err != nil {
		return nil, err
	}
	validateKey := func(key []byte) error {
		_, err := tls.X509KeyPair(certificate, key)
		return err
	}
	key, err := s.loadValidated(ctx, name, validateKey)
	if errors.Is(err, fs.ErrNotExist) {
		return s.loadValidated(ctx, name+previousKeySuffix, validateKey)
	}
	return key, err
}

func (s validatingStorage) loadValidated(ctx context.Context, name string, validateData func([]byte) error) (data []byte, err error) {
	err = durable.RetryRead(func() (err error) {
		data, err = s.Storage.Load(ctx, name)
		return err
	})
	if err == nil {
		err = validateData(data)
	}
	if err != nil && durable.ClassifyReadError(err) == durable.ReadDamaged {
		return nil, newDamageError(name, err)
	}
	return data, err
}

func (s validatingStorage) Store(ctx context.Context, name string, data []byte) error {
	if isCertificateKey(name) {
		previousKey, err := s.loadMatchingKey(ctx, name)
		if err == nil {
			err = s.Storage.Store(ctx, name+previousKeySuffix, previousKey)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return s.Storage.Store(ctx, name, data)
}

// Lock removes a lock file that does not parse, which CertMagic never regards as stale.
func (s validatingStorage) Lock(ctx context.Context, name string) error {
	err := s.Storage.Lock(ctx, name)
	if !errors.As(err, new(*json.SyntaxError)) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return err
	}
	if err := s.Unlock(ctx, name); err != nil {
		return err
	}
	return s.Storage.Lock(ctx, name)
}
