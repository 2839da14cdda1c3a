package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

const largeHolderCount = 4

// compareLargeDownloads times one verified download of the large file in two
// ways. Both discard the bytes, so that the disk is not what is measured.
func compareLargeDownloads(ctx context.Context, s *settings, data *dataset) error {
	m, err := startMesh(ctx, s, data, data.large.name, largeHolderCount, largeHolderCount)
	if err != nil {
		return err
	}
	defer m.remove()
	nginx, err := startNginx(ctx, s, data, false)
	if err != nil {
		return err
	}
	defer nginx.stop()
	state := m.State()
	environment := []string{
		"PROGRAM=" + m.program, "MIRRORMESH_ARCHIVE=" + state.ArchiveFile, "NAME=" + data.large.name,
		"NGINX=http://" + nginx.address, "GATEWAY=" + state.Servers[0].PublicURL,
		"SOURCE=" + filepath.Join(data.directory, data.large.name), "SHA256=" + data.large.object.SHA256.String(),
	}
	const checks = `/usr/bin/time -f %M "$PROGRAM" get "$NAME" -o - | cmp - "$SOURCE"; curl -sf "$GATEWAY/files/$NAME" | cmp - "$SOURCE"`
	output, err := runProgram(ctx, environment, "bash", "-eo", "pipefail", "-c", "{ "+checks+"; } 2>&1")
	if err != nil {
		return err
	}
	fields := strings.Fields(output)
	clientKiB, err := strconv.Atoi(fields[len(fields)-1])
	if err != nil {
		return fmt.Errorf("parse the output of time: %w", err)
	}

	methods := []struct {
		name, script string
		samples      []float64
	}{
		{name: fmt.Sprintf("mirrormesh get, %d holders", largeHolderCount), script: `"$PROGRAM" get "$NAME" -o - >/dev/null`},
		{name: "curl from nginx, piped to sha256sum", script: `curl -sf "$NGINX/$NAME" | sha256sum | grep -q "$SHA256"`},
		{name: "curl from the gateway", script: `curl -sf -o /dev/null "$GATEWAY/files/$NAME"`},
	}
	for range s.repeatCount {
		for index, method := range methods {
			start := time.Now()
			if _, err := runProgram(ctx, environment, "bash", "-c", method.script); err != nil {
				return err
			}
			methods[index].samples = append(method.samples, float64(data.large.object.Size)/1e6/time.Since(start).Seconds())
		}
	}
	printTableHeader(fmt.Sprintf("One file of %d MB", data.large.object.Size/1e6), "MB/s: median (range)")
	for _, method := range methods {
		fmt.Printf("| %s | %s |\n", method.name, formatSamples(method.samples))
	}
	serverKiB, err := readPeakResidentKiB(state.Servers[0].PID)
	fmt.Printf("\nRatio to curl and sha256sum: %.1f (target 3). Peak memory: client %d MB, server %d MB (target 100).\n",
		computeMedian(methods[0].samples)/computeMedian(methods[1].samples), clientKiB*1024/1e6, serverKiB*1024/1e6)
	return err
}

func readPeakResidentKiB(pid int) (peak int, err error) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if err != nil {
		return 0, err
	}
	_, value, _ := strings.Cut(string(status), "VmHWM:")
	_, err = fmt.Sscan(value, &peak)
	return peak, err
}
