//go:build !linux

package mount

import (
	"context"
	"fmt"
	"runtime"
)

// CheckSupport returns an error that wraps [ErrUnsupported].
func CheckSupport() error {
	return fmt.Errorf("%w: mount needs Linux, and this is %s; use 'mirrormesh get' or 'mirrormesh gateway'", ErrUnsupported, runtime.GOOS)
}

// Serve returns the result of [CheckSupport].
func Serve(context.Context, Config) error { return CheckSupport() }
