//go:build !linux

package namespaces

import (
	"errors"
	"fmt"
	"net/netip"
	"time"
)

func raiseProcessPriority() (restoreThreadPriority func()) { return func() {} }

func enterNamespace(netip.Addr, int) (*device, error) {
	return nil, fmt.Errorf("network namespaces need Linux: %w", errors.ErrUnsupported)
}

// No device exists, so nothing below is called.
type (
	device struct{}
	poller struct{}
)

func (*device) read([]byte) int          { return 0 }
func (*device) write([]byte)             {}
func (*device) close()                   {}
func newPoller([]*attachment) *poller    { return nil }
func (*poller) wait(time.Duration) []int { return nil }
func sleepThread(time.Duration)          {}
