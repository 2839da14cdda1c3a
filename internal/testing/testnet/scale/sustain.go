package scale

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/load"
)

const (
	readTimeout    = 10 * time.Second
	saveTimeout    = 60 * time.Second
	savedFileBytes = 16 << 10
)

// Workload is one generator's share of the load.
type Workload struct {
	Archive Archive
	// Generator makes this generator's draws and saved paths differ from the others'.
	Generator      uint64
	ReadsPerSecond float64
	SavesPerSecond float64
	StartTime      time.Time
	Duration       time.Duration
	Readers        []load.Reader
	Publisher      *client.Publisher
	// MarkedCount, if set, is the counter of marked answers that Readers increment.
	MarkedCount *atomic.Int64
}

type expectedFile struct {
	path   string
	object content.Object
}

// planReads draws a Poisson process of Zipf reads, half by path and half by hash.
func (w Workload) planReads() (requests []load.Request, expected []*expectedFile, err error) {
	random, files := rand.New(rand.NewPCG(w.Generator, uint64(w.StartTime.Unix()))), map[int]*expectedFile{}
	for offset := 0.0; w.ReadsPerSecond > 0 && offset < w.Duration.Seconds(); offset += random.ExpFloat64() / w.ReadsPerSecond {
		index := w.Archive.drawIndex(random)
		if files[index] == nil {
			file := w.Archive.DescribeFile(index)
			object, err := content.Describe(file.NewReader(0, file.Size))
			if err != nil {
				return nil, nil, err
			}
			files[index] = &expectedFile{file.Path, object}
		}
		request := load.Request{Offset: time.Duration(offset * float64(time.Second)), Reference: files[index].path}
		if random.IntN(2) == 0 {
			request.Reference = "blake3:" + files[index].object.ID.String()
		}
		requests, expected = append(requests, request), append(expected, files[index])
	}
	return requests, expected, nil
}

func (w Workload) planSaves() (requests []load.Request) {
	for index := range int(w.SavesPerSecond * w.Duration.Seconds()) {
		requests = append(requests, load.Request{
			Offset:    time.Duration(float64(index) / w.SavesPerSecond * float64(time.Second)),
			Reference: fmt.Sprintf("saves/%d-%d/%d.dat", w.StartTime.Unix(), w.Generator, index),
		})
	}
	return requests
}

// Run performs the workload in open loop, and compares the SHA-256 of every answer with the generated file's.
func (w Workload) Run(ctx context.Context) (*Report, error) {
	reads, expected, err := w.planReads()
	if err != nil {
		return nil, err
	}
	if late := time.Since(w.StartTime); late > 0 {
		return nil, fmt.Errorf("planning ended %v after the start time; choose a later one", late)
	}
	saves, report := w.planSaves(), &Report{StartTime: w.StartTime}
	var saveRecords []load.Record
	var saving sync.WaitGroup
	saving.Go(func() {
		saveRecords = load.Replay(ctx, saves, load.Options{Readers: []load.Reader{w.saveFile}, StartTime: w.StartTime, Timeout: saveTimeout})
	})
	samplingContext, endSampling := context.WithCancel(ctx)
	if w.MarkedCount != nil {
		saving.Go(func() { w.sampleMarkedCount(samplingContext, report) })
	}
	records := load.Replay(ctx, reads, load.Options{Readers: w.Readers, StartTime: w.StartTime, Timeout: readTimeout, DigestInterval: 1})
	endSampling()
	saving.Wait()
	for index, record := range records {
		object := expected[index].object
		if record.Error == "" && record.SHA256 != object.SHA256.String() {
			record.Error = "wrong bytes for " + reads[index].Reference
			report.WrongCount++
		}
		report.addRead(reads[index], object.Size, record)
	}
	for index, record := range saveRecords {
		report.addSave(saves[index], record)
	}
	return report, nil
}

// sampleMarkedCount moves the counter into each second of report.
func (w Workload) sampleMarkedCount(ctx context.Context, report *Report) {
	for index := range int((w.Duration + readTimeout) / time.Second) {
		_ = testnet.Sleep(ctx, time.Until(w.StartTime.Add(time.Duration(index+1)*time.Second))) // Once ctx ends, one second gets the rest.
		report.getSecond(min(index, max(0, int(w.Duration/time.Second)-1))).MarkedCount += w.MarkedCount.Swap(0)
	}
}

func (w Workload) saveFile(ctx context.Context, request load.Request, _ io.Writer) (string, error) {
	return "", load.SaveFile(ctx, w.Publisher, dataset.File{Seed: w.Archive.Seed, Path: request.Reference, Size: savedFileBytes})
}
