package zipstream

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"path"
	"regexp"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/usage"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/httpserver"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
)

const (
	// MaxFileCount bounds the files of an archive.
	MaxFileCount = 1_000_000
	// maxArchiveBytes keeps every offset far from overflow.
	maxArchiveBytes = 1 << 50
	listBatchSize   = 128
	// Most files are on other servers, so one archive reads up to maxQueuedCount of them, and maxQueuedBytes, at once.
	maxQueuedCount, maxQueuedBytes = 64, 8 << 20
	maxReadAheadFileBytes          = 2 << 20
	// Its window starts at initialWindowBytes, and shrinks while members wait for the reader for over maxReadyDuration.
	initialWindowBytes = 512 << 10
	maxReadyDuration   = 500 * time.Millisecond
	// readOverheadBytes is charged for the goroutine and the request of each such read, until it ends.
	readOverheadBytes = 32 << 10
)

// traversalPattern matches a name that is absolute, or has a ".." segment, where a backslash is a separator.
var traversalPattern = regexp.MustCompile(`^(\\|[A-Za-z]:)|(^|[/\\])\.\.([/\\]|$)`)

// archive is a directory in one epoch, so it has the same bytes on every server. It is listed once
// for each part, and holds only the CRCs in between.
type archive struct {
	catalog     lookup.Catalog
	reader      Reader
	recordUsage usage.RecordFunc
	directory   string
	view        lookup.View
	// checksumList and the counts are set by measure.
	checksumList         member
	fileCount, byteCount int64
	maxPathBytes         int
}

// getRootName returns the name of the directory that the archive contains.
func (a *archive) getRootName() string {
	if a.directory == "" {
		return "files"
	}
	return path.Base(a.directory)
}

func (a *archive) listMembers(ctx context.Context, visit func(member, lookup.File) error) error {
	prefix := a.getRootName() + "/"
	query := a.view.NewListQuery(a.directory)
	query.IsRecursive, query.BatchSize = true, listBatchSize
	return a.catalog.List(ctx, query, func(entry lookup.ListEntry) error {
		if entry.File.IsRetired {
			return fmt.Errorf("path=%q has been %w, so epoch=%d has no complete ZIP; use a later epoch, or \"mirrormesh get --skip-retired\"", entry.File.Path, lookup.ErrRetired, a.view.Epoch)
		}
		return visit(member{prefix + entry.Name, entry.File.Object.Size, entry.File.ModifiedUnix}, entry.File)
	})
}

func formatChecksumLine(m member, file lookup.File) string {
	return textfile.FormatChecksumLine(file.Object.SHA256, m.name) + "\n"
}

// measure refuses an archive that cannot be complete.
func (a *archive) measure(ctx context.Context) error {
	a.checksumList = member{name: "SHA256SUMS"}
	if strings.EqualFold(a.getRootName(), a.checksumList.name) {
		a.checksumList.name += ".txt"
	}
	var measured layout
	err := a.listMembers(ctx, func(m member, file lookup.File) error {
		if strings.ContainsAny(m.name, `\:`) && traversalPattern.MatchString(m.name) {
			return httpserver.NewStatusError(http.StatusForbidden, "path=%q is not put in a ZIP, because Windows could extract it outside the output directory; use \"mirrormesh get -r\"", file.Path)
		}
		measured.addMember(m, 0)
		a.maxPathBytes = max(a.maxPathBytes, len(file.Path))
		a.checksumList.size += int64(len(formatChecksumLine(m, file)))
		a.checksumList.modifiedUnix = max(a.checksumList.modifiedUnix, m.modifiedUnix)
		if measured.memberCount > MaxFileCount || measured.memberBytes > maxArchiveBytes {
			return httpserver.NewStatusError(http.StatusForbidden, "directory=%q exceeds the limit of a ZIP, %d files and %d bytes; use a subdirectory, or \"mirrormesh get -r\"",
				a.directory, MaxFileCount, int64(maxArchiveBytes))
		}
		return a.reader.CheckBlocked(file)
	})
	if a.fileCount = measured.memberCount; err == nil && a.fileCount == 0 {
		return fmt.Errorf("directory=%q: %w in epoch=%d", a.directory, lookup.ErrNotFound, a.view.Epoch)
	}
	measured.addMember(a.checksumList, 0)
	a.byteCount = measured.memberBytes + measured.centralBytes + int64(len(measured.encodeEnd()))
	return err
}

// estimateMemory returns what write holds, without its read-ahead. A listed or queued member has two copies of its path.
func (a *archive) estimateMemory() int64 {
	return streamBytes + 4*a.fileCount + 2*int64(a.maxPathBytes)*min(a.fileCount, listBatchSize+maxQueuedCount)
}

