package recorder

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"path"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/history"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

const (
	sharedPathCount = 2
	// Each worker pauses for a mean of sharedInterval. A write also waits for readers, so equal rates take more writers.
	sharedInterval    = time.Second
	sharedReaderCount = 3
	sharedWriterCount = sharedReaderCount * int(1+freshness.MaxWait/sharedInterval)
)

func (r *recorder) formatSharedPath(index int) string {
	return fmt.Sprintf("%s-shared/%d/file", r.directory, index)
}

// runSharedPaths lets new clients publish, retire and read the same paths until ctx ends, and then
// records the versions of each. Only successful writes and definite answers are recorded.
func (r *recorder) runSharedPaths(ctx context.Context, key client.Key) {
	var workers sync.WaitGroup
	startTime := time.Now()
	for worker := range sharedWriterCount + sharedReaderCount {
		kinds := []string{history.SharedPublish, history.SharedPublish, history.SharedRetire}
		if worker >= sharedWriterCount {
			kinds = []string{history.SharedRead, history.SharedList, history.SharedPlainRead}
		}
		workers.Go(func() {
			random := r.newRandom(uint64(100 + worker))
			for testnet.Sleep(ctx, time.Duration(random.ExpFloat64()*float64(sharedInterval))) == nil && r.mayWrite(startTime) {
				operation := history.SharedOperation{Path: r.formatSharedPath(random.IntN(sharedPathCount)), Kind: kinds[random.IntN(len(kinds))]}
				start := readClock()
				err := r.runSharedOperation(ctx, random, key, &operation)
				if err == nil || (worker >= sharedWriterCount && classifyError(err) != history.OutcomeError) {
					r.emit(history.Event{Start: start, End: readClock(), Shared: &operation})
				}
			}
		})
	}
	workers.Wait()
	for index := range sharedPathCount {
		r.recordSharedVersions(context.WithoutCancel(ctx), r.formatSharedPath(index))
	}
}

// runSharedOperation fills in the result of operation. Half of its clients reach only one server, as at a site that is cut off.
func (r *recorder) runSharedOperation(ctx context.Context, random *rand.Rand, key client.Key, operation *history.SharedOperation) error {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	serverURL := r.state.Servers[r.selectHonestServer(random)].PublicURL
	if operation.Kind == history.SharedPlainRead {
		return r.readSharedPathByHTTP(ctx, serverURL, operation)
	}
	options := client.Options{ServerURL: serverURL}
	if random.IntN(2) == 0 {
		options.DialContext = newSingleServerDialer(serverURL)
	}
	archive, err := client.New(r.archive, options)
	if err != nil {
		return err
	}
	defer closeClient(archive)
	switch operation.Kind {
	case history.SharedPublish:
		// Few contents make many publishes find nothing to change. They are those of the permanent files.
		permanent := r.files.listPermanent()
		file := permanent[random.IntN(min(len(permanent), 2))]
		content := history.GenerateContent(file.path, file.number, file.getSize())
		source := client.SourceFile{
			Path: operation.Path, Size: file.getSize(), ModifiedTime: time.Unix(1, 0),
			Open: func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(content)), nil },
		}
		result, err := archive.NewPublisher(key).Publish(ctx, []client.SourceFile{source}, client.PublishOptions{Replace: true, AllowRetired: true})
		operation.Digest, operation.Epoch = history.ComputeDigest(content), result.Epoch.Number
		return err
	case history.SharedRetire:
		publisher := archive.NewPublisher(key)
		files, err := publisher.PlanRetirement(ctx, operation.Path, client.RetireOptions{})
		epoch := archive.Epoch()
		if err == nil && len(files) > 0 {
			epoch, err = publisher.Retire(ctx, files, "promise check")
		}
		operation.Epoch = epoch.Number
		return err
	}
	var file client.File
	if operation.Kind == history.SharedRead {
		file, err = archive.Resolve(ctx, operation.Path, 0)
	} else {
		for child, listErr := range archive.List(ctx, path.Dir(operation.Path), client.ListOptions{}) {
			file, err = child.File, listErr
		}
	}
	if err == nil {
		operation.Digest, operation.IsUnconfirmed = history.FormatDigest(file.SHA256[:]), archive.Epoch().IsUnconfirmed
	}
	return err
}

func newSingleServerDialer(serverURL string) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if parsed, err := url.Parse(serverURL); err != nil || parsed.Host != address {
			return nil, &net.OpError{Op: "dial", Net: network, Err: fmt.Errorf("this client reaches only server=%s", serverURL)}
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
}

func (r *recorder) readSharedPathByHTTP(ctx context.Context, serverURL string, operation *history.SharedOperation) error {
	response, err := r.sendRequest(ctx, serverURL+"/files/"+operation.Path, nil)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }() // It is only read.
	switch response.StatusCode {
	case http.StatusNotFound, http.StatusGone:
		return nil
	case http.StatusOK:
		hash := sha256.New()
		_, err = io.Copy(hash, response.Body)
		operation.Digest, operation.IsUnconfirmed = history.FormatDigest(hash.Sum(nil)), response.Header.Get(protocol.UnconfirmedHeader) != ""
		return err
	}
	return &statusError{status: response.StatusCode}
}

// recordSharedVersions records nothing unless the newest epoch is confirmed. The rules are then not exercised.
func (r *recorder) recordSharedVersions(ctx context.Context, sharedPath string) {
	for _, reader := range r.readers[:finalAttemptCount] {
		start := readClock()
		if versions, err := listSharedVersions(ctx, reader, sharedPath); err == nil {
			r.emit(history.Event{Start: start, End: readClock(), Versions: &history.SharedVersions{Path: sharedPath, Versions: versions}})
			return
		}
	}
}

func listSharedVersions(ctx context.Context, reader *client.Client, sharedPath string) (versions []history.SharedVersion, _ error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	if _, err := reader.Refresh(ctx); err != nil {
		return nil, err
	}
	for version, err := range reader.Versions(ctx, sharedPath, false) {
		if err != nil {
			return nil, err
		}
		versions = append(versions, history.SharedVersion{
			Digest: history.FormatDigest(version.SHA256[:]), AddedEpoch: version.AddedEpoch, EndedEpoch: cmp.Or(version.SupersededEpoch, version.RetiredEpoch),
		})
	}
	return versions, nil
}
