package recorder

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/history"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

const redirectInterval = 50 * time.Millisecond

// runRedirects runs `mirrormesh gateway --redirect` on loopback, and records where it sends readers until ctx ends.
func (r *recorder) runRedirects(ctx context.Context) (err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	address := listener.Addr().String()
	cacheDirectory, err := os.MkdirTemp(filepath.Dir(r.state.ArchiveFile), "redirector-")
	if err := errors.Join(err, listener.Close()); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(cacheDirectory)) }()
	command := exec.CommandContext(ctx, filepath.Join(r.state.BinaryDirectory, testnet.ProductBinaryName),
		"--archive", r.state.ArchiveFile, "gateway", "--redirect", "--listen", address)
	command.Env = slices.Concat(os.Environ(), r.state.Environment, []string{"XDG_CACHE_HOME=" + cacheDirectory})
	var log bytes.Buffer
	command.Stderr = &log
	exited := make(chan error, 1)
	go func() { exited <- command.Run() }()
	for random := r.newRandom(5); ; {
		select {
		case err := <-exited:
			if ctx.Err() != nil {
				return nil
			}
			return errors.Join(fmt.Errorf("gateway --redirect exited: %s", log.Bytes()[max(0, log.Len()-maxErrorBytes):]), err)
		case <-time.After(redirectInterval):
		}
		if files := r.files.listPermanent(); len(files) > 0 {
			r.readRedirect(ctx, address, files[random.IntN(len(files))])
		}
	}
}

// readRedirect does not follow the redirect, and records no other answer.
func (r *recorder) readRedirect(ctx context.Context, address string, file version) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	start := readClock()
	response, err := r.sendRequest(ctx, "http://"+address+"/files/"+file.path, nil)
	if err != nil {
		return
	}
	_ = response.Body.Close() // Only the header matters.
	location := response.Header.Get("Location")
	if location == "" {
		return
	}
	redirect := history.Redirect{Server: slices.IndexFunc(r.state.Servers, func(server testnet.Server) bool {
		return strings.HasPrefix(location, server.PublicURL+"/version/"+file.blake3)
	})}
	if redirect.Server == -1 {
		redirect.Location = location
	}
	r.emit(history.Event{Start: start, End: readClock(), Redirect: &redirect})
}
