package textfile

import (
	"errors"
	"io"
	"iter"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// List is a JSON array that [WriteJSON] encodes one element at a time. An error ends it.
type List[T any] iter.Seq2[T, error]

// listError is the error of a [List], which the encoder would describe as its own.
type listError struct{ error }

// MarshalJSONTo implements [jsonv2.MarshalerTo].
func (l List[T]) MarshalJSONTo(encoder *jsontext.Encoder) error {
	if err := encoder.WriteToken(jsontext.BeginArray); err != nil {
		return err
	}
	for element, err := range l {
		if err != nil {
			return listError{err}
		}
		if err := jsonv2.MarshalEncode(encoder, element); err != nil {
			return err
		}
	}
	return encoder.WriteToken(jsontext.EndArray)
}

// WriteJSON writes what [EncodeJSON] returns, without holding it in memory.
func WriteJSON(output io.Writer, document any) error {
	err := jsonv2.MarshalEncode(jsontext.NewEncoder(output, jsonv1.DefaultOptionsV1(), jsontext.EscapeForHTML(false), jsontext.WithIndent("  ")), document)
	if cause, ok := errors.AsType[listError](err); ok {
		return cause.error
	}
	return err
}
