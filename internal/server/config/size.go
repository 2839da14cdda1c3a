package config

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
)

// bitUnitPattern matches units such as Mb and Gib. A unit in one letter case, such as mb, means bytes.
var bitUnitPattern = regexp.MustCompile(`[KMGTPE]i?b\s*$`)

// ByteSize is a byte count that is written as a number with an optional unit, such as "4 TB" or "512MiB".
type ByteSize int64

// UnmarshalText implements [encoding.TextUnmarshaler].
func (s *ByteSize) UnmarshalText(text []byte) error {
	// A comma is a decimal separator in some locales and a digit separator in others.
	count, err := humanize.ParseBytes(strings.TrimSpace(string(text)))
	if err != nil || count > math.MaxInt64 || strings.Contains(string(text), ",") {
		return fmt.Errorf("size %.40q must be a number with no comma and an optional unit, such as \"1.5 TB\" or \"512 MiB\"", text)
	}
	if _, err := strconv.ParseFloat(strings.TrimSpace(string(text)), 64); err == nil && strings.Contains(string(text), ".") {
		return fmt.Errorf("size %.40q has a fraction and no unit; write a unit, as in \"1.5 TB\"", text)
	}
	if bitUnitPattern.Match(text) {
		return fmt.Errorf("size %.40q has a unit of bits, and must be in bytes; divide by 8 and write a capital B, as in \"12.5 MB\" for 100 Mbit", text)
	}
	*s = ByteSize(count)
	return nil
}

// MarshalText implements [encoding.TextMarshaler]. It uses a unit only where that is exact.
func (s ByteSize) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

func (s ByteSize) String() string {
	for _, text := range []string{humanize.Bytes(uint64(s)), humanize.IBytes(uint64(s))} {
		if count, err := humanize.ParseBytes(text); err == nil && count == uint64(s) && s != 0 {
			return text
		}
	}
	return strconv.FormatInt(int64(s), 10)
}

// Set implements the flag value interface.
func (s *ByteSize) Set(text string) error { return s.UnmarshalText([]byte(text)) }

// Type implements the flag value interface.
func (*ByteSize) Type() string { return "size" }
