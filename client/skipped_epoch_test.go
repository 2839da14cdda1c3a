package client_test

import (
	"errors"
	"io"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

func TestEpochThatARecoverySkippedIsNotAnsweredByItsBase(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 4)
	baseEpoch := mesh.Publish(map[string][]byte{"data/file": []byte("base")})
	warmReader := openReader(t, mesh, client.Options{})
	checkRead(t, warmReader, "data/file", []byte("base"))
	mesh.Source.Recover(certificate.Record{Generation: 1})
	mesh.Publish(map[string][]byte{"data/added": {1}})
	warmReader.ExpireCertificate()
	ctx := t.Context()
	for name, run := range map[string]func(reader *client.Client, epoch uint64) error{
		"Read": func(reader *client.Client, epoch uint64) error {
			_, err := reader.Read(ctx, "data/file", client.ReadOptions{Epoch: epoch}, io.Discard)
			return err
		},
		"Walk": func(reader *client.Client, epoch uint64) error { return findError(reader.Walk(ctx, "data", epoch)) },
		"Diff": func(reader *client.Client, epoch uint64) error {
			return findError(reader.Diff(ctx, "", epoch, mesh.Source.Current().Header.Epoch))
		},
	} {
		for _, reader := range []*client.Client{openReader(t, mesh, client.Options{}), warmReader} {
			if err := run(reader, baseEpoch+1); !errors.Is(err, client.ErrSkippedEpoch) {
				t.Errorf("%s in a skipped epoch: err=%v, expected ErrSkippedEpoch", name, err)
			}
			if err := run(reader, baseEpoch); err != nil {
				t.Errorf("%s in the base epoch: %v", name, err)
			}
		}
	}
}
