package mount

import (
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sys/unix"
)

// The kernel reads kernelWindowBytes ahead, in the reader's own thread, and only root can raise that. See journal/mount.md.
const (
	kernelWindowBytes = 128 << 10
	// A window is 1/windowDivisor of the bytes that were read in sequence, within these bounds.
	windowDivisor                  = 4
	minWindowBytes, maxWindowBytes = 1 << 20, 16 << 20
	// threadCount threads allocate the pages of a window.
	threadCount = 4
	// maxSequenceCount files are preloaded at once. Their windows leave half of maxBackgroundCount to other reads.
	maxSequenceCount = maxBackgroundCount / 2 * kernelWindowBytes / maxWindowBytes
)

// preloader has the kernel request the pages that follow a sequential read, many at once. They arrive through
// the same requests as any others. It is safe for concurrent use.
type preloader struct {
	mutex sync.Mutex
	// sequences has the range that was read or preloaded in each node.
	sequences *simplelru.LRU[uint64, byteRange]
}

type byteRange struct{ start, end int64 }

func newPreloader() *preloader {
	sequences, _ := simplelru.NewLRU[uint64, byteRange](maxSequenceCount, nil) // It fails only for a size below 1.
	return &preloader{sequences: sequences}
}

// recordRead returns the window to preload after read, which may be empty. A read within a window starts no
// further one, since the preload itself may have caused it.
func (p *preloader) recordRead(nodeID uint64, read byteRange, fileSize int64) (window byteRange) {
	if fileSize <= windowDivisor*minWindowBytes {
		return window
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	sequence, _ := p.sequences.Get(nodeID)
	switch {
	case read.end < sequence.end-maxWindowBytes || read.start > sequence.end+minWindowBytes || read.start < sequence.start:
		sequence = read
	case read.end > sequence.end:
		sequence.end = read.end
		if byteCount := min((sequence.end-sequence.start)/windowDivisor, maxWindowBytes); byteCount >= minWindowBytes {
			window = byteRange{read.end, min(read.end+byteCount/kernelWindowBytes*kernelWindowBytes, fileSize)}
			sequence.end = window.end
		}
	}
	p.sequences.Add(nodeID, sequence)
	return window
}

// preloadWindow returns once the kernel has queued the requests for window of the mounted file at path. A failure costs only time.
func preloadWindow(path string, window byteRange) {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return
	}
	var threads sync.WaitGroup
	for index := range int64(threadCount) {
		threads.Go(func() {
			for offset := window.start + index*kernelWindowBytes; offset < window.end; offset += threadCount * kernelWindowBytes {
				_ = unix.Fadvise(descriptor, offset, kernelWindowBytes, unix.FADV_WILLNEED)
			}
		})
	}
	threads.Wait()
	_ = unix.Close(descriptor) // It is read-only.
}
