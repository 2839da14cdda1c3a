package ledger

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// fileRange is a range of bytes in a backup file.
type fileRange struct{ offset, length int64 }

// backupReader holds the unverified contents of a backup file, up to its first incomplete or invalid record.
type backupReader struct {
	file *os.File
	// last is the last epoch, with the chain from the genesis and its membership.
	last        backupEpoch
	pageRecords []fileRange
	ancestors   []signing.Hash
}

func openBackup(path string) (*backupReader, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	reader := &backupReader{file: file}
	if err := reader.scanRecords(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return reader, nil
}

func (r *backupReader) readRange(source fileRange) ([]byte, error) {
	data := make([]byte, source.length)
	_, err := r.file.ReadAt(data, source.offset)
	return data, err
}

func (r *backupReader) scanRecords() error {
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
			return err
		}
		payload := fileRange{offset + recordHeaderBytes, int64(binary.BigEndian.Uint32(header[1:]))}
		if offset = payload.offset + payload.length; offset > size {
			break
		}
		if header[0] == pagesRecord {
			r.pageRecords = append(r.pageRecords, payload)
			continue
		}
		data, err := r.readRange(payload)
		if err != nil {
			return err
		}
		if header[0] == ancestorsRecord {
			hashes, err := signing.Decode[[]signing.Hash](data)
			if err != nil {
				break
			}
			r.ancestors = append(r.ancestors, hashes...)
			continue
		}
		record, err := signing.Decode[backupEpoch](data)
		if err != nil {
			break
		}
		r.last.Chain.Transitions, r.last.Chain.Latest = append(r.last.Chain.Transitions, record.Chain.Transitions...), record.Chain.Latest
		if record.Members != nil {
			r.last.Members = record.Members
		}
	}
	if r.last.Members == nil {
		return errors.New("the file has no complete epoch")
	}
	return nil
}

// indexPages returns the range of each valid page.
func (r *backupReader) indexPages(ctx context.Context) (map[signing.Hash]fileRange, error) {
	ranges := map[signing.Hash]fileRange{}
	for _, record := range r.pageRecords {
		data, err := r.readRange(record)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
		for start := int64(lengthBytes); start <= record.length; {
			length := min(int64(binary.BigEndian.Uint32(data[start-lengthBytes:])), record.length-start)
			if page, err := manifest.ParsePage(data[start:][:length]); err == nil {
				ranges[page.Hash()] = fileRange{record.offset + start, length}
			}
			start += length + lengthBytes
		}
	}
	return ranges, nil
}

// hasLaterBackup reports whether the backup file at path has a verified certificate of an epoch after epoch.
func (l *Ledger) hasLaterBackup(path string, epoch uint64) bool {
	reader, err := openBackup(path)
	if err != nil {
		return false
	}
	defer func() { _ = reader.file.Close() }()
	if reader.last.Chain.Latest.Header.Epoch <= epoch {
		return false
	}
	_, err = l.verifyCertificates(certificate.GenesisCheckpoint(l.genesis), reader.last.Chain)
	return err == nil
}

// ImportBackup is [Ledger.Import] from the file that [Ledger.MaintainBackup] has written at path. It
// does nothing if that file is absent or has no later epoch.
func (l *Ledger) ImportBackup(ctx context.Context, path string) error {
	reader, err := openBackup(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer func() { _ = reader.file.Close() }()
	if reader.last.Chain.Latest.Header.Epoch <= l.Current().Header.Epoch {
		return nil
	}
	ranges, err := reader.indexPages(ctx)
	if err != nil {
		return err
	}
	return l.Import(ctx, reader.last.Chain, reader.last.Members, func(_ context.Context, hashes []signing.Hash) ([]*manifest.Page, error) {
		pages := make([]*manifest.Page, len(hashes))
		for index, hash := range hashes {
			data, err := reader.readRange(ranges[hash])
			if err == nil {
				pages[index], err = manifest.ParsePage(data)
			}
			if err != nil {
				return nil, fmt.Errorf("page %s: %w", hash, err)
			}
		}
		return pages, nil
	}, func(_ context.Context, start, count uint64) ([]signing.Hash, error) {
		total := uint64(len(reader.ancestors))
		return reader.ancestors[min(start, total):min(start+count, total)], nil
	})
}
