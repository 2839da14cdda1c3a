// Package bridge serves the client library to the program that started this process, such as the
// Python package. docs/design/python.md specifies the protocol.
//
// Invariants: a connection carries no request until each side has presented its secret, and a
// response reports "not found" only for a path that the manifest of the requested epoch lacks.
package bridge

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
)

const (
	handshakeTimeout = 30 * time.Second
	maxRequestBytes  = 256 << 20
	minFrameBytes    = 128 << 10
)

// endpoint is the line that tells the parent process how to connect.
type endpoint struct {
	Port         int         `json:"port"`
	ClientSecret string      `json:"client_secret"`
	ServerSecret string      `json:"server_secret"`
	ArchiveID    client.Hash `json:"archive_id"`
}

// Server answers requests from one archive.
type Server struct {
	Archive *client.Client
	// Cache serves the reads into memory. A saved file is its own copy.
	Cache *client.Cache
	// SelectCode returns the nonzero code that identifies the kind of a request's error.
	SelectCode func(error) int
}

// Serve listens on a loopback port, and writes that port and two new secrets to parent, which no
// other user may be able to read. It returns when ctx ends.
func (s Server) Serve(ctx context.Context, parent io.Writer) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	var connections sync.WaitGroup
	defer connections.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	local := endpoint{listener.Addr().(*net.TCPAddr).Port, rand.Text(), rand.Text(), s.Archive.ArchiveID()}
	if err := json.NewEncoder(parent).Encode(local); err != nil {
		return fmt.Errorf("write the endpoint: %w", err)
	}
	for {
		connection, err := listener.Accept()
		if err == nil {
			connections.Go(func() { s.serveConnection(ctx, connection, local) })
		} else if ctx.Err() != nil {
			return nil
		} else {
			return err
		}
	}
}

// authenticate reveals the server's secret only to a peer that knows the client's.
func (e endpoint) authenticate(connection net.Conn) bool {
	timeout := time.AfterFunc(handshakeTimeout, func() { _ = connection.Close() })
	defer timeout.Stop()
	secret := make([]byte, len(e.ClientSecret))
	_, err := io.ReadFull(connection, secret)
	if err != nil || subtle.ConstantTimeCompare(secret, []byte(e.ClientSecret)) != 1 {
		return false
	}
	_, err = io.WriteString(connection, e.ServerSecret)
	return err == nil
}

// serveConnection answers one request at a time. The peer cancels a request by closing connection.
func (s Server) serveConnection(ctx context.Context, connection net.Conn, local endpoint) {
	var response sync.WaitGroup
	defer response.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	if !local.authenticate(connection) {
		return
	}
	output := newResponseWriter(connection)
	isUnconfirmed := func() bool { return s.Archive.Epoch().IsUnconfirmed }
	lines := bufio.NewScanner(connection)
	lines.Buffer(nil, maxRequestBytes)
	for lines.Scan() {
		var next request
		if json.Unmarshal(lines.Bytes(), &next) != nil {
			return
		}
		response.Wait()
		output.frames.requestID, output.frames.isUnconfirmed = next.ID, isUnconfirmed
		response.Go(func() {
			var result status
			if err := s.runRequest(ctx, next, output); err != nil {
				result = status{s.SelectCode(err), err.Error()}
			}
			if output.writeStatus(result) != nil {
				cancel()
			}
		})
	}
}
