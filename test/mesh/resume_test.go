package mesh

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"regexp"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

// meteredConnection passes the length of each write to onWrite.
type meteredConnection struct {
	net.Conn
	onWrite func(byteCount int)
}

func (c meteredConnection) Write(data []byte) (int, error) {
	byteCount, err := c.Conn.Write(data)
	c.onWrite(byteCount)
	return byteCount, err
}

func TestInterruptedPublishResumesWithinAFile(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 1})
	var sentByteCount atomic.Int64
	archive, err := client.Open(mesh.State().ArchiveFile, client.Options{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		return meteredConnection{connection, func(byteCount int) { sentByteCount.Add(int64(byteCount)) }}, err
	}})
	mesh.require(err)
	defer func() { mesh.require(archive.Close()) }()
	key, err := client.LoadKey(mesh.State().PublisherKey)
	mesh.require(err)
	data := make([]byte, 32<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	publish := func(open func() io.Reader) error {
		file := client.SourceFile{Path: "large", Size: int64(len(data)), Open: func() (io.ReadCloser, error) { return io.NopCloser(open()), nil }}
		_, err := archive.NewPublisher(key).Publish(mesh.newContext(), []client.SourceFile{file}, client.PublishOptions{})
		return err
	}

	var isHashed atomic.Bool
	err = publish(func() io.Reader {
		if !isHashed.Swap(true) {
			return bytes.NewReader(data)
		}
		return io.MultiReader(bytes.NewReader(data[:24<<20]), iotest.ErrReader(io.ErrClosedPipe))
	})
	if !errors.Is(err, io.ErrClosedPipe) {
		t.Fatalf("the interrupted Publish = %v, expected %v", err, io.ErrClosedPipe)
	}
	mesh.require(testnet.WaitUntil(mesh.newContext(), func() error {
		if !regexp.MustCompile(`refused_uploads_total [1-9]`).Match(mesh.runCurl(mesh.State().Servers[0].AdminURL + "/metrics")) {
			return errors.New("the server has not noticed the interruption")
		}
		return nil
	}))
	sentByteCount.Store(0)
	mesh.require(publish(func() io.Reader { return bytes.NewReader(data) }))
	if actual := sentByteCount.Load(); actual > 9<<20 {
		t.Errorf("the repeated Publish sent byteCount=%d, expected the last 8 MiB", actual)
	}
	if !bytes.Equal(mesh.run("get", "large", "-o", "-"), data) {
		t.Error("the resumed file differs from its source")
	}
}
