// Package format groups the signed, stored and wire formats and their verification, with no network,
// disk or clock. Its subdirectories hold the packages. They import no other group,
// but use the public types of client/identity and client/report, and the JSON decoder of base/textfile.
package format
