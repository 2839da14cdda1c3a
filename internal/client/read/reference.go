package read

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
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
				return target{}, fmt.Errorf("%w: %s reference: %w", model.ErrInvalidArgument, algorithm, err)
			}
			return target{digest: protocol.Digest{Hash: hash, IsSHA256: algorithm == "sha256"}}, nil
		}
	}
	if err := manifest.ValidatePath(reference); err != nil {
		return target{}, fmt.Errorf("%w: %w", model.ErrInvalidArgument, err)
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
