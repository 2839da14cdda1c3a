// Package testing groups the test network, Byzantine servers, the simulator and the history checker.
// Its subdirectories hold the packages. They may import any package, and are never linked into the
// product.
package testing
