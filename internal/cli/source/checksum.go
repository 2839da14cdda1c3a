package source

import (
	"bufio"
	"bytes"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha3"
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"hash"
	"io"

	"golang.org/x/crypto/blake2b"
	"golang.org/x/crypto/blake2s"
)

// maxLineBytes bounds one line of a list or a tag file.
const maxLineBytes = 64 << 10

// hashConstructors has the names of RFC 8493, section 2.4: in lower case, and without punctuation.
var hashConstructors = map[string]func() hash.Hash{
	"md5": md5.New, "sha1": sha1.New, "sha224": sha256.New224, "sha256": sha256.New, "sha384": sha512.New384, "sha512": sha512.New,
	"sha512224": sha512.New512_224, "sha512256": sha512.New512_256,
	"sha3224": func() hash.Hash { return sha3.New224() }, "sha3256": func() hash.Hash { return sha3.New256() },
	"sha3384": func() hash.Hash { return sha3.New384() }, "sha3512": func() hash.Hash { return sha3.New512() },
	"blake2b": bindBLAKE2b(64), "blake2b160": bindBLAKE2b(20), "blake2b256": bindBLAKE2b(32), "blake2b384": bindBLAKE2b(48), "blake2b512": bindBLAKE2b(64),
	"blake2s": newBLAKE2s, "blake2s256": newBLAKE2s,
}

func bindBLAKE2b(digestBytes int) func() hash.Hash {
	return func() hash.Hash {
		hasher, _ := blake2b.New(digestBytes, nil) // The size is valid.
		return hasher
	}
}

func newBLAKE2s() hash.Hash {
	hasher, _ := blake2s.New256(nil) // Only a key can be invalid.
	return hasher
}

// checksum is one expected digest, and the list that states it.
type checksum struct {
	_                   struct{} `cbor:",toarray"`
	ListName, Algorithm string
	Digest              []byte
}

func parseChecksum(listName, algorithm, digits string) (checksum, error) {
	digest, err := hex.DecodeString(digits)
	if expectedSize := hashConstructors[algorithm]().Size(); err != nil || len(digest) != expectedSize {
		return checksum{}, fmt.Errorf("%.140q is not a %s checksum of %d hexadecimal digits", digits, algorithm, 2*expectedSize)
	}
	return checksum{ListName: listName, Algorithm: algorithm, Digest: digest}, nil
}

// addChecksum records that file, a current element of the tree, must have expected.
func (t *Tree) addChecksum(file File, expected checksum) error {
	file.Checksums = append(file.Checksums, expected)
	return t.files.set(file.Name, file)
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
