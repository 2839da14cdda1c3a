// Package server groups the node, its configuration, public HTTP, the API and the dashboard. Its
// subdirectories hold the packages. They may import base, format, peer, consensus, transfer, audit,
// storage, client and the manual's commands.
package server
