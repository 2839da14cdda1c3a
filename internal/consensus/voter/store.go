package voter

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	stateVersion = 1
	// frameHeaderBytes is the size of the version (4 bytes), the payload's length (4) and its checksum (32).
	frameHeaderBytes = 40
	maxFrameBytes    = frameHeaderBytes + epoch.MaxControlBytes + epoch.MaxChangeSetBytes
)

var (
	errDamagedState   = errors.New("damaged voting state")
	errUnknownVersion = errors.New("unsupported voting state")
	slotNames         = [2]string{"state-0", "state-1"}
)

// stateRecord is the payload of a slot file.
type stateRecord struct {
	// Sequence increases with each save.
	Sequence  uint64            `cbor:"1,keyasint"`
	ArchiveID signing.Hash      `cbor:"2,keyasint"`
	Key       signing.PublicKey `cbor:"3,keyasint"`
	State     epoch.State       `cbor:"4,keyasint"`
}

// stateStore keeps the voting state in two files that it overwrites in turn, so that a save
// costs one data sync and a torn write leaves the previous state in the other file.
type stateStore struct {
	fileSystem vfs.FS
	directory  string
	// latest identifies the newest synced record. Its State is not kept.
	latest stateRecord
	// hasDurableName is set for each slot whose directory entries have been synced.
	hasDurableName [2]bool
}

// openStateStore returns the newest intact state of this key and archive, or else the zero
// state. Losing the state is a fault that Restart tolerates, so damage is not an error. A file that
// may be intact but cannot be read is one.
func openStateStore(fileSystem vfs.FS, directory string, archiveID signing.Hash, key signing.PublicKey, logger *slog.Logger) (*stateStore, epoch.State, error) {
	store := &stateStore{fileSystem: fileSystem, directory: directory, latest: stateRecord{ArchiveID: archiveID, Key: key}}
	var state epoch.State
	for _, name := range slotNames {
		path := fileSystem.PathJoin(directory, name)
		var record stateRecord
		err := durable.RetryRead(func() (err error) { record, err = readStateFile(fileSystem, path); return err })
		switch {
		case errors.Is(err, errUnknownVersion):
			return nil, epoch.State{}, fmt.Errorf("read %s: %w", path, err)
		case errors.Is(err, fs.ErrNotExist):
		case err != nil && durable.ClassifyReadError(err) != durable.ReadDamaged:
			return nil, epoch.State{}, fmt.Errorf("read %s: %w", path, err)
		case err != nil:
			logger.Warn("ignoring a voting state file", "path", path, "error", err)
		case record.ArchiveID == archiveID && record.Key == key && record.Sequence > store.latest.Sequence:
			store.latest.Sequence, state = record.Sequence, record.State
		}
	}
	return store, state, nil
}

func readStateFile(fileSystem vfs.FS, path string) (stateRecord, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return stateRecord{}, err
	}
	data, err := io.ReadAll(io.LimitReader(file, maxFrameBytes))
	err = errors.Join(err, file.Close())
	if err != nil {
		return stateRecord{}, err
	}
	return decodeFrame(data)
}

func getChecksum(versionAndLength, payload []byte) signing.Hash {
	return signing.HashBytes("voter-state/1", append(bytes.Clone(versionAndLength), payload...))
}

func encodeFrame(version uint32, payload []byte) []byte {
	frame := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, version), uint32(len(payload)))
	checksum := getChecksum(frame, payload)
	return append(append(frame, checksum[:]...), payload...)
}

// decodeFrame parses a slot file. Bytes after the frame remain from a longer, earlier one.
func decodeFrame(data []byte) (stateRecord, error) {
	if len(data) < frameHeaderBytes || uint64(binary.BigEndian.Uint32(data[4:])) > uint64(len(data)-frameHeaderBytes) {
		return stateRecord{}, fmt.Errorf("%w: the file ends at byteCount=%d", errDamagedState, len(data))
	}
	payload := data[frameHeaderBytes:][:binary.BigEndian.Uint32(data[4:])]
	if getChecksum(data[:8], payload) != signing.Hash(data[8:frameHeaderBytes]) {
		return stateRecord{}, fmt.Errorf("%w: the checksum does not match", errDamagedState)
	}
	if version := binary.BigEndian.Uint32(data); version != stateVersion {
		return stateRecord{}, fmt.Errorf("%w: version=%d, expected %d; upgrade mirrormesh", errUnknownVersion, version, stateVersion)
	}
	return signing.Decode[stateRecord](payload)
}

// save returns nil once state survives a power loss. After an error, the state of the last
// successful save does, or else this one, and the next save overwrites the same file.
func (s *stateStore) save(state epoch.State) error {
	record := s.latest
	record.Sequence, record.State = record.Sequence+1, state
	slot := record.Sequence % 2
	if err := s.writeSlot(slot, encodeFrame(stateVersion, signing.Encode(record))); err != nil {
		s.hasDurableName[slot] = false
		return fmt.Errorf("save voting state in %s: %w", s.directory, err)
	}
	s.latest.Sequence, s.hasDurableName[slot] = record.Sequence, true
	return nil
}

func (s *stateStore) writeSlot(slot uint64, frame []byte) error {
	path := s.fileSystem.PathJoin(s.directory, slotNames[slot])
	if _, err := s.fileSystem.Stat(path); err != nil {
		s.hasDurableName[slot] = false
		if err := s.createDirectory(); err != nil {
			return err
		}
	}
	file, err := s.fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(frame, 0)
	if err == nil {
		err = file.SyncData()
	}
	err = errors.Join(err, file.Close())
	if err != nil || s.hasDurableName[slot] {
		return err
	}
	return s.syncNames()
}

// createDirectory never creates a missing parent, which is an unmounted disk.
func (s *stateStore) createDirectory() error {
	if _, err := s.fileSystem.Stat(s.fileSystem.PathDir(s.directory)); err != nil {
		return err
	}
	return s.fileSystem.MkdirAll(s.directory, 0o755)
}

func (s *stateStore) syncNames() error {
	return errors.Join(s.syncDirectory(s.directory), s.syncDirectory(s.fileSystem.PathDir(s.directory)))
}

func (s *stateStore) syncDirectory(path string) error {
	directory, err := s.fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
