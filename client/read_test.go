package client_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

func TestReadReturnsEveryKindOfReference(t *testing.T) {
	mesh := apitest.Start(t, 4)
	files := map[string][]byte{
		"empty": {}, "a b/%41#?&=+é.txt": []byte("awkward"), "copy": []byte("awkward"), "large": generateBytes(1<<20 + 5), "blake3:x/y": []byte("colon"),
	}
	mesh.Publish(files)
	mesh.Publish(map[string][]byte{"sha256:name": []byte("escaped")})
	reader := openReader(t, mesh, client.Options{})
	for range 2 {
		for path, data := range files {
			object := content.DescribeBytes(data)
			checkRead(t, reader, path, data)
			checkRead(t, reader, "blake3:"+object.ID.String(), data)
			checkRead(t, reader, "sha256:"+strings.ToUpper(object.SHA256.String()), data)
		}
	}
	checkRead(t, reader, "/sha256:name", []byte("escaped"))
	for _, reference := range []string{"", "/empty", "a//b", "a/../b", "a/", "blake3:abc", "a\x00b", "\xff"} {
		_ = checkReadError(t, reader, reference, client.ErrInvalidArgument)
	}
}

func TestReadSelectsRange(t *testing.T) {
	mesh := apitest.Start(t, 1)
	data := generateBytes(100_000)
	mesh.Publish(map[string][]byte{"file": data})
	reader := openReader(t, mesh, client.Options{})
	for text, expected := range map[string][]byte{
		"0-0": data[:1], "16383-16384": data[16383:16385], "99999-": data[99999:], "-10": data[99990:], "-200000": data, "50000-999999": data[50000:],
	} {
		selection, err := client.ParseRange(text)
		var actual bytes.Buffer
		if err == nil {
			_, err = reader.Read(t.Context(), "file", client.ReadOptions{Range: selection}, &actual)
		}
		if err != nil || !bytes.Equal(actual.Bytes(), expected) {
			t.Errorf("range=%s: byteCount=%d err=%v, expected byteCount=%d", text, actual.Len(), err, len(expected))
		}
	}
	if _, err := reader.Read(t.Context(), "file", client.ReadOptions{Range: client.Range{Offset: 100_000}}, io.Discard); !errors.Is(err, client.ErrInvalidArgument) {
		t.Errorf("range past the end: err=%v, expected ErrInvalidArgument", err)
	}
	for _, text := range []string{"", "-", "5", "5-4", "-0", "a-b", "1-2-3", "0-99999999999999999999"} {
		if _, err := client.ParseRange(text); !errors.Is(err, client.ErrInvalidArgument) {
			t.Errorf("ParseRange(%q) = %v, expected ErrInvalidArgument", text, err)
		}
	}
}

func TestColdReadTakesOneQueryAndWarmReadNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mesh := apitest.StartInMemory(t, 1)
		mesh.Publish(generateFiles("tree", 1000))
		reader := openReader(t, mesh, client.Options{})
		reader.DisableReadHedgingWithDialer(mesh.Network.DialContext)
		const path = "tree/005/file-00500"
		checkRead(t, reader, path, []byte(path))
		if actual := mesh.QueryCount.Load(); actual != 1 {
			t.Errorf("cold read: queryCount=%d, expected 1", actual)
		}
		warmUp(t, mesh, reader, path)
		epoch, before := reader.Epoch().Number, mesh.QueryCount.Load()
		mesh.Publish(map[string][]byte{"unrelated": {1}})
		checkRead(t, reader, path, []byte(path))
		if actual := mesh.QueryCount.Load() - before; actual != 0 {
			t.Errorf("warm read: queryCount=%d, expected 0", actual)
		}
		checkRead(t, reader, "tree/000/file-00000", []byte("tree/000/file-00000"))
		if actual := reader.Epoch().Number; actual != epoch {
			t.Errorf("a miss on an unchanged path moved the client to epoch=%d, expected no certificate after epoch=%d", actual, epoch)
		}
	})
}

