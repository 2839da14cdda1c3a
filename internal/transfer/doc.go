// Package transfer groups the source scheduler, downloads and uploads. Its subdirectories hold the
// packages. They may import base, format, storage/placement.
package transfer
