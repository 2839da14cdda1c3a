// Package consensus groups the epoch state machine, the voter, the ledger, catch-up and the archive
// file. Its subdirectories hold the packages. They may import base, format, peer.
package consensus
