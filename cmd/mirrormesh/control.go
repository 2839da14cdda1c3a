package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/node"
)

const (
	controlPollInterval = 2 * time.Second
	// maxControlBytes holds the plan of a merge of 3 million files.
	maxControlBytes = 1 << 30
)

// localServer is the server on this machine, reached through its admin listener.
type localServer struct {
	configFile string
	config     config.Config
	key        signing.PrivateKey
}

// attachLocalServer gives command a --config flag, and makes it call run with that server.
func attachLocalServer(command *cobra.Command, run func(*cobra.Command, *localServer, []string) error) *cobra.Command {
	server := new(localServer)
	registerConfigFlag(command, &server.configFile)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := server.load(); err != nil {
			return err
		}
		return run(command, server, arguments)
	}
	return command
}

// load reads configFile and the server's key.
func (s *localServer) load() (err error) {
	s.config, err = config.Load(s.configFile)
	if err == nil {
		s.key, err = trustfile.LoadKey(s.config.KeyFile)
	}
	return err
}

// supplyArchiveFile makes the server's archive file the default.
func (s *localServer) supplyArchiveFile(global *globalOptions) {
	if global.archiveFile == "" && os.Getenv(archiveVariable) == "" {
		global.archiveFile = s.config.ArchiveFile
	}
}

// controlClient ignores proxy variables: the token must not leave the machine.
var controlClient = &http.Client{Transport: &http.Transport{}}

func (s *localServer) call(ctx context.Context, method, route string, result any) error {
	return s.send(ctx, method, route, nil, result)
}

// send is call with a request body.
func (s *localServer) send(ctx context.Context, method, route string, body []byte, result any) error {
	host, port, _ := net.SplitHostPort(s.config.Admin.Listen) // Validated by config.Load.
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = "localhost"
	}
	send := func(method, route, token string, body []byte, result any) error {
		request, err := http.NewRequestWithContext(ctx, method, "http://"+net.JoinHostPort(host, port)+route, bytes.NewReader(body))
		if err != nil {
			return err
		}
		if token != "" {
			request.Header.Set("Authorization", "Bearer "+token)
		}
		return fetchJSON(controlClient, request, result)
	}
	var nonce string
	err := send(http.MethodGet, node.ControlNonceRoute, "", nil, &nonce)
	if err == nil {
		err = send(method, route, node.DeriveControlToken(s.key, nonce), body, result)
	}
	if _, isRefused := errors.AsType[controlRefusal](err); err != nil && !isRefused {
		return fmt.Errorf("the server at admin.listen=%s is %w: %w", s.config.Admin.Listen, client.ErrUnavailable, err)
	}
	return err
}

// controlRefusal is the reason for which a running server has refused a request. Repeating that does not help.
type controlRefusal string

func (r controlRefusal) Error() string { return string(r) }

func fetchJSON(httpClient *http.Client, request *http.Request, result any) error {
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxControlBytes))
	if err == nil && response.StatusCode == http.StatusConflict {
		err = controlRefusal(bytes.TrimSpace(body))
	} else if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %.300s", response.Status, bytes.TrimSpace(body))
	}
	if err != nil {
		return err
	}
	return json.Unmarshal(body, result)
}

// runServerTask starts the task at route and waits for its result. It reports progress meanwhile.
func runServerTask[Status any](command *cobra.Command, server *localServer, route string, describe func(Status) string) (result Status, err error) {
	finished := make(chan error, 1)
	go func() { finished <- server.call(command.Context(), http.MethodPost, route, &result) }()
	for {
		select {
		case err := <-finished:
			return result, err
		case <-time.After(logProgressInterval):
			var status Status
			if server.call(command.Context(), http.MethodGet, route, &status) == nil {
				printLine(command.ErrOrStderr(), "%s", describe(status))
			}
		}
	}
}

// pollUntil calls isDone until it returns true or an error, or ctx ends.
func pollUntil(ctx context.Context, isDone func() (bool, error)) error {
	for {
		if done, err := isDone(); done || err != nil {
			return err
		}
		select {
		case <-time.After(controlPollInterval):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
