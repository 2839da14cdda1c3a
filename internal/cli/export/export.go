// Package export writes a proven file list in the formats of other tools.
//
// Invariant: a path stays one field of one record in every format, whatever characters it has;
// a format that cannot represent a path returns an error.
package export

import (
	"bufio"
	"encoding/csv"
	"fmt"
	"io"
	"iter"
	"regexp"
	"strconv"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
)

// Listing is the files of one directory in one epoch.
type Listing struct {
	// Files yields each file with a Path relative to the directory.
	Files iter.Seq2[client.File, error]
	// BaseURL is the server or gateway that the exported URLs point to.
	BaseURL string
}

// formatURL names the content, not the path, so it can never return other bytes.
func (l Listing) formatURL(file client.File) string {
	return l.BaseURL + "/sha256/" + file.SHA256.String()
}

// writeLines writes a format in which a line that starts with "#" is a comment.
func (l Listing) writeLines(output io.Writer, formatLine func(client.File) (string, error)) error {
	writer := bufio.NewWriter(output)
	for file, err := range l.Files {
		var line string
		if err == nil {
			line, err = formatLine(file)
		}
		if file.RetiredEpoch != 0 {
			line = fmt.Sprintf("# The next file was retired in epoch %d, and is no longer served.\n%s", file.RetiredEpoch, line)
		}
		if err == nil {
			_, err = writer.WriteString(line + "\n")
		}
		if err != nil {
			return err
		}
	}
	return writer.Flush()
}

// WriteChecksums writes the format that `sha256sum -c` reads.
func (l Listing) WriteChecksums(output io.Writer) error {
	return l.writeLines(output, func(file client.File) (string, error) {
		return textfile.FormatChecksumLine(file.SHA256, file.Path), nil
	})
}

// plainWordPattern matches a name that needs no quotes, which pooch 1.6 takes for part of the name.
var plainWordPattern = regexp.MustCompile(`^[\pL\pN_./+=,:@%-]+$`)

// WritePoochRegistry writes a registry of the Python library pooch: shell-quoted name, hash and URL.
func (l Listing) WritePoochRegistry(output io.Writer) error {
	return l.writeLines(output, func(file client.File) (string, error) {
		if strings.ContainsAny(file.Path, "\r\n") {
			return "", fmt.Errorf("path %q has a line break, which a pooch registry cannot hold", file.Path)
		}
		name := file.Path
		if !plainWordPattern.MatchString(name) {
			name = "'" + strings.ReplaceAll(name, "'", `'"'"'`) + "'"
		}
		return fmt.Sprintf("%s sha256:%s %s", name, file.SHA256, l.formatURL(file)), nil
	})
}

// WriteDataLadTable writes the CSV that `datalad addurls` reads.
func (l Listing) WriteDataLadTable(output io.Writer) error {
	writer := csv.NewWriter(output)
	if err := writer.Write([]string{"path", "url", "size", "sha256", "retired_epoch"}); err != nil {
		return err
	}
	for file, err := range l.Files {
		if err == nil {
			var retiredEpoch string
			if file.RetiredEpoch != 0 {
				retiredEpoch = strconv.FormatUint(file.RetiredEpoch, 10)
			}
			err = writer.Write([]string{file.Path, l.formatURL(file), strconv.FormatInt(file.Size, 10), file.SHA256.String(), retiredEpoch})
		}
		if err != nil {
			return err
		}
	}
	writer.Flush()
	return writer.Error()
}
