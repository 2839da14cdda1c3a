package voter

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/golden"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// newTestState returns states whose sizes go up and down, across several disk blocks.
func newTestState(epochNumber uint64) epoch.State {
	quorum := certificate.Quorum{Round: 1, Signatures: []certificate.VoteSignature{{VoterIndex: 1}}}
	return epoch.State{
		Epoch: epochNumber, Entry: &quorum, Lock: &epoch.Lock{Header: certificate.Header{Epoch: epochNumber}, Prepares: quorum},
		ChangeSet: bytes.Repeat([]byte{byte(epochNumber)}, 1+int(epochNumber-1)*7000%20000),
	}
}

func newDataDirectory(t *testing.T) *vfs.MemFS {
	fileSystem := vfs.NewCrashableMem()
	store := stateStore{fileSystem: fileSystem}
	require.NoError(t, errors.Join(fileSystem.MkdirAll("/data", 0o755), store.syncDirectory("/")))
	return fileSystem
}

func openTestStore(t *testing.T, fileSystem vfs.FS, key byte) (*stateStore, epoch.State) {
	t.Helper()
	store, state, err := openStateStore(fileSystem, "/data/voter", signing.Hash{1}, signing.PublicKey{key}, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return store, state
}

// TestPowerLossAtEveryOperationKeepsTheLastSavedState fails one operation, cuts the power
// there and after each later save, and keeps none, some or all of the unsynced blocks.
func TestPowerLossAtEveryOperationKeepsTheLastSavedState(t *testing.T) {
	const saveCount = 5
	for failedIndex, operationCount := 0, 1; failedIndex < operationCount; failedIndex++ {
		fileSystem := newDataDirectory(t)
		store, _ := openTestStore(t, fileSystem, 1)
		operationCount = 0
		store.fileSystem = errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(errorfs.Op) error {
			operationCount++
			if operationCount-1 == failedIndex {
				return errorfs.ErrInjected
			}
			return nil
		}))
		var savedEpoch uint64
		for attemptedEpoch := uint64(1); attemptedEpoch <= saveCount; attemptedEpoch++ {
			if store.save(newTestState(attemptedEpoch)) == nil {
				savedEpoch = attemptedEpoch
			}
			for _, percent := range []int{0, 30, 70, 100} {
				crashed := fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(uint64(failedIndex), attemptedEpoch))})
				_, actual := openTestStore(t, crashed, 1)
				if actual.Epoch < savedEpoch || (actual.Epoch != 0 && !reflect.DeepEqual(actual, newTestState(actual.Epoch))) {
					t.Fatalf("failedIndex=%d unsyncedPercent=%d: recovered epoch=%d, expected the intact state of epoch %d or later", failedIndex, percent, actual.Epoch, savedEpoch)
				}
			}
		}
		if savedEpoch < saveCount-1 {
			t.Fatalf("failedIndex=%d: savedEpoch=%d, expected saves to resume after one failure", failedIndex, savedEpoch)
		}
	}
}

func TestReopenedStoreOverwritesTheOlderSlot(t *testing.T) {
	fileSystem := newDataDirectory(t)
	for epochNumber := uint64(1); epochNumber <= 4; epochNumber++ {
		store, actual := openTestStore(t, fileSystem, 1)
		if err := store.save(newTestState(epochNumber)); err != nil || actual.Epoch != epochNumber-1 {
			t.Fatalf("loaded epoch=%d, save error=%v, expected epoch %d and no error", actual.Epoch, err, epochNumber-1)
		}
	}
	if _, actual := openTestStore(t, fileSystem, 2); actual.Epoch != 0 {
		t.Errorf("another key loaded epoch=%d, expected the empty state", actual.Epoch)
	}
}

func TestSaveNeverCreatesTheDataDirectory(t *testing.T) {
	store, _ := openTestStore(t, vfs.NewMem(), 1)
	if err := store.save(newTestState(1)); err == nil {
		t.Error("save succeeded without a data directory")
	}
}

func TestFrameRejectsEveryFlippedByteAndALaterVersion(t *testing.T) {
	payload := signing.Encode(stateRecord{Sequence: 1, State: newTestState(1)})
	frame := encodeFrame(stateVersion, payload)
	golden.Check(t, "testdata/state.golden", frame)
	for index := range frame {
		damaged := bytes.Clone(frame)
		damaged[index] ^= 1
		if _, err := decodeFrame(damaged); !errors.Is(err, errDamagedState) {
			t.Fatalf("decodeFrame(byte %d flipped) = %v, expected %v", index, err, errDamagedState)
		}
	}
	if _, err := decodeFrame(encodeFrame(stateVersion+1, payload)); !errors.Is(err, errUnknownVersion) {
		t.Errorf("decodeFrame(later version) = %v, expected %v", err, errUnknownVersion)
	}
}

func FuzzDecodeFrame(f *testing.F) {
	f.Add(signing.Encode(stateRecord{Sequence: 1, State: newTestState(1)}))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, frame := range [][]byte{data, encodeFrame(stateVersion, data)} {
			if record, err := decodeFrame(frame); err == nil && !bytes.HasPrefix(frame, encodeFrame(stateVersion, signing.Encode(record))) {
				t.Errorf("frame %x was accepted and encodes differently", frame)
			}
		}
	})
}
