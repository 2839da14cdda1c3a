//go:build !unix

package main

// copyOwner does nothing on a system without Unix file owners.
func copyOwner(_, _ string) error { return nil }

// assignToServiceAccount does nothing where there is no systemd unit.
func assignToServiceAccount(string) error { return nil }
