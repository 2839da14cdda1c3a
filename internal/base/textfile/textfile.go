// Package textfile reads the text files that people edit and pass around. A byte order mark,
// UTF-16 and CRLF line endings give the same result as plain UTF-8.
package textfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// NewReader returns source as UTF-8 without a byte order mark. Without a mark, bytes pass unchanged.
func NewReader(source io.Reader) io.Reader {
	return transform.NewReader(source, unicode.BOMOverride(transform.Nop))
}

// Read returns the contents of path through [NewReader], or an error if they exceed maxBytes.
func Read(path string, maxBytes int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	tooLargeErr := fmt.Errorf("read %s: the file exceeds maxBytes=%d", path, maxBytes)
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() && info.Size() > 2*(maxBytes+1) { // UTF-16 may be twice as long.
		return nil, tooLargeErr
	}
	data, err := io.ReadAll(io.LimitReader(NewReader(file), maxBytes+1))
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	if int64(len(data)) > maxBytes {
		return nil, tooLargeErr
	}
	return data, nil
}

// ReadJSON decodes a JSON document whose "format" member must equal format. A member that
// destination lacks is an error, so destination has a field for "format" too.
func ReadJSON(path string, maxBytes int64, format string, destination any) error {
	data, err := Read(path, maxBytes)
	if err != nil {
		return err
	}
	var envelope struct {
		Format string `json:"format"`
	}
	if err := json.Unmarshal(data, &envelope); err != nil {
		if syntaxErr, ok := errors.AsType[*json.SyntaxError](err); ok {
			return fmt.Errorf("%s line %d: not a %s file: %w", path, 1+bytes.Count(data[:syntaxErr.Offset], []byte("\n")), format, err)
		}
		return fmt.Errorf("%s: not a %s file: %w", path, format, err)
	}
	if envelope.Format != format {
		return fmt.Errorf("%s: format=%.60q, expected %q", path, envelope.Format, format)
	}
	if err := DecodeJSON(data, destination, true); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// DecodeJSON is [json.Unmarshal], except that a member's name must match exactly and occur once, so
// that the document means the same to every reader. isClosed makes an unknown member an error.
func DecodeJSON(data []byte, destination any, isClosed bool) error {
	return jsonv2.Unmarshal(data, destination, jsonv1.DefaultOptionsV1(),
		jsonv2.MatchCaseInsensitiveNames(false), jsontext.AllowDuplicateNames(false), jsonv2.RejectUnknownMembers(isClosed))
}

// EncodeJSON returns document as indented JSON with a final newline. It panics on a type that
// JSON cannot represent, which is a programmer error.
func EncodeJSON(document any) []byte {
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	encoder.SetEscapeHTML(false)
	encoder.SetIndent("", "  ")
	if err := encoder.Encode(document); err != nil {
		panic(err)
	}
	return buffer.Bytes()
}
