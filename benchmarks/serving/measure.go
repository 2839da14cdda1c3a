package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// read is one read of a file or of a range of it.
type read struct {
	// targets are requested in order; all but the last answer with a redirect.
	targets     []string
	rangeHeader string
	// The last response ends with these bytes of file.
	file testFile
	span content.Span
}

// wrkScript makes each thread cycle through the requests, from its own position.
const wrkScript = `
local specifications = {%s}
local requests, position, thread_count = {}, 0, 0
function setup(thread) thread:set("thread_index", thread_count); thread_count = thread_count + 1 end
function init()
  for index, specification in ipairs(specifications) do
    requests[index] = wrk.format("GET", specification[1], {Range = specification[2]})
  end
  position = math.floor(thread_index * #requests / 8)
end
function request() position = position %% #requests + 1; return requests[position] end
function done(summary)
  local errors = summary.errors
  print("result", summary.requests, summary.bytes, errors.connect + errors.read + errors.write + errors.status + errors.timeout)
end
`

// measureReads returns reads per server CPU-second under wrk. It first checks the
// bytes of every read, which also warms the caches; under load it checks every
// status and the total byte count.
func measureReads(ctx context.Context, s *settings, data *dataset, server *process, scheme string, reads []read) (float64, error) {
	baseURL := scheme + "://" + server.address
	if err := checkReads(ctx, data, baseURL, append(reads, reads...)); err != nil {
		return 0, err
	}
	var specifications strings.Builder
	for _, current := range reads {
		for _, target := range current.targets {
			if current.rangeHeader == "" {
				fmt.Fprintf(&specifications, "{%q},\n", target)
			} else {
				fmt.Fprintf(&specifications, "{%q, %q},\n", target, current.rangeHeader)
			}
		}
	}
	script := filepath.Join(s.workDirectory, "requests.lua")
	if err := os.WriteFile(script, fmt.Appendf(nil, wrkScript, &specifications), 0o600); err != nil {
		return 0, err
	}
	before, err := server.readCPUTime()
	if err != nil {
		return 0, err
	}
	output, err := runProgram(ctx, nil, "taskset", "-c", s.clientCPUs, "wrk", "-t8", "-c64", "--timeout", "10s",
		fmt.Sprintf("-d%.0fs", s.duration.Seconds()), "-s", script, baseURL)
	if err != nil {
		return 0, err
	}
	after, err := server.readCPUTime()
	if err != nil {
		return 0, err
	}
	var requestCount, byteCount, errorCount float64
	_, result, _ := strings.Cut(output, "result")
	if _, err := fmt.Sscan(result, &requestCount, &byteCount, &errorCount); err != nil {
		return 0, fmt.Errorf("parse the output of wrk: %w\n%s", err, output)
	}
	readCount := requestCount / float64(len(reads[0].targets))
	// Each of the 64 connections may end between a redirect and its target.
	if errorCount > 0 || readCount == 0 || byteCount < (readCount-64)*float64(reads[0].span.Length) {
		return 0, fmt.Errorf("wrk saw errors or too few bytes:\n%s", output)
	}
	return readCount / (after - before).Seconds(), nil
}

func checkReads(ctx context.Context, data *dataset, baseURL string, reads []read) error {
	// The certificate is this run's own, and the bytes are compared below.
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	defer client.CloseIdleConnections()
	for _, current := range reads {
		expected, err := data.readRange(current.file, current.span)
		if err != nil {
			return err
		}
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, baseURL+current.targets[0], nil)
		if err != nil {
			return err
		}
		if current.rangeHeader != "" {
			request.Header.Set("Range", current.rangeHeader)
		}
		response, err := client.Do(request)
		if err != nil {
			return err
		}
		actual, err := io.ReadAll(response.Body)
		_ = response.Body.Close()
		if err != nil {
			return fmt.Errorf("GET %s: %w", request.URL, err)
		}
		if !bytes.HasSuffix(actual, expected) || len(actual) > len(expected)+content.MaxProofSize {
			return fmt.Errorf("GET %s: %s with wrong bytes: %.200q", request.URL, response.Status, actual)
		}
	}
	return nil
}
