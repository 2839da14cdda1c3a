package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// hotCacheBytes holds every file of a measurement.
	hotCacheBytes = 512 << 20
	rangeLength   = 4 << 10
	rangeCount    = 4096
)

var columnNames = []string{"4 KiB", "64 KiB", "1 MiB", "4 KiB of 1 MiB", "4 KiB of the large file"}

// row is one way to read from a server, and its samples for each column.
type row struct {
	name      string
	buildRead func(file testFile, selected content.Span) read
	// files are by size; hasRanges adds the two range columns.
	files     map[int64][]testFile
	hasRanges bool
	samples   [5][]float64
}

// contender is a server in one configuration.
type contender struct {
	scheme string
	start  func() (*process, error)
	rows   []*row
}

func buildPlainRead(prefix string) func(testFile, content.Span) read {
	return func(file testFile, selected content.Span) read {
		built := read{targets: []string{prefix + file.name}, file: file, span: selected}
		if selected.Length < file.object.Size {
			built.rangeHeader = fmt.Sprintf("bytes=%d-%d", selected.Offset, selected.End()-1)
		}
		return built
	}
}

// buildVerifiedRead is the request of the client library for a warm read by path.
func buildVerifiedRead(file testFile, selected content.Span) read {
	span := content.AlignSpan(file.object.Size, selected.Offset, selected.Length)
	query := download.ObjectQuery{Object: file.object, Span: span, Path: file.name, Epoch: 1}
	return read{targets: []string{string(query.AppendTarget(nil))}, file: file, span: span}
}

func buildRedirectedRead(file testFile, selected content.Span) read {
	return read{targets: []string{"/redirect/" + file.name, "/" + file.name}, file: file, span: selected}
}

// buildReads returns the reads of each of the row's columns.
func (r *row) buildReads(large testFile) (columns [][]read) {
	for _, size := range fileSizes {
		var reads []read
		for _, file := range r.files[size] {
			reads = append(reads, r.buildRead(file, content.Span{Length: size}))
		}
		columns = append(columns, reads)
	}
	if !r.hasRanges {
		return columns
	}
	for _, files := range [][]testFile{r.files[1<<20], {large}} {
		var reads []read
		for range rangeCount {
			file := files[rand.N(len(files))]
			reads = append(reads, r.buildRead(file, content.Span{Offset: rand.N(file.object.Size/rangeLength) * rangeLength, Length: rangeLength}))
		}
		columns = append(columns, reads)
	}
	return columns
}

// compareServers measures the holder of the large file in a mesh of one operator
// with two servers, so that it holds half of the files and proxies the others.
func compareServers(ctx context.Context, s *settings, data *dataset) error {
	m, err := startMesh(ctx, s, data, "data", 1, 2)
	if err != nil {
		return err
	}
	defer m.remove()
	server := m.State().Servers[0]
	if held, _ := splitByHolder(server, []testFile{data.large}); len(held) == 0 {
		server = m.State().Servers[1]
	}
	local, remote := map[int64][]testFile{}, map[int64][]testFile{}
	for _, size := range fileSizes {
		local[size], remote[size] = splitByHolder(server, data.candidates[size])
		if len(local[size]) == 0 || len(remote[size]) == 0 {
			return fmt.Errorf("%s holds all or none of the files of size=%d", server.Name, size)
		}
	}
	if err := m.Stop(server.Name); err != nil {
		return err
	}

	var ipfs kubo
	startKubo := func() (*process, error) {
		if ipfs.cids == nil {
			if err := ipfs.importFiles(ctx, s, data, slices.Concat(local[fileSizes[0]], local[fileSizes[1]], local[fileSizes[2]])); err != nil {
				return nil, err
			}
		}
		return ipfs.start(ctx, s)
	}
	buildKuboRead := func(file testFile, selected content.Span) read {
		return read{targets: []string{"/ipfs/" + ipfs.cids[file.name]}, file: file, span: selected}
	}
	startServer := func(cacheBytes int64, useTLS bool) func() (*process, error) {
		return func() (*process, error) { return m.startMeasuredServer(ctx, s, data, server, cacheBytes, useTLS) }
	}
	static, gateway := buildPlainRead("/"), buildPlainRead("/files/")
	return measureContenders(ctx, s, data, []contender{
		{"http", func() (*process, error) { return startNginx(ctx, s, data, false) }, []*row{
			{name: "nginx", buildRead: static, files: local, hasRanges: true},
			{name: "redirect, then nginx", buildRead: buildRedirectedRead, files: local},
		}},
		{"http", startServer(hotCacheBytes, false), []*row{
			{name: "mirrormesh verifying client", buildRead: buildVerifiedRead, files: local, hasRanges: true},
			{name: "mirrormesh gateway", buildRead: gateway, files: local, hasRanges: true},
			{name: "mirrormesh gateway, cached", buildRead: gateway, files: remote},
		}},
		{"http", startServer(0, false), []*row{
			{name: "mirrormesh gateway, proxied, no cache", buildRead: gateway, files: remote},
		}},
		{"http", func() (*process, error) { return startCaddy(ctx, s, data, false) }, []*row{{name: "Caddy", buildRead: static, files: local}}},
		{"http", startKubo, []*row{{name: "Kubo", buildRead: buildKuboRead, files: local}}},
		{"https", func() (*process, error) { return startNginx(ctx, s, data, true) }, []*row{{name: "HTTPS nginx", buildRead: static, files: local}}},
		{"https", startServer(hotCacheBytes, true), []*row{{name: "HTTPS mirrormesh gateway", buildRead: gateway, files: local}}},
		{"https", func() (*process, error) { return startCaddy(ctx, s, data, true) }, []*row{{name: "HTTPS Caddy", buildRead: static, files: local}}},
	})
}

func measureContenders(ctx context.Context, s *settings, data *dataset, contenders []contender) error {
	var rows []*row
	for index := range contenders {
		contenders[index].rows = slices.DeleteFunc(contenders[index].rows, func(r *row) bool { return !s.filter.MatchString(r.name) })
		rows = append(rows, contenders[index].rows...)
	}
	for range s.repeatCount {
		for _, current := range contenders {
			if err := current.measure(ctx, s, data); err != nil {
				return err
			}
		}
	}
	printComparison(rows)
	return nil
}

// measure adds one sample to each cell of the contender's rows.
func (c *contender) measure(ctx context.Context, s *settings, data *dataset) error {
	if len(c.rows) == 0 {
		return nil
	}
	server, err := c.start()
	if err != nil {
		return err
	}
	defer server.stop()
	for _, current := range c.rows {
		for column, reads := range current.buildReads(data.large) {
			sample, err := measureReads(ctx, s, data, server, c.scheme, reads)
			if err != nil {
				return fmt.Errorf("%s, %s: %w", current.name, columnNames[column], err)
			}
			current.samples[column] = append(current.samples[column], sample)
			fmt.Fprintf(os.Stderr, "%s, %s: %.0f\n", current.name, columnNames[column], sample)
		}
	}
	return nil
}