func TestWarmReadFollowsPublishReplaceAndRetire(t *testing.T) {
	for _, first := range [][]byte{[]byte("first"), {}} {
		mesh := apitest.Start(t, 4)
		mesh.Publish(map[string][]byte{"other": {1}})
		reader := openReader(t, mesh, client.Options{})
		warmUp(t, mesh, reader, "other")
		byHash := "blake3:" + content.DescribeBytes(first).ID.String()
		_ = checkReadError(t, reader, "file", client.ErrNotFound)
		_ = checkReadError(t, reader, byHash, client.ErrNotFound)

		firstEpoch := mesh.Publish(map[string][]byte{"file": first})
		checkRead(t, reader, "file", first)
		checkRead(t, reader, byHash, first)
		mesh.Publish(map[string][]byte{"file": []byte("second")})
		reader.ExpireCertificate()
		checkRead(t, reader, byHash, first)
		checkRead(t, reader, "file", []byte("second"))
		if old, err := reader.Resolve(t.Context(), "file", firstEpoch); err != nil || old.Size != int64(len(first)) || old.SupersededEpoch != firstEpoch+1 {
			t.Errorf("Resolve(epoch=%d) = %+v, %v; expected the first version", firstEpoch, old, err)
		}
		var superseded bytes.Buffer
		if _, err := reader.Read(t.Context(), "file", client.ReadOptions{Epoch: firstEpoch}, &superseded); err != nil || !bytes.Equal(superseded.Bytes(), first) {
			t.Errorf("read of a replaced version = %q, %v; expected %q", superseded.Bytes(), err, first)
		}
		mesh.Source.RetireVersion("wrong", "file", firstEpoch)
		reader.ExpireCertificate()
		_ = checkReadError(t, reader, byHash, client.ErrRetired)
		if _, err := reader.Read(t.Context(), "file", client.ReadOptions{Epoch: firstEpoch}, io.Discard); !errors.Is(err, client.ErrRetired) {
			t.Errorf("read of a retired version: err=%v, expected ErrRetired", err)
		}
		if _, err := reader.Resolve(t.Context(), "file", 99); !errors.Is(err, client.ErrUnknownEpoch) || errors.Is(err, client.ErrNotFound) {
			t.Errorf("Resolve(epoch=99): err=%v, expected only ErrUnknownEpoch", err)
		}

		mesh.Source.Retire("withdrawn", "file")
		reader.ExpireCertificate()
		err := checkReadError(t, reader, "file", client.ErrRetired)
		if retired, ok := errors.AsType[*client.RetiredError](err); !ok || retired.File.Reason != "withdrawn" {
			t.Errorf("err=%v, expected a RetiredError with the reason", err)
		}
		mesh.Publish(map[string][]byte{"file": []byte("third")})
		checkRead(t, reader, "file", []byte("third"))
	}
}

func TestReplacedPathIsNotReportedAsRetired(t *testing.T) {
	mesh := apitest.Start(t, 1)
	mesh.Publish(map[string][]byte{"file": []byte("first")})
	reader := openReader(t, mesh, client.Options{})
	warmUp(t, mesh, reader, "file")
	mesh.Publish(map[string][]byte{"file": []byte("second")})
	mesh.Source.RetireVersion("wrong", "file", 1)
	// The reader's certificate still covers the first version, which its holder calls retired.
	checkRead(t, reader, "file", []byte("second"))
}

func TestReadFindsFileWithoutAuditedHolder(t *testing.T) {
	mesh := apitest.Start(t, 4)
	mesh.SetStatuses(func(status *audit.ServerStatus) {
		status.State, status.Claimed, status.Audited = audit.Unverified, attestation.Inventory{}, attestation.Inventory{}
	})
	mesh.Publish(map[string][]byte{"file": []byte("new")})
	reader := openReader(t, mesh, client.Options{})
	for range 10 {
		checkRead(t, reader, "file", []byte("new"))
	}
}

func TestReadLeavesOutdatedHolderMap(t *testing.T) {
	mesh := apitest.Start(t, 4)
	mesh.Publish(map[string][]byte{"file": []byte("data")})
	keepOnly := func(index int) {
		mesh.SetStatuses(func(status *audit.ServerStatus) {
			if status.Index != index {
				status.State, status.Claimed, status.Audited = audit.Unverified, attestation.Inventory{}, attestation.Inventory{}
			}
		})
	}
	keepOnly(0)
	reader := openReader(t, mesh, client.Options{})
	warmUp(t, mesh, reader, "file")
	keepOnly(1)
	mesh.Servers[0].Kill()
	checkRead(t, reader, "file", []byte("data"))
}

func TestWrongBytesFromEveryMirrorNameTheMirrors(t *testing.T) {
	mesh := apitest.Start(t, 2)
	mesh.Publish(map[string][]byte{"file": []byte("data")})
	for _, server := range mesh.Servers {
		server.SetFault(apitest.RewriteBody(func(request *http.Request, body []byte) []byte {
			if apitest.IsObjectRequest(request) {
				body[0] ^= 1
			}
			return body
		}))
	}
	err := checkReadError(t, openReader(t, mesh, client.Options{}), "file", client.ErrVerification)
	for _, server := range mesh.Servers {
		if !strings.Contains(err.Error(), server.URL) {
			t.Errorf("err=%v does not name mirror %s", err, server.URL)
		}
	}
}

func BenchmarkWarmResolveAndRead(b *testing.B) {
	mesh := apitest.Start(b, 4)
	mesh.Publish(generateFiles("tree", 5000))
	reader := openReader(b, mesh, client.Options{})
	warmUp(b, mesh, reader, "tree/005/file-00500")
	b.ReportAllocs()
	for b.Loop() {
		if _, err := reader.Read(b.Context(), "tree/005/file-00500", client.ReadOptions{}, io.Discard); err != nil {
			b.Fatal(err)
		}
	}
}
