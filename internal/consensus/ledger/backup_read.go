package ledger

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"sort"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// fileRange is a range of bytes in a backup file.
type fileRange struct{ offset, length int64 }

// backupReader holds the unverified contents of a backup file.
type backupReader struct {
	file *os.File
	// epochs is not empty. Each has the chain from the genesis, and its membership.
	epochs      []backupEpoch
	pageRecords []fileRange
	ancestors   []signing.Hash
	// scanErr is set if a damaged or unreadable record may hide later epochs. An incomplete last record does not.
	scanErr error
}

func openBackup(path string) (*backupReader, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	reader := &backupReader{file: file}
	if reader.scanErr = reader.scanRecords(); len(reader.epochs) == 0 {
		return nil, errors.Join(cmp.Or(reader.scanErr, errors.New("the file has no complete epoch")), file.Close())
	}
	return reader, nil
}

func (r *backupReader) getLast() backupEpoch { return r.epochs[len(r.epochs)-1] }

func (r *backupReader) readRange(source fileRange) ([]byte, error) {
	data := make([]byte, source.length)
	_, err := r.file.ReadAt(data, source.offset)
	return data, err
}

// scanRecords goes on past a record whose payload is damaged, since later epochs may not need it. It returns the first error.
func (r *backupReader) scanRecords() (firstErr error) {
	size, err := r.file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	if magic, err := r.readRange(fileRange{0, int64(len(backupMagic))}); err != nil || string(magic) != backupMagic {
		return errors.Join(fmt.Errorf("the file does not start with %q", backupMagic), err)
	}
	for offset := int64(len(backupMagic)); offset+recordHeaderBytes <= size; {
		header, err := r.readRange(fileRange{offset, recordHeaderBytes})
		if err != nil {
			return cmp.Or(firstErr, err)
		}
		payload := fileRange{offset + recordHeaderBytes, int64(binary.BigEndian.Uint32(header[1:]))}
		if offset = payload.offset + payload.length; offset > size {
			break
		}
		switch header[0] {
		case pagesRecord:
			r.pageRecords = append(r.pageRecords, payload)
		case ancestorsRecord:
			hashes, err := decodeRecord[[]signing.Hash](r, payload)
			r.ancestors, firstErr = append(r.ancestors, hashes...), cmp.Or(firstErr, err)
		case epochRecord:
			firstErr = cmp.Or(firstErr, r.addEpoch(payload))
		default:
			return cmp.Or(firstErr, fmt.Errorf("the record before offset=%d has kind=%q", offset, header[0]))
		}
	}
	return firstErr
}

func decodeRecord[T any](r *backupReader, payload fileRange) (zero T, _ error) {
	data, err := r.readRange(payload)
	if err != nil {
		return zero, err
	}
	return signing.Decode[T](data)
}

func (r *backupReader) addEpoch(payload fileRange) error {
	record, err := decodeRecord[backupEpoch](r, payload)
	if err != nil {
		return err
	}
	if len(r.epochs) > 0 {
		previous := r.getLast()
		record.Chain.Transitions = append(previous.Chain.Transitions, record.Chain.Transitions...)
		record.Members = cmp.Or(record.Members, previous.Members)
	}
	if record.Members == nil {
		return fmt.Errorf("the first epoch, at offset=%d, has no membership", payload.offset)
	}
	r.epochs = append(r.epochs, record)
	return nil
}

// indexPages returns the range of each valid page, also with the error of an unreadable record.
func (r *backupReader) indexPages(ctx context.Context) (_ map[signing.Hash]fileRange, firstErr error) {
	ranges := map[signing.Hash]fileRange{}
	for _, record := range r.pageRecords {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		data, err := r.readRange(record)
		firstErr = cmp.Or(firstErr, err)
		for start := int64(lengthBytes); start <= record.length; {
			length := min(int64(binary.BigEndian.Uint32(data[start-lengthBytes:])), record.length-start)
			if page, err := manifest.ParsePage(data[start:][:length]); err == nil {
				ranges[page.Hash()] = fileRange{record.offset + start, length}
			}
			start += length + lengthBytes
		}
	}
	return ranges, firstErr
}

// ImportBackup is [Ledger.Import] from the file that [Ledger.MaintainBackup] has written at path. It does nothing if that
// file is absent or has no later epoch. From a damaged file it imports the latest epoch that it can, and returns an error.
func (l *Ledger) ImportBackup(ctx context.Context, path string) error {
	reader, err := openBackup(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer func() { _ = reader.file.Close() }()
	epochs := slices.DeleteFunc(reader.epochs, func(record backupEpoch) bool { return record.Chain.Latest.Header.Epoch <= l.Current().Header.Epoch })
	if len(epochs) == 0 {
		return reader.scanErr
	}
	ranges, indexErr := reader.indexPages(ctx)
	if err = reader.importEpoch(ctx, l, epochs[len(epochs)-1], ranges); err == nil {
		return reader.scanErr
	}
	// Damage that the last epoch needs spoils each epoch since it was appended, and no earlier one. So the
	// search bisects, and its last success is the latest epoch before the damage.
	sort.Search(len(epochs)-1, func(index int) bool {
		return ctx.Err() != nil || reader.importEpoch(ctx, l, epochs[index], ranges) != nil
	})
	return errors.Join(err, reader.scanErr, indexErr)
}

func (r *backupReader) importEpoch(ctx context.Context, l *Ledger, record backupEpoch, ranges map[signing.Hash]fileRange) error {
	return l.Import(ctx, record.Chain, record.Members, func(_ context.Context, hashes []signing.Hash) ([]*manifest.Page, error) {
		pages := make([]*manifest.Page, len(hashes))
		for index, hash := range hashes {
			data, err := r.readRange(ranges[hash])
			if err == nil {
				pages[index], err = manifest.ParsePage(data)
			}
			if err != nil {
				return nil, fmt.Errorf("page %s: %w", hash, err)
			}
		}
		return pages, nil
	}, func(_ context.Context, start, count uint64) ([]signing.Hash, error) {
		total := uint64(len(r.ancestors))
		return r.ancestors[min(start, total):min(start+count, total)], nil
	})
}
