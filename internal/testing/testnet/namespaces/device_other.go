//go:build !linux

package namespaces

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
)

func enterNamespace(netip.Addr, int) (*os.File, error) {
	return nil, fmt.Errorf("network namespaces need Linux: %w", errors.ErrUnsupported)
}
