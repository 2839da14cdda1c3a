package cache

import (
	"errors"
	"testing"
)

func TestNoPieceIsCachedWithoutSpareInodes(t *testing.T) {
	c := newTestCache(t, Config{CapacityBytes: 8 << 20, HasSpareInodes: func() bool { return false }})
	object := newTestObject(0, 100)
	reader := openPiece(t, c, object, 0, object.fetchPiece)
	if err := readPiece(t, reader, object); !errors.Is(err, ErrUnavailable) || len(listFiles(c)) > 0 {
		t.Errorf("err=%v files=%v, expected ErrUnavailable and no file", err, listFiles(c))
	}
}
