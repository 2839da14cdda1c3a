package signing

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
)

type schemaRow struct {
	_      struct{} `cbor:",toarray"`
	Number uint32
	hidden bool
	Key    PublicKey
	Next   *schemaRow
}

// schemaSample has a field of each kind that [buildSchema] distinguishes.
type schemaSample struct {
	Rows     []schemaRow     `cbor:"1,keyasint"`
	Optional *Signature      `cbor:"2,keyasint,omitempty"`
	Required *Hash           `cbor:"3,keyasint"`
	Zero     Hash            `cbor:"4,keyasint,omitzero"`
	Texts    []string        `cbor:"5,keyasint,omitempty"`
	Data     [][]byte        `cbor:"6,keyasint,omitempty"`
	Signed   int64           `cbor:"7,keyasint"`
	Raw      cbor.RawMessage `cbor:"8,keyasint,omitempty"`
	Children []schemaSample  `cbor:"9,keyasint,omitempty"`
	Time     time.Time       `cbor:"10,keyasint,omitzero"`
	Counts   map[string]int  `cbor:"11,keyasint,omitempty"`
	Named    []uint16        `cbor:"1x,omitempty"`
}

func FuzzSchemaAcceptsEveryCanonicalEncoding(f *testing.F) {
	f.Add(Encode(schemaSample{}))
	f.Add(Encode(schemaSample{
		Rows: []schemaRow{{hidden: true}, {Number: 1 << 20, Next: &schemaRow{}}}, Optional: &Signature{}, Required: &Hash{}, Zero: Hash{1},
		Texts: []string{"", "text"}, Data: [][]byte{nil, {1}}, Signed: -1 << 40, Raw: Encode([]any{1.5, true}), Children: []schemaSample{{}},
		Time: time.Unix(1000, 0), Counts: map[string]int{"a": -1}, Named: []uint16{300},
	}))
	f.Fuzz(func(t *testing.T, data []byte) {
		_ = checkSchema(data, reflect.TypeFor[schemaSample]()) // It must not panic.
		var value schemaSample
		if decodeMode.Unmarshal(data, &value) != nil {
			return
		}
		if err := checkSchema(Encode(&value), reflect.TypeFor[schemaSample]()); err != nil {
			t.Errorf("checkSchema(%x) = %v, expected nil", Encode(&value), err)
		}
	})
}

func TestLongInputIsCheckedBeforeItIsDecoded(t *testing.T) {
	const rowCount = 1 << 12
	for expected, row := range map[string][]byte{
		"length=1 bytes, expected at least 33": {0x83, 0, 0x40, encodedNull},
		"length=1 bytes, expected at least 35": {0x80},
		"major type 7, expected 4":             {encodedNull},
		"major type 1, expected 0":             slices.Concat([]byte{0x83, 0x20}, Encode(PublicKey{}), []byte{encodedNull}),
	} {
		_, err := Decode[[]schemaRow](append([]byte{0x99, rowCount >> 8, 0}, bytes.Repeat(row, rowCount)...))
		if !errors.Is(err, ErrMalformed) || !strings.Contains(err.Error(), expected) {
			t.Errorf("Decode(%d copies of %x) = %v, expected ErrMalformed with %q", rowCount, row, err, expected)
		}
	}
	if actual, err := Decode[[]schemaRow](Encode(make([]schemaRow, rowCount))); err != nil || len(actual) != rowCount {
		t.Errorf("Decode = %d rows, %v, expected %d", len(actual), err, rowCount)
	}
}
