//go:build !linux

package namespaces

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
)

func raiseProcessPriority() (restoreThreadPriority func()) { return func() {} }

func enterNamespace(netip.Addr, int) (*os.File, error) {
	return nil, fmt.Errorf("network namespaces need Linux: %w", errors.ErrUnsupported)
}
