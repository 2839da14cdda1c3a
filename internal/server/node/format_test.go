package node

import (
	"os"
	"strings"
	"testing"
)

func TestDataDirectoryOfFormat3IsMarked(t *testing.T) {
	t.Parallel()
	m := createMachine(t)
	m.start(Options{})
	m.waitUntil("the marker is upgraded", func() bool {
		marker, _ := os.ReadFile(m.joinPath("data", "volume.json")) // It is absent at first.
		return strings.Contains(string(marker), "mirrormesh-data/2")
	})
}
