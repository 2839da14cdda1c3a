package signing

import (
	"encoding"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/fxamacker/cbor/v2"
)

// The major types of RFC 8949, section 3.1, and a value that stands for any of them.
const (
	majorUnsigned, majorBytes, majorText, majorArray, majorMap = 0, 2, 3, 4, 5
	anyMajorType                                               = 0xff

	encodedNull = 0xf6
)

// schema holds conditions that every canonical encoding of one Go type meets. The CBOR library
// allocates a whole struct for each element of an array, even for an element of one byte, so
// without them a malformed message takes hundreds of times its length in memory.
type schema struct {
	majorType  byte
	minBytes   int
	isNullable bool
	// element is that of a slice. fields are those of a struct, by integer key or by array index.
	element *schema
	fields  map[uint64]*schema
}

var (
	anySchema   = &schema{majorType: anyMajorType, minBytes: 1}
	schemaCache sync.Map // From reflect.Type to *schema.
)

// checkSchema rejects data that cannot be a canonical encoding of valueType, and allocates nothing
// in proportion to it. It rejects nothing that [Decode] would otherwise accept.
func checkSchema(data []byte, valueType reflect.Type) error {
	if err := decodeMode.Wellformed(data); err != nil {
		return err
	}
	cached, ok := schemaCache.Load(valueType)
	if !ok {
		cached, _ = schemaCache.LoadOrStore(valueType, buildSchema(valueType, nil))
	}
	_, err := cached.(*schema).checkItem(data, 0)
	return err
}

// buildSchema puts no condition on a type with its own encoding, or on one that is among its parents.
func buildSchema(valueType reflect.Type, parents []reflect.Type) *schema {
	if pointer := reflect.PointerTo(valueType); slices.Contains(parents, valueType) ||
		pointer.Implements(reflect.TypeFor[cbor.Marshaler]()) || pointer.Implements(reflect.TypeFor[encoding.BinaryMarshaler]()) {
		return anySchema
	}
	parents = append(parents, valueType)
	switch kind := valueType.Kind(); {
	case kind == reflect.Pointer:
		pointed := *buildSchema(valueType.Elem(), parents)
		pointed.isNullable = true
		return &pointed
	case kind == reflect.Struct:
		return buildStructSchema(valueType, parents)
	case kind == reflect.Array && valueType.Elem().Kind() == reflect.Uint8:
		return &schema{majorType: majorBytes, minBytes: 1 + valueType.Len()}
	case kind == reflect.Slice && valueType.Elem().Kind() == reflect.Uint8:
		return &schema{majorType: majorBytes, minBytes: 1}
	case kind == reflect.Slice:
		return &schema{majorType: majorArray, minBytes: 1, element: buildSchema(valueType.Elem(), parents)}
	case kind == reflect.String:
		return &schema{majorType: majorText, minBytes: 1}
	case reflect.Uint <= kind && kind <= reflect.Uint64:
		return &schema{majorType: majorUnsigned, minBytes: 1}
	default:
		return anySchema
	}
}

// buildStructSchema puts no condition on a field that has neither an integer key nor an array index.
func buildStructSchema(structType reflect.Type, parents []reflect.Type) *schema {
	result := &schema{majorType: majorMap, minBytes: 1, fields: map[uint64]*schema{}}
	if marker, ok := structType.FieldByName("_"); ok && len(marker.Index) == 1 && marker.Tag.Get("cbor") == ",toarray" {
		result.majorType = majorArray
	}
	for field := range structType.Fields() {
		name, options, _ := strings.Cut(field.Tag.Get("cbor"), ",")
		key, err := strconv.ParseUint(name, 10, 64)
		switch {
		case result.majorType == majorArray && (field.Anonymous || name != ""):
			return anySchema // The indexes may differ from the order of the fields.
		case !field.IsExported():
			continue
		case result.majorType == majorArray:
			key = uint64(len(result.fields))
		case err != nil || !strings.Contains(options, "keyasint"):
			continue
		}
		fieldSchema := buildSchema(field.Type, parents)
		result.fields[key] = fieldSchema
		if !fieldSchema.isNullable && !strings.Contains(options, "omit") {
			result.minBytes += fieldSchema.minBytes
		}
	}
	return result
}

// checkItem checks the item at start in well-formed data, and returns the offset of its end.
func (s *schema) checkItem(data []byte, start int) (end int, err error) {
	majorType, argument, end := readItemHead(data, start)
	if s.isNullable && data[start] == encodedNull {
		return end, nil
	}
	if s.majorType != anyMajorType && s.majorType != majorType {
		return 0, fmt.Errorf("the item at offset=%d has major type %d, expected %d", start, majorType, s.majorType)
	}
	switch majorType {
	case majorBytes, majorText:
		end += int(argument)
	case majorArray:
		for index := uint64(0); index < argument && err == nil; index++ {
			end, err = s.findChild(index).checkItem(data, end)
		}
	case majorMap:
		for index := uint64(0); index < argument && err == nil; index++ {
			child := anySchema
			if keyType, key, _ := readItemHead(data, end); keyType == majorUnsigned {
				child = s.findChild(key)
			}
			end, err = anySchema.checkItem(data, end)
			if err == nil {
				end, err = child.checkItem(data, end)
			}
		}
	}
	if err == nil && end-start < s.minBytes {
		err = fmt.Errorf("the item at offset=%d has length=%d bytes, expected at least %d", start, end-start, s.minBytes)
	}
	return end, err
}

func (s *schema) findChild(key uint64) *schema {
	if s.element != nil {
		return s.element
	} else if field := s.fields[key]; field != nil {
		return field
	}
	return anySchema
}

// readItemHead parses the head of a well-formed item of definite length (RFC 8949, section 3).
func readItemHead(data []byte, start int) (majorType byte, argument uint64, end int) {
	majorType, information, end := data[start]>>5, data[start]&0x1f, start+1
	if information < 24 {
		return majorType, uint64(information), end
	}
	for range 1 << (information - 24) {
		argument, end = argument<<8|uint64(data[end]), end+1
	}
	return majorType, argument, end
}
