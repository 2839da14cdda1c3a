// Package base groups small operating system helpers. Its subdirectories hold the packages. They
// import no other group.
package base
