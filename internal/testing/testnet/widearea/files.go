package widearea

import (
	"encoding/gob"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"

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
	// DataSets are further directories, which [Mesh.MeasureTransfers] downloads.
	DataSets []dataset.Specification `json:"data_sets,omitempty"`
}

// Validate checks that both counts are in their ranges, and that the data sets are valid and distinct.
func (f Files) Validate() error {
	if f.FileCount < 1 || f.FileCount > f.EntryCount || f.EntryCount > maxEntryCount {
		return fmt.Errorf("files=%d must be from 1 to entries=%d, which must be at most %d", f.FileCount, f.EntryCount, maxEntryCount)
	}
	for index, dataSet := range f.DataSets {
		if slices.Contains(f.DataSets[:index], dataSet) {
			return fmt.Errorf("data-sets has %q twice", dataSet)
		}
		if err := dataSet.Validate(); err != nil {
			return err
		}
	}
	return nil
}

// listFiles returns the entries in the order of their indexes, followed by the files of the data sets.
func (f Files) listFiles() []dataset.File {
	files := make([]dataset.File, f.EntryCount)
	for index := range files {
		files[index] = f.describeFile(index)
	}
	for _, dataSet := range f.DataSets {
		files = append(files, dataSet.Plan(f.Seed, dataSet.Name())...)
	}
	return files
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
	// DataSetObjects holds the hashes of all files of DataSets.
	DataSets       []dataset.Specification
	DataSetObjects []content.Object
}

// WriteCatalog hashes the files that are read and the data sets, and writes a catalog to path.
func (f Files) WriteCatalog(path string) error {
	f.EntryCount = f.FileCount
	objects, err := f.describeObjects("")
	if err != nil {
		return err
	}
	return writeGobFile(path, catalog{f.Seed, objects[:f.FileCount], f.DataSets, objects[f.FileCount:]})
}

// describeObjects returns the object of each element of [Files.listFiles]. It hashes those that the catalog at catalogPath, which may be empty, lacks.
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
	files := f.listFiles()
	objects := make([]content.Object, len(files))
	knownCount := copy(objects[:f.FileCount], known.Objects)
	if slices.Equal(known.DataSets, f.DataSets) {
		copy(objects[f.EntryCount:], known.DataSetObjects)
		files = files[:f.EntryCount]
	}
	return objects, runOnAllCores(func(worker, workerCount int) (err error) {
		for index := knownCount + worker; index < len(files) && err == nil; index += workerCount {
			objects[index], err = content.Describe(files[index].NewReader(0, files[index].Size))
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
