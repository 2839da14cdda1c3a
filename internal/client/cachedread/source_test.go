package cachedread

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/blockcache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

const simulatedRoundTrip = 100 * time.Millisecond

// distantSource answers after one round trip of simulated time. Its files have one size, and lie 20 to a directory.
type distantSource struct {
	t            *testing.T
	ctx          context.Context
	files        []model.File
	roundTrip    time.Duration
	fetchedBytes atomic.Int64
	// linkRate, if not 0, is the bytes a second that all reads share equally. linkTurn admits one block at a time.
	linkRate int64
	linkTurn chan struct{}
	// failsInBulk makes every request of ReadFiles fail. endsInBulk makes it return before it has received one.
	failsInBulk, endsInBulk bool
	// damagedOffset, if not 0, is the start of a block that no read passes.
	damagedOffset int64
	isRetired     atomic.Bool
	background    sync.WaitGroup
}

func newDistantSource(t *testing.T, fileCount int, size int64) *distantSource {
	s := &distantSource{t: t, ctx: t.Context(), roundTrip: simulatedRoundTrip, linkTurn: make(chan struct{}, 1)}
	for index := range fileCount {
		s.files = append(s.files, model.File{Path: fmt.Sprintf("%03d/%05d", index/20, index), BLAKE3: content.ID{byte(index), byte(index >> 8), 1}, Size: size})
	}
	t.Cleanup(s.background.Wait)
	return s
}

// generateContent returns zeros, except for the file and the offset at the start of every 512 bytes.
func generateContent(file model.File, offset, length int64) []byte {
	start := offset &^ 511
	data := make([]byte, offset-start+length+16)
	for index := int64(0); start+index < offset+length; index += 512 {
		binary.BigEndian.AppendUint64(append(data[:index], file.BLAKE3[:8]...), uint64(start+index))
	}
	return data[offset-start:][:length]
}

func (s *distantSource) CheckFile(_ context.Context, file model.File) error {
	if s.isRetired.Load() {
		return &model.RetiredError{File: file}
	}
	return nil
}

// ReadRange writes parts that are no whole blocks.
func (s *distantSource) ReadRange(ctx context.Context, file model.File, selected model.Range, output io.Writer) (byteCount int64, err error) {
	s.fetchedBytes.Add(selected.Length)
	select {
	case <-time.After(s.roundTrip):
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	for offset := int64(0); s.linkRate > 0 && offset < selected.Length; offset += blockBytes {
		s.linkTurn <- struct{}{}
		time.Sleep(time.Second * time.Duration(min(blockBytes, selected.Length-offset)) / time.Duration(s.linkRate))
		<-s.linkTurn
	}
	if s.damagedOffset != 0 && selected.Offset <= s.damagedOffset && s.damagedOffset < selected.Offset+selected.Length {
		selected.Length, err = s.damagedOffset-selected.Offset, model.ErrVerification
	}
	for part := range slices.Chunk(generateContent(file, selected.Offset, selected.Length), 300_000) {
		if _, err := output.Write(part); err != nil {
			return byteCount, err
		}
		byteCount += int64(len(part))
	}
	return byteCount, err
}

type writerToFunc func(io.Writer) (int64, error)

func (f writerToFunc) WriteTo(output io.Writer) (int64, error) { return f(output) }

func (s *distantSource) ReadFiles(ctx context.Context, requests iter.Seq2[model.FileRequest, error]) error {
	var reads sync.WaitGroup
	defer reads.Wait()
	for request, err := range requests {
		if err != nil {
			return err
		}
		if s.endsInBulk {
			time.Sleep(s.roundTrip)
			return model.ErrUnavailable
		}
		reads.Go(func() {
			_ = request.Receive(writerToFunc(func(output io.Writer) (int64, error) {
				if s.failsInBulk {
					time.Sleep(s.roundTrip)
					return 0, io.ErrUnexpectedEOF
				}
				return s.ReadRange(ctx, request.File, request.Range, output)
			}))
		})
	}
	return nil
}

func (s *distantSource) ListAfter(_ context.Context, tree Tree, path string, visit func(model.File) bool) {
	for _, file := range s.files {
		if file.Path > path && strings.HasPrefix(file.Path, manifest.FormatPrefix(tree.Directory)) && !visit(file) {
			return
		}
	}
}

func (s *distantSource) Done() <-chan struct{} { return s.ctx.Done() }

func (s *distantSource) StartBackground(task func(context.Context)) {
	s.background.Go(func() { task(s.ctx) })
}

// newReader returns a Reader with its own mapping of the cache, as another process has.
func (s *distantSource) newReader(config blockcache.Config) *Reader {
	cache := blockcache.New(config)
	cache.GetSpace() // Simulated time stands still while goroutines wait for the one that opens the file.
	return NewReader(s, blockcache.Claims{Cache: cache})
}
