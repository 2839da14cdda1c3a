package attestation

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// RetainedRoute takes a POST of a [RetainedRequest], and answers with one page of ranges.
	RetainedRoute = "/v1/retained"
	// RetainedPageBytes is the length of every page but the last, which is shorter.
	RetainedPageBytes = 250_000
	// MaxRetainedRequestBytes bounds an encoded [RetainedRequest].
	MaxRetainedRequestBytes = 64
)

// ErrWrongRanges means that fetched pages are not valid ranges with the attested hash.
var ErrWrongRanges = errors.New("the retained ranges are invalid or have another hash")

// RetainedRequest asks a server for the ranges that it has attested by Hash, from byte Offset.
type RetainedRequest struct {
	Hash   IDRanges `cbor:"1,keyasint"`
	Offset uint64   `cbor:"2,keyasint"`
}

// IsHash reports whether r is the hash of ranges, whose own length is never that of a hash.
func (r IDRanges) IsHash() bool { return len(r) == len(signing.Hash{}) }

// Hash returns the value that stands for r in a payload or a digest. That is r if it is empty or a hash.
func (r IDRanges) Hash() IDRanges {
	if r.count() == 0 {
		return r
	}
	hash := signing.HashBytes("retained/1", r)
	return hash[:]
}

// Fetch returns the ranges whose hash is r. It continues after fetched, the result of an earlier call that
// failed. fetchPage takes an encoded [RetainedRequest]. It stops with an error past maxBytes.
func (r IDRanges) Fetch(fetched IDRanges, maxBytes int, fetchPage func(request []byte) ([]byte, error)) (IDRanges, error) {
	for isLast := false; !isLast; {
		page, err := fetchPage(signing.Encode(RetainedRequest{Hash: r, Offset: uint64(len(fetched))}))
		if err != nil {
			return fetched, err
		}
		if len(fetched)+len(page) > maxBytes {
			return nil, fmt.Errorf("the retained ranges exceed maxBytes=%d", maxBytes)
		}
		fetched, isLast = append(fetched, page...), len(page) < RetainedPageBytes
	}
	if fetched.IsHash() || !bytes.Equal(fetched.Hash(), r) || fetched.validate() != nil {
		return nil, ErrWrongRanges
	}
	return fetched, nil
}

// ReplaceRetained returns v with ranges, the result of [IDRanges.Fetch], in place of their hash. The envelope is unchanged.
func (v Verified) ReplaceRetained(ranges IDRanges) Verified {
	replaced := *v.value
	replaced.statement.Inventory.Retained = ranges
	return Verified{&replaced}
}
