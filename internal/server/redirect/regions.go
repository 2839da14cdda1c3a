package redirect

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/oschwald/maxminddb-golang/v2"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
)

const maxRegionMapBytes = 64 << 20

var locationPattern = regexp.MustCompile(`^(COUNTRY:[A-Z]{2}|CONTINENT:(AF|AN|AS|EU|NA|OC|SA))$`)

// RegionMap finds a reader's region from its address. It is immutable.
type RegionMap struct {
	defaultRegion string
	byPrefix      map[netip.Prefix]string
	// prefixLengths holds the lengths in byPrefix, ascending.
	prefixLengths []int
	// byLocation has keys such as "COUNTRY:DE".
	byLocation map[string]string
	database   *maxminddb.Reader
}

// LoadRegionMap reads a list of rules and a database in MaxMind's format. Every argument may be empty.
func LoadRegionMap(rulesFile, databaseFile, defaultRegion string) (*RegionMap, error) {
	m := &RegionMap{defaultRegion: defaultRegion, byPrefix: map[netip.Prefix]string{}, byLocation: map[string]string{}}
	if rulesFile != "" {
		if err := m.loadRules(rulesFile); err != nil {
			return nil, fmt.Errorf("read the region map %s: %w", rulesFile, err)
		}
	}
	if (databaseFile == "") != (len(m.byLocation) == 0) {
		return nil, errors.New("a GeoIP database and a region map with country: or continent: rules require each other")
	}
	if databaseFile == "" {
		return m, nil
	}
	// An update that overwrites a memory-mapped file would crash the process.
	data, err := os.ReadFile(databaseFile)
	if err == nil {
		m.database, err = maxminddb.OpenBytes(data)
	}
	if err != nil {
		return nil, fmt.Errorf("read the GeoIP database %s: %w", databaseFile, err)
	}
	return m, nil
}

func (m *RegionMap) loadRules(path string) error {
	data, err := textfile.Read(path, maxRegionMapBytes)
	if err != nil {
		return err
	}
	for index, line := range strings.Split(string(data), "\n") {
		rule, _, _ := strings.Cut(line, "#")
		if strings.Contains(strings.TrimSpace(line), "\r") {
			return fmt.Errorf("line %d: lines must end with LF or CRLF, not CR", index+1)
		}
		if err := m.addRule(strings.Fields(rule)); err != nil {
			return fmt.Errorf("line %d: %w", index+1, err)
		}
	}
	slices.Sort(m.prefixLengths)
	m.prefixLengths = slices.Compact(m.prefixLengths)
	return nil
}

func (m *RegionMap) addRule(fields []string) error {
	if len(fields) == 0 {
		return nil
	}
	if len(fields) != 2 {
		return fmt.Errorf("rule=%.200q must have 2 fields, such as \"192.0.2.0/24 eu\"", strings.Join(fields, " "))
	}
	source, region := fields[0], fields[1]
	if location := strings.ToUpper(source); locationPattern.MatchString(location) {
		return assignRegion(m.byLocation, location, region)
	}
	prefix, err := netip.ParsePrefix(source)
	if err != nil {
		return fmt.Errorf("source=%.200q must be like 192.0.2.0/24, country:DE or continent:EU", source)
	}
	m.prefixLengths = append(m.prefixLengths, prefix.Bits())
	return assignRegion(m.byPrefix, prefix.Masked(), region)
}

func assignRegion[Source comparable](regions map[Source]string, source Source, region string) error {
	if earlier, exists := regions[source]; exists && earlier != region {
		return fmt.Errorf("source=%v already has region=%q", source, earlier)
	}
	regions[source] = region
	return nil
}

func (m *RegionMap) validate(archiveRegions []string) error {
	named := slices.AppendSeq(slices.Collect(maps.Values(m.byPrefix)), maps.Values(m.byLocation))
	for _, region := range append(named, m.defaultRegion) {
		if region != "" && !slices.Contains(archiveRegions, region) {
			return fmt.Errorf("region=%q must be one of the archive's regions %q", region, archiveRegions)
		}
	}
	return nil
}

// findRegion tries the longest prefix, the country, the continent, and then the default, which may be "".
func (m *RegionMap) findRegion(address netip.Addr) string {
	for _, length := range slices.Backward(m.prefixLengths) {
		if region, exists := m.byPrefix[netip.PrefixFrom(address, length).Masked()]; exists {
			return region
		}
	}
	if m.database == nil {
		return m.defaultRegion
	}
	var record struct {
		Country struct {
			Code string `maxminddb:"iso_code"`
		} `maxminddb:"country"`
		Continent struct {
			Code string `maxminddb:"code"`
		} `maxminddb:"continent"`
	}
	_ = m.database.Lookup(address).Decode(&record) // An address without a readable record gets the default.
	return cmp.Or(m.byLocation["COUNTRY:"+record.Country.Code], m.byLocation["CONTINENT:"+record.Continent.Code], m.defaultRegion)
}
