package main

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	cryptorand "crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// filesPerSize is the number of files that one measurement cycles through.
const filesPerSize = 256

var fileSizes = []int64{4 << 10, 64 << 10, 1 << 20}

type testFile struct {
	// name is relative to dataset.directory, and is also the path in the archive.
	name   string
	object content.Object
}

// dataset is new random data for each run.
type dataset struct {
	directory string
	// candidates has enough files of each size for both servers of a mesh to hold filesPerSize.
	candidates      map[int64][]testFile
	large           testFile
	certificateFile string
	keyFile         string
}

func generateDataset(s *settings) (*dataset, error) {
	data := &dataset{
		directory:       filepath.Join(s.workDirectory, "www"),
		candidates:      map[int64][]testFile{},
		certificateFile: filepath.Join(s.workDirectory, "certificate.pem"),
		keyFile:         filepath.Join(s.workDirectory, "key.pem"),
	}
	if err := os.MkdirAll(filepath.Join(data.directory, "data"), 0o755); err != nil {
		return nil, err
	}
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // It never fails.
	random := rand.NewChaCha8(seed)
	for _, size := range fileSizes {
		for index := range filesPerSize * 5 / 2 {
			file, err := data.writeFile(fmt.Sprintf("data/%d-%d", size, index), io.LimitReader(random, size))
			if err != nil {
				return nil, err
			}
			data.candidates[size] = append(data.candidates[size], file)
		}
	}
	var err error
	data.large, err = data.writeFile("data/large", io.LimitReader(random, s.largeFileBytes))
	return data, errors.Join(err, data.writeCertificate())
}

func (d *dataset) writeFile(name string, source io.Reader) (testFile, error) {
	file, err := os.Create(filepath.Join(d.directory, name))
	if err != nil {
		return testFile{}, err
	}
	object, err := content.Describe(io.TeeReader(source, file))
	return testFile{name: name, object: object}, errors.Join(err, file.Close())
}

func (d *dataset) readRange(file testFile, span content.Span) ([]byte, error) {
	source, err := os.Open(filepath.Join(d.directory, file.name))
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(io.NewSectionReader(source, span.Offset, span.Length))
	return data, errors.Join(err, source.Close())
}

func (d *dataset) writeCertificate() error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), cryptorand.Reader)
	if err != nil {
		return err
	}
	template := &x509.Certificate{DNSNames: []string{"localhost"}, NotAfter: time.Now().Add(24 * time.Hour)}
	certificate, err := x509.CreateCertificate(cryptorand.Reader, template, template, key.Public(), key)
	if err != nil {
		return err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	return errors.Join(err,
		os.WriteFile(d.certificateFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600),
		os.WriteFile(d.keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600))
}
