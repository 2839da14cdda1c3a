package source

import (
	"bufio"
	"bytes"
	"context"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"hash"
	"io"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// maxLineBytes bounds one line of a list or a tag file.
const maxLineBytes = 64 << 10

var hashConstructors = map[string]func() hash.Hash{
	"md5": md5.New, "sha1": sha1.New, "sha224": sha256.New224, "sha256": sha256.New, "sha384": sha512.New384, "sha512": sha512.New,
}

// checksum is one expected digest, and the list that states it.
type checksum struct {
	listName, algorithm string
	digest              []byte
}

func parseChecksum(listName, algorithm, digits string) (checksum, error) {
	digest, err := hex.DecodeString(digits)
	if expectedSize := hashConstructors[algorithm]().Size(); err != nil || len(digest) != expectedSize {
		return checksum{}, fmt.Errorf("%.140q is not a %s checksum of %d hexadecimal digits", digits, algorithm, 2*expectedSize)
	}
	return checksum{listName, algorithm, digest}, nil
}

// checkFiles compares each file with its checksums, and records its SHA-256 so that the
// publisher can tell if it changes afterwards.
func (t *Tree) checkFiles(ctx context.Context, checksums map[string][]checksum) error {
	return t.visitFiles(ctx, func(_ context.Context, index int) error {
		return t.checkFile(&t.Files[index], checksums[t.Files[index].Name])
	})
}

func (t *Tree) checkFile(file *File, checksums []checksum) error {
	hashers := map[string]hash.Hash{"sha256": sha256.New()}
	for _, expected := range checksums {
		hashers[expected.algorithm] = hashConstructors[expected.algorithm]()
	}
	var writers []io.Writer
	for _, hasher := range hashers {
		writers = append(writers, hasher)
	}
	reader, err := t.Open(file.Name)
	if err != nil {
		return err
	}
	defer func() { _ = reader.Close() }()
	if _, err := io.Copy(io.MultiWriter(writers...), reader); err != nil {
		return fmt.Errorf("read %q: %w", file.Name, err)
	}
	for _, expected := range checksums {
		if actual := hashers[expected.algorithm].Sum(nil); !bytes.Equal(actual, expected.digest) {
			return fmt.Errorf("%w: %q has %s=%x, but %s lists %x", ErrInvalid, file.Name, expected.algorithm, actual, expected.listName, expected.digest)
		}
	}
	file.SHA256, file.IsListed = signing.Hash(hashers["sha256"].Sum(nil)), len(checksums) > 0
	return nil
}

// scanLines calls visit for each line that is not blank. A line ends with LF, CRLF or CR.
func scanLines(name string, text io.Reader, visit func(line string) error) error {
	scanner := bufio.NewScanner(text)
	scanner.Buffer(nil, maxLineBytes)
	scanner.Split(func(data []byte, atEOF bool) (int, []byte, error) {
		if index := bytes.IndexAny(data, "\r\n"); index >= 0 && index+1 < len(data) && data[index] == '\r' && data[index+1] != '\n' {
			return index + 1, data[:index], nil
		}
		return bufio.ScanLines(data, atEOF)
	})
	lineNumber := 1
	for ; scanner.Scan(); lineNumber++ {
		if len(bytes.TrimSpace(scanner.Bytes())) == 0 {
			continue
		}
		if err := visit(scanner.Text()); err != nil {
			return fmt.Errorf("%w: %s line %d: %w", ErrInvalid, name, lineNumber, err)
		}
	}
	if err := scanner.Err(); err != nil {
		return fmt.Errorf("%s line %d (at most %d bytes): %w", name, lineNumber, maxLineBytes, err)
	}
	return nil
}
