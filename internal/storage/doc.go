// Package storage groups the object store, holdings, the cache, placement and repair. Its
// subdirectories hold the packages. They may import base, format, consensus, transfer, audit/audit.
package storage
