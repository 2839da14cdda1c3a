package widearea

import (
	"encoding/gob"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

const (
	medianFileBytes   = 256 << 10
	meanFileBytes     = 1 << 20
	maxFileBytes      = 64 << 20
	paddingFileBytes  = 64
	filesPerDirectory = 1000
	maxEntryCount     = 20_000_000
)

// Files is the generated contents of an archive.
type Files struct {
	Seed uint64 `json:"seed"`
	// FileCount files are read. They are spread evenly among EntryCount entries, of which the others are tiny.
	FileCount  int `json:"file_count"`
	EntryCount int `json:"entry_count"`
}

// Validate checks that both counts are in their ranges.
func (f Files) Validate() error {
	if f.FileCount < 1 || f.FileCount > f.EntryCount || f.EntryCount > maxEntryCount {
		return fmt.Errorf("files=%d must be from 1 to entries=%d, which must be at most %d", f.FileCount, f.EntryCount, maxEntryCount)
	}
	return nil
}

// describeFile returns an entry. Those below FileCount are the ones that are read, and do not depend on the counts.
func (f Files) describeFile(index int) dataset.File {
	position := index % f.FileCount
	stem := fmt.Sprintf("archive/series-%04d/sample-%07d", position/filesPerDirectory, position)
	if index >= f.FileCount {
		return dataset.File{Seed: f.Seed, Path: fmt.Sprintf("%s.%d.meta", stem, index/f.FileCount), Size: paddingFileBytes}
	}
	sigma := math.Sqrt(2 * math.Log(meanFileBytes/medianFileBytes))
	size := medianFileBytes * math.Exp(sigma*rand.New(rand.NewPCG(f.Seed, uint64(index))).NormFloat64())
	return dataset.File{Seed: f.Seed, Path: stem + ".dat", Size: min(maxFileBytes, 1+int64(size))}
}

// catalog holds the hashes of the first files of a seed, so that no machine has to generate them all.
type catalog struct {
	Seed    uint64
	Objects []content.Object
}

// WriteCatalog hashes the files that are read, and writes a catalog to path.
func (f Files) WriteCatalog(path string) error {
	f.EntryCount = f.FileCount
	objects, err := f.describeObjects("")
	if err != nil {
		return err
	}
	return writeGobFile(path, catalog{f.Seed, objects})
}

// describeObjects returns the object of each entry. It hashes those that the catalog at catalogPath, which may be empty, lacks.
func (f Files) describeObjects(catalogPath string) ([]content.Object, error) {
	var known catalog
	if catalogPath != "" {
		if err := readGobFile(catalogPath, &known); err != nil {
			return nil, err
		}
		if known.Seed != f.Seed {
			return nil, fmt.Errorf("catalog %s has file-seed=%d, expected %d", catalogPath, known.Seed, f.Seed)
		}
	}
	objects := make([]content.Object, f.EntryCount)
	knownCount := copy(objects[:f.FileCount], known.Objects)
	return objects, runOnAllCores(func(worker, workerCount int) (err error) {
		for index := knownCount + worker; index < len(objects) && err == nil; index += workerCount {
			file := f.describeFile(index)
			objects[index], err = content.Describe(file.NewReader(0, file.Size))
		}
		return err
	})
}

func runOnAllCores(work func(worker, workerCount int) error) error {
	var workers errgroup.Group
	workerCount := runtime.GOMAXPROCS(0)
	for worker := range workerCount {
		workers.Go(func() error { return work(worker, workerCount) })
	}
	return workers.Wait()
}

func writeGobFile(path string, value any) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(file).Encode(value), file.Close())
}

func readGobFile(path string, value any) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	if err := errors.Join(gob.NewDecoder(file).Decode(value), file.Close()); err != nil {
		return fmt.Errorf("decode %s: %w", path, err)
	}
	return nil
}
