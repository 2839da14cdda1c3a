package changeset

import (
	"bytes"
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func encodeSamplePublication() []byte {
	return signing.Encode(Publication{LastValidEpoch: 300, Nonce: [16]byte{1}, Stage: &StageChange{Action: StageBatch, Name: "name"}, Operations: []Operation{
		{Kind: Add, Path: "a/é", Object: content.DescribeBytes(nil), ModifiedUnix: 1_700_000_000},
		{Kind: Replace, Path: "b", Prior: Version{AddedEpoch: 1}, Object: content.Object{Size: 1}, ModifiedUnix: math.MinInt64, Reason: "r"},
		{Kind: 24, Prior: Version{1 << 32, 256}, Object: content.Object{Size: -1}, ModifiedUnix: 1},
		{Prior: Version{EndedEpoch: 65536}},
	}})
}

func compareDecoders(t *testing.T, payload []byte) {
	t.Helper()
	change := &FileChange{Publication: signing.Signed[Publication]{Payload: payload}}
	expected, expectedErr := change.Publication.DecodeUnverified()
	if actual, err := change.DecodeUnverified(); fmt.Sprint(err) != fmt.Sprint(expectedErr) || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("payload=%x: publication=%+v err=%v, expected %+v and %v", payload, actual, err, expected, expectedErr)
	}
}

func TestBothDecodersAgreeOnEveryEditOfOneByte(t *testing.T) {
	payload := encodeSamplePublication()
	for index := range payload {
		compareDecoders(t, payload[:index])
		compareDecoders(t, slices.Concat(payload[:index], payload[index+1:]))
		for _, value := range []byte{0, 1, 2, 3, 4, 5, 6, 7, 0x17, 0x18, 0x19, 0x1a, 0x1b, 0x1c, 0x1f, 0x20, 0x3b, 0x40, 0x60, 0x80, 0xa0, 0xa2, 0xf6, 0xff, payload[index] + 1, payload[index] - 1} {
			compareDecoders(t, slices.Concat(payload[:index], []byte{value}, payload[index+1:]))
			compareDecoders(t, slices.Concat(payload[:index], []byte{0x18 | value&0xe0, value & 0x1f}, payload[index+1:]))
		}
	}
}

func FuzzDecodePublication(f *testing.F) {
	f.Add(encodeSamplePublication())
	f.Fuzz(compareDecoders)
}

func TestResultHasTheEncodingOfItsSet(t *testing.T) {
	for _, count := range []int{0, 1, 24, 300} {
		set := slices.Repeat(Set{{Files: &FileChange{}}}, count)
		if actual, expected := encodeCandidates(newCandidates(set)), signing.Encode(set); !bytes.Equal(actual, expected) {
			t.Errorf("changeCount=%d: encoding=%x, expected %x", count, actual, expected)
		}
	}
}
