// Package client groups the implementation of the public library: pagefile, session, listing, read, publish and admin, each of
// which imports only earlier ones. They may import base, format, consensus, transfer, audit, storage/placement and the
// library's subpackages.
package client
