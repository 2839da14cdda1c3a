package governance

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
)

var locationColumns = []string{"server", "region", "link_mbit_s"}

// Location is one row of a CSV file of servers' regions and link rates.
type Location struct {
	// Server is a server's name or ID.
	Server   string
	Region   string
	LinkMbit int
}

// LoadLocations reads a CSV file with the columns server, region and link_mbit_s, and an optional header.
func LoadLocations(path string) ([]Location, error) {
	data, err := textfile.Read(path, maxFileBytes)
	if err != nil {
		return nil, err
	}
	reader := csv.NewReader(bytes.NewReader(data))
	reader.FieldsPerRecord = -1
	var locations []Location
	for {
		fields, err := reader.Read()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		for index, field := range fields {
			fields[index] = strings.TrimSpace(field)
		}
		if strings.Join(fields, "") == "" || slices.EqualFunc(fields, locationColumns, strings.EqualFold) {
			continue
		}
		location, err := parseLocation(fields)
		if err != nil {
			line, _ := reader.FieldPos(0)
			return nil, fmt.Errorf("%s line %d: %w", path, line, err)
		}
		locations = append(locations, location)
	}
	if len(locations) == 0 {
		return nil, fmt.Errorf("%s lists no server", path)
	}
	return locations, nil
}

func parseLocation(fields []string) (Location, error) {
	if len(fields) != len(locationColumns) {
		return Location{}, fmt.Errorf("fieldCount=%d, expected the comma-separated columns %s", len(fields), strings.Join(locationColumns, ","))
	}
	linkMbit, err := strconv.Atoi(fields[2])
	if err != nil {
		return Location{}, fmt.Errorf("link_mbit_s=%.40q must be a whole number", fields[2])
	}
	return Location{Server: fields[0], Region: strings.ToLower(fields[1]), LinkMbit: linkMbit}, nil
}
