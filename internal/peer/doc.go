// Package peer groups the authenticated links between servers, and gossip. Its subdirectories hold the
// packages. They may import base, format, consensus/ledger, storage/placement.
package peer
