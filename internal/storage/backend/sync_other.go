//go:build !linux

package backend

import "errors"

func (osFileSystem) OpenVolume(string) (File, error) { return nil, errors.ErrUnsupported }
