package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

// mesh is a test network of real server processes with the default policy.
type mesh struct {
	*testnet.Network
	program string
}

// startMesh publishes source, a file or directory of the dataset, in a new mesh.
func startMesh(ctx context.Context, s *settings, data *dataset, source string, operatorCount, serverCount int) (*mesh, error) {
	binaryDirectory, err := filepath.Abs(s.binaryDirectory)
	if err != nil {
		return nil, err
	}
	network, err := testnet.Up(ctx, testnet.Options{
		Topology:        testnet.Topology{OperatorCount: operatorCount, ServerCount: serverCount},
		Directory:       filepath.Join(s.workDirectory, "mesh"),
		BinaryDirectory: binaryDirectory,
		Attached:        true,
	})
	if err != nil {
		return nil, err
	}
	m := &mesh{Network: network, program: filepath.Join(binaryDirectory, testnet.ProductBinaryName)}
	state := network.State()
	_, err = runProgram(ctx, nil, m.program, "--archive", state.ArchiveFile,
		"publish", filepath.Join(data.directory, source), "--as", source, "--key", state.PublisherKey)
	if err != nil {
		m.remove()
		return nil, err
	}
	return m, nil
}

func (m *mesh) remove() {
	_ = m.Down()
	_ = os.RemoveAll(m.Directory())
}

// splitByHolder returns up to filesPerSize files that server holds, and as many that it does not.
func splitByHolder(server testnet.Server, files []testFile) (local, remote []testFile) {
	for _, file := range files {
		if _, err := os.Stat(server.ObjectPath(file.object.ID)); err == nil {
			local = append(local, file)
		} else {
			remote = append(remote, file)
		}
	}
	return local[:min(len(local), filesPerSize)], remote[:min(len(remote), filesPerSize)]
}

// startMeasuredServer runs a stopped server of the mesh on the server CPUs.
func (m *mesh) startMeasuredServer(ctx context.Context, s *settings, data *dataset, server testnet.Server, cacheBytes int64, useTLS bool) (*process, error) {
	configuration, err := config.Load(server.ConfigFile)
	if err != nil {
		return nil, err
	}
	configuration.Cache.Size = config.ByteSize(cacheBytes)
	if useTLS {
		configuration.Public.CertificateFile, configuration.Public.KeyFile = data.certificateFile, data.keyFile
		configuration.Public.URL = "https://" + server.Listeners.Public
	}
	path := filepath.Join(s.workDirectory, "measured.toml")
	if err := os.WriteFile(path, configuration.Encode(), 0o600); err != nil {
		return nil, err
	}
	started, err := startProcess(ctx, s, server.Listeners.Public, nil, m.program, "serve", "--config", path)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	err = testnet.WaitUntil(ctx, func() error {
		_, err := testnet.Fetch(ctx, server.AdminURL+"/readyz")
		return err
	})
	if err != nil {
		started.stop()
		return nil, fmt.Errorf("wait for %s: %w", server.Name, err)
	}
	return started, nil
}