// write writes the measured archive, or a prefix of it that has no end record.
func (a *archive) write(ctx context.Context, memory *semaphore.Weighted, output io.Writer) error {
	ctx, cancel := context.WithCancel(ctx)
	queue := memberQueue{output: output, blocks: blockWriter{output: output}, memory: memory, windowBytes: initialWindowBytes, crcs: make([]uint32, 0, a.fileCount+1)}
	defer queue.discard()
	defer cancel()
	err := a.listMembers(ctx, func(m member, file lookup.File) error {
		return queue.add(&queuedMember{member: m, path: file.Path, recordUsage: a.recordUsage, checkWithdrawn: func() error { return a.reader.CheckWithdrawn(file) }, copyData: func(output io.Writer) error {
			if m.size == 0 {
				return nil
			}
			return a.reader.CopyRange(ctx, file, content.Span{Length: m.size}, output)
		}})
	})
	if err != nil {
		return err
	}
	err = queue.add(&queuedMember{member: a.checksumList, checkWithdrawn: ctx.Err, copyData: func(output io.Writer) error {
		return a.listMembers(ctx, func(m member, file lookup.File) error {
			_, err := io.WriteString(output, formatChecksumLine(m, file))
			return err
		})
	}})
	for err == nil && len(queue.members) > 0 {
		err = queue.writeFirst()
	}
	if err != nil {
		return err
	}
	var written layout
	err = a.listMembers(ctx, func(m member, _ lookup.File) error {
		_, err := output.Write(written.addMember(m, queue.crcs[written.memberCount]))
		return err
	})
	if err == nil {
		lastRecord := written.addMember(a.checksumList, queue.crcs[a.fileCount])
		_, err = output.Write(append(lastRecord, written.encodeEnd()...))
	}
	return err
}

type queuedMember struct {
	member
	// recordUsage, if set, counts the data of path when it is written, and not when it is read ahead.
	path           string
	recordUsage    usage.RecordFunc
	checkWithdrawn func() error
	copyData       func(io.Writer) error
	// done is nil unless the member is read ahead. data, err and readyAt are set before it is closed.
	done    chan struct{}
	readyAt time.Time
	data    *bytes.Buffer
	err     error
}

// memberQueue writes members in order, and reads the small ones ahead while memory has room. The header of its
// first member has been written, so that the output never stops directly after a member.
type memberQueue struct {
	output  io.Writer
	blocks  blockWriter
	memory  *semaphore.Weighted
	members []*queuedMember
	// queuedBytes is the data that is read ahead. It exceeds windowBytes by less than one member.
	queuedBytes, windowBytes int64
	crcs                     []uint32
}

func (q *memberQueue) add(m *queuedMember) (err error) {
	if m.size <= maxReadAheadFileBytes && q.memory.TryAcquire(m.size+readOverheadBytes) {
		m.done, m.data = make(chan struct{}), bytes.NewBuffer(make([]byte, 0, m.size))
		q.queuedBytes += m.size
		go func() {
			defer close(m.done)
			defer q.memory.Release(readOverheadBytes)
			m.err = m.copyData(m.data)
			m.readyAt = time.Now()
		}()
	}
	if q.members = append(q.members, m); len(q.members) == 1 {
		_, err = q.output.Write(m.encodeLocalHeader())
	}
	for err == nil && len(q.members) > 1 && (len(q.members) >= maxQueuedCount || q.queuedBytes >= q.windowBytes) {
		err = q.writeFirst()
	}
	return err
}

func (q *memberQueue) writeFirst() error {
	first, crc := q.members[0], crc32.NewIEEE()
	output := io.MultiWriter(crc, first.recordUsage.WrapWriter(&q.blocks, first.path, 0))
	err := first.checkWithdrawn()
	if err == nil {
		err = q.blocks.startMember(first.size)
	}
	switch {
	case err != nil:
	case first.done == nil:
		err = first.copyData(output)
	default:
		if <-first.done; first.err != nil {
			return first.err
		}
		q.resizeWindow(first)
		_, err = first.data.WriteTo(output)
	}
	if err != nil {
		return err
	}
	q.removeFirst()
	q.crcs = append(q.crcs, crc.Sum32())
	records := first.encodeDescriptor(crc.Sum32())
	if len(q.members) > 0 {
		records = append(records, q.members[0].encodeLocalHeader()...)
	}
	_, err = q.output.Write(records)
	return err
}

// resizeWindow doubles the window in each round trip to the holders, until it has what the reader takes in maxReadyDuration.
func (q *memberQueue) resizeWindow(next *queuedMember) {
	if time.Since(next.readyAt) > maxReadyDuration {
		q.windowBytes = max(q.windowBytes-next.size, initialWindowBytes)
	} else {
		q.windowBytes = min(q.windowBytes+next.size, maxQueuedBytes)
	}
}

func (q *memberQueue) removeFirst() {
	if first := q.members[0]; first.done != nil {
		<-first.done
		q.queuedBytes -= first.size
		q.memory.Release(first.size)
	}
	q.members[0], q.members = nil, q.members[1:]
}

// discard waits for the remaining reads, whose context has ended.
func (q *memberQueue) discard() {
	for len(q.members) > 0 {
		q.removeFirst()
	}
}
