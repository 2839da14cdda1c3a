package zipstream

import (
	"encoding/binary"
	"io"
)

// blockWriter encodes the data of a member as the stored blocks of RFC 1951. compress/flate
// does not promise where its blocks end, and the length of an archive must be known in advance.
type blockWriter struct {
	output io.Writer
	// blockBytes are still due in the current block, and laterBytes after it.
	blockBytes, laterBytes int64
	header                 [blockHeaderBytes]byte
}

// startMember begins the first block of a member of size bytes.
func (w *blockWriter) startMember(size int64) error {
	w.laterBytes = size
	return w.startBlock()
}

func (w *blockWriter) startBlock() error {
	w.blockBytes = min(w.laterBytes, maxBlockBytes)
	w.laterBytes -= w.blockBytes
	if w.header[0] = 0; w.laterBytes == 0 {
		w.header[0] = 1 // It is the last.
	}
	binary.LittleEndian.PutUint16(w.header[1:], uint16(w.blockBytes))
	binary.LittleEndian.PutUint16(w.header[3:], ^uint16(w.blockBytes))
	_, err := w.output.Write(w.header[:])
	return err
}

func (w *blockWriter) Write(data []byte) (byteCount int, err error) {
	if int64(len(data)) > w.blockBytes+w.laterBytes {
		return 0, io.ErrShortWrite
	}
	for err == nil && byteCount < len(data) {
		if w.blockBytes == 0 {
			err = w.startBlock()
			continue
		}
		var count int
		count, err = w.output.Write(data[byteCount:][:min(int64(len(data)-byteCount), w.blockBytes)])
		byteCount, w.blockBytes = byteCount+count, w.blockBytes-int64(count)
	}
	return byteCount, err
}
