//go:build !linux

package objectstore

import "errors"

func (osFileSystem) OpenVolume(string) (File, error) { return nil, errors.ErrUnsupported }
