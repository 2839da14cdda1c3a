package testnet

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"
)

// authorityVariable names the file from which Go programs and curl load their roots on Linux.
const authorityVariable = "SSL_CERT_FILE"

// deriveAuthority returns the certificate template and the key of the mesh's authority. Every host derives the same key.
func (s State) deriveAuthority() (*x509.Certificate, ed25519.PrivateKey) {
	seed := sha256.Sum256(fmt.Appendf(nil, "testnet-authority/%d", s.Topology.Seed))
	template := newCertificateTemplate("mirrormesh test network")
	template.IsCA = true
	template.KeyUsage = x509.KeyUsageCertSign
	return template, ed25519.NewKeyFromSeed(seed[:])
}

func newCertificateTemplate(name string) *x509.Certificate {
	return &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, BasicConstraintsValid: true,
		NotBefore: time.Now().AddDate(0, 0, -1), NotAfter: time.Now().AddDate(0, 3, 0),
	}
}

func (s State) writeAuthority() error {
	template, key := s.deriveAuthority()
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return err
	}
	return writePrivateFile(s.AuthorityFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}))
}

// WriteCertificate writes one PEM file with a certificate for host, signed by the mesh's authority, and its key.
func (s State) WriteCertificate(path, host string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	template := newCertificateTemplate(host)
	if address := net.ParseIP(host); address != nil {
		template.IPAddresses = []net.IP{address}
	} else {
		template.DNSNames = []string{host}
	}
	authority, authorityKey := s.deriveAuthority()
	encoded, err := x509.CreateCertificate(rand.Reader, template, authority, key.Public(), authorityKey)
	if err != nil {
		return err
	}
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})
	return writePrivateFile(path, append(certificate, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})...))
}

// trustAuthority makes this process accept the mesh's certificates. It must precede the first TLS handshake.
func (s State) trustAuthority() error {
	if s.AuthorityFile == "" {
		return nil
	}
	return os.Setenv(authorityVariable, s.AuthorityFile)
}

func (s Server) certificatePath() string {
	return filepath.Join(filepath.Dir(s.ConfigFile), "https.pem")
}
