//go:build !linux

package timeslice

func lengthenSlice() (restore func()) { return func() {} }
