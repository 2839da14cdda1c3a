// Package hextext parses the hexadecimal text form of fixed-size values.
package hextext

import (
	"encoding/hex"
	"fmt"
)

// Decode fills destination from text, in either letter case. name is the kind of value, for errors.
func Decode(destination, text []byte, name string) error {
	if len(text) != 2*len(destination) {
		return fmt.Errorf("parse %s %.80q: length=%d, expected %d hexadecimal digits", name, text, len(text), 2*len(destination))
	}
	if _, err := hex.Decode(destination, text); err != nil {
		return fmt.Errorf("parse %s %q: %w", name, text, err)
	}
	return nil
}
