//go:build !linux

package objectstore

import "errors"

const canSyncVolume = false

func syncVolume(string) error { return errors.ErrUnsupported }
