// Package cli groups what only the commands need: sources, exports, local copies, governance and the
// doctor. Its subdirectories hold the packages. They may import base, format, consensus, transfer,
// audit, storage, server, client.
package cli
