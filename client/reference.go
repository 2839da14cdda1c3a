package client

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// target is a parsed reference: a path, or a digest if path is empty.
type target struct {
	path   string
	digest protocol.Digest
}

// parseReference parses a path, "blake3:HEX" or "sha256:HEX". A top-level file whose name starts
// with one of these prefixes is written with a leading slash.
func parseReference(reference string) (target, error) {
	name, isEscaped := strings.CutPrefix(reference, "/")
	algorithm, text, hasColon := strings.Cut(name, ":")
	if hasColon && (algorithm == "blake3" || algorithm == "sha256") && !strings.Contains(text, "/") {
		reference = name
		if !isEscaped {
			hash, err := signing.ParseHash(text)
			if err != nil {
				return target{}, fmt.Errorf("%w: %s reference: %w", ErrInvalidArgument, algorithm, err)
			}
			return target{digest: protocol.Digest{Hash: hash, IsSHA256: algorithm == "sha256"}}, nil
		}
	}
	if err := manifest.ValidatePath(reference); err != nil {
		return target{}, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	return target{path: reference}, nil
}

func (t target) String() string {
	switch {
	case t.path != "":
		return strconv.Quote(t.path)
	case t.digest.IsSHA256:
		return "sha256:" + t.digest.Hash.String()
	default:
		return "blake3:" + t.digest.Hash.String()
	}
}

// parseDirectory removes one trailing slash. "" and "/" name the root.
func parseDirectory(directory string) (string, error) {
	directory = strings.TrimSuffix(directory, "/")
	if directory == "" {
		return "", nil
	}
	if err := manifest.ValidatePath(directory); err != nil {
		return "", fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	return directory, nil
}

// Range selects bytes of a file. The zero value selects all of them.
type Range struct {
	// Offset is the first byte. A negative value counts from the end of the file.
	Offset int64
	// Length is the largest number of bytes. Zero means up to the end.
	Length int64
}

// ParseRange parses "FIRST-LAST" (both inclusive), "FIRST-" or "-LENGTH", as in an HTTP Range header.
func ParseRange(text string) (Range, error) {
	firstText, lastText, hasDash := strings.Cut(strings.TrimSpace(text), "-")
	first, firstErr := strconv.ParseUint(firstText, 10, 62)
	last, lastErr := strconv.ParseUint(lastText, 10, 62)
	switch {
	case firstErr == nil && lastErr == nil && first <= last:
		return Range{Offset: int64(first), Length: int64(last - first + 1)}, nil
	case firstErr == nil && hasDash && lastText == "":
		return Range{Offset: int64(first)}, nil
	case firstText == "" && lastErr == nil && last > 0:
		return Range{Offset: -int64(last)}, nil
	default:
		return Range{}, fmt.Errorf("%w: range=%.80q must be FIRST-LAST with FIRST <= LAST, FIRST- or -LENGTH", ErrInvalidArgument, text)
	}
}

// Clamp returns the part of r that lies within a file of size bytes.
func (r Range) Clamp(size int64) (offset, length int64, err error) {
	if r.Length < 0 || r.Offset > 0 && r.Offset >= size {
		return 0, 0, fmt.Errorf("%w: range offset=%d length=%d is outside the file of size=%d", ErrInvalidArgument, r.Offset, r.Length, size)
	}
	offset = r.Offset
	if offset < 0 {
		offset = max(0, size+offset)
	}
	length = size - offset
	if r.Length > 0 {
		length = min(length, r.Length)
	}
	return offset, length, nil
}
