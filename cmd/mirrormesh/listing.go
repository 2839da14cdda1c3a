package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
)

// printListing streams items, so that memory does not grow with their number. Under --json it
// prints one object: jsonFields, then the items as the array jsonName. A listing that an error cuts
// short is not valid JSON, so no program takes it for a complete one.
func printListing[T any](g *globalOptions, destination io.Writer, jsonFields, jsonName string, items iter.Seq2[T, error], formatText func(T) string) error {
	output := bufio.NewWriterSize(destination, 64<<10)
	if g.json {
		fmt.Fprintf(output, "{%s, %q: [", jsonFields, jsonName)
	}
	separator := ""
	for item, err := range items {
		if err == nil && g.json {
			var encoded []byte
			encoded, err = json.Marshal(item)
			if err == nil {
				_, err = fmt.Fprintf(output, "%s\n  %s", separator, encoded)
			}
			separator = ","
		} else if err == nil {
			_, err = fmt.Fprintln(output, escapeText(formatText(item)))
		}
		if err != nil {
			return errors.Join(err, output.Flush())
		}
	}
	if g.json {
		printLine(output, "\n]}")
	}
	return output.Flush()
}
