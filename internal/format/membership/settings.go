package membership

import (
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

// Limits on regions, link rates and the archive's address.
const (
	MaxRegionCount   = 32
	MaxLinkMbit      = 1_000_000
	MaxAddressLength = 200
)

var regionPattern = regexp.MustCompile(`^[a-z][a-z0-9-]{0,31}$`)

// IsRegionName reports whether a membership may list a region of that name.
func IsRegionName(name string) bool { return regionPattern.MatchString(name) }

// setRegions replaces the region list. A server whose region is no longer listed loses it.
func (m *Membership) setRegions(regions []string) error {
	if len(regions) > MaxRegionCount {
		return fmt.Errorf("regionCount=%d exceeds %d", len(regions), MaxRegionCount)
	}
	for index, region := range regions {
		if !IsRegionName(region) {
			return fmt.Errorf("region=%.40q must be 1 to 32 lowercase letters, digits or hyphens, and start with a letter", region)
		}
		if slices.Index(regions, region) != index {
			return fmt.Errorf("region=%q is listed twice", region)
		}
	}
	m.Regions = regions
	for index, server := range m.Servers {
		if !slices.Contains(regions, server.Region) {
			m.Servers[index].Region = ""
		}
	}
	return nil
}

func (m *Membership) setAddress(address string) error {
	if address != "" && !isBaseURL(address) {
		return fmt.Errorf("address=%.220q must be an http or https URL of at most %d bytes with no user, query, fragment or trailing slash", address, MaxAddressLength)
	}
	m.Address = address
	return nil
}

func isBaseURL(address string) bool {
	parsed, err := url.Parse(address)
	if err != nil || len(address) > MaxAddressLength || strings.HasSuffix(address, "/") {
		return false
	}
	base := url.URL{Scheme: parsed.Scheme, Host: parsed.Host, Path: parsed.Path}
	return (base.Scheme == "http" || base.Scheme == "https") && base.Hostname() != "" && base.String() == address
}
