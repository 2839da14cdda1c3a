package textfile

import (
	"fmt"
	"strings"
)

var checksumEscaper = strings.NewReplacer(`\`, `\\`, "\n", `\n`, "\r", `\r`)

// FormatChecksumLine returns the line, without its newline, with which `sha256sum -c` checks the file at path.
func FormatChecksumLine(hash fmt.Stringer, path string) string {
	if path == "-" {
		path = "./-" // sha256sum reads standard input for "-".
	}
	if escaped := checksumEscaper.Replace(path); escaped != path {
		return `\` + hash.String() + "  " + escaped
	}
	return hash.String() + "  " + path
}
