package gateway

import "github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/plain"

// ListRoutePrefixes returns the prefixes of every route that New registers.
func ListRoutePrefixes() (prefixes []string) {
	for _, route := range listRoutes(nil, new(plain.Files), Config{}) {
		prefixes = append(prefixes, route.Prefix)
	}
	return prefixes
}
