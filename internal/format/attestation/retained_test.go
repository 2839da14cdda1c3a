package attestation

import (
	"bytes"
	"errors"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func newRanges(count int) IDRanges {
	ranges := make([]IDRange, count)
	for index := range ranges {
		ranges[index] = IDRange{uint64(2 * index), uint64(2 * index)}
	}
	return EncodeIDRanges(ranges)
}

// newPageSource returns the fetchPage of a server that sends data.
func newPageSource(data []byte) func([]byte) ([]byte, error) {
	return func(encoded []byte) ([]byte, error) {
		request, err := signing.Decode[RetainedRequest](encoded)
		return data[request.Offset:min(len(data), int(request.Offset)+RetainedPageBytes)], err
	}
}

func TestPayloadHasTheHashOfRangesThatDoNotFit(t *testing.T) {
	for count, isHash := range map[int]bool{MaxIDRangeCount: false, MaxIDRangeCount + 1: true} {
		statement := newFullStatement()
		statement.Inventory.Retained = newRanges(count)
		signed, err := Sign(testKey, testArchive, statement)
		if err != nil {
			t.Fatal(err)
		}
		received, err := Verify(testArchive, signed.Signed())
		if err != nil {
			t.Fatal(err)
		}
		if actual := &received.Statement().Inventory; actual.Retained.IsHash() != isHash || actual.Digest() != statement.Inventory.Digest() {
			t.Errorf("count=%d: retainedBytes=%d, expected isHash=%t and the signer's digest", count, len(actual.Retained), isHash)
		}
		if _, err := Verify(testArchive, signing.Sign(testKey, testArchive, statement)); errors.Is(err, ErrInvalid) != isHash {
			t.Errorf("count=%d in the payload: err=%v", count, err)
		}
	}
}

func TestFetchResumesAfterAnErrorAndKeepsItsLimit(t *testing.T) {
	ranges, requestCount := newRanges(2*RetainedPageBytes/idRangeBytes), 0
	fetchPage := func(request []byte) ([]byte, error) {
		if requestCount++; requestCount == 2 {
			return nil, errors.New("timeout")
		}
		return newPageSource(ranges)(request)
	}
	fetched, _ := ranges.Hash().Fetch(nil, len(ranges), fetchPage)
	if fetched, err := ranges.Hash().Fetch(fetched, len(ranges), fetchPage); err != nil || !bytes.Equal(fetched, ranges) || requestCount != 4 {
		t.Errorf("fetchedBytes=%d err=%v requestCount=%d, expected all ranges from 4 requests", len(fetched), err, requestCount)
	}
	if _, err := ranges.Hash().Fetch(nil, len(ranges)-1, fetchPage); err == nil {
		t.Error("Fetch accepted more than maxBytes")
	}
	if _, err := ranges.Hash().Fetch(nil, len(ranges), newPageSource(newRanges(3))); !errors.Is(err, ErrWrongRanges) {
		t.Errorf("err=%v for other ranges, expected %v", err, ErrWrongRanges)
	}
}

func FuzzFetch(f *testing.F) {
	f.Add([]byte(newRanges(3)))
	f.Add(make([]byte, 20))
	f.Add(make([]byte, 32))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = signing.Decode[RetainedRequest](data) // It must not panic.
		hash := signing.HashBytes("retained/1", data)
		ranges, err := IDRanges(hash[:]).Fetch(nil, len(data), newPageSource(data))
		if err == nil && !bytes.Equal(EncodeIDRanges(ranges.unite(ShardSet{}, 1)), data) {
			t.Errorf("Fetch accepted %x, which is not a list of disjoint ranges", data)
		}
	})
}
