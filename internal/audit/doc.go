// Package audit groups server states, the auditor and protocol violations. Its subdirectories hold the
// packages. They may import base, format, peer, consensus, transfer, storage/placement.
package audit
