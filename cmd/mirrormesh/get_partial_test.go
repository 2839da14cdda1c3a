package main

import (
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

func TestGetWithDeleteResumesOnlyThePartialDownloadOfAListedVersion(t *testing.T) {
	f, data := newReaderFixture(t, 1), make([]byte, 2<<20)
	f.publishUnder("a", map[string][]byte{"nested/listed": data, "nested/replaced": data, "nested/retired": data})
	var isLying atomic.Bool
	isLying.Store(true)
	f.Servers[0].SetFault(apitest.RewriteBody(func(request *http.Request, body []byte) []byte {
		if !apitest.IsObjectRequest(request) {
			return body
		}
		isFirstPiece := request.URL.Query().Get("offset") == "0"
		if isLying.Load() && !isFirstPiece {
			body[len(body)-1] ^= 1
		} else if !isLying.Load() && isFirstPiece && len(body) >= 1<<20 {
			t.Error("the listed version was downloaded from its first byte again")
		}
		return body
	}))
	f.run(exitVerification, "get", "-r", "a", "-o", "copy", "--delete")
	if partials, _ := filepath.Glob("copy/nested/*.part"); len(partials) != 3 {
		t.Fatalf("partials=%q, expected 3", partials)
	}
	isLying.Store(false)
	f.Publish(map[string][]byte{"a/nested/replaced": {1}})
	f.Source.Retire("withdrawn", "a/nested/retired")
	f.run(exitSuccess, "get", "-r", "a", "-o", "copy", "--delete")
	f.checkTree("copy", map[string][]byte{"nested/listed": data, "nested/replaced": {1}})
}

func TestGetRemovesThePartialDownloadOfAReplacedVersion(t *testing.T) {
	for _, arguments := range [][]string{{"get", "-r", "a", "-o", "copy"}, {"get", "a/file", "-o", "copy/"}} {
		f := newReaderFixture(t, 1)
		f.Publish(map[string][]byte{"a/file": make([]byte, 2<<20)})
		f.Servers[0].SetFault(apitest.RewriteBody(func(request *http.Request, body []byte) []byte {
			if apitest.IsObjectRequest(request) && request.URL.Query().Get("offset") != "0" {
				body[len(body)-1] ^= 1
			}
			return body
		}))
		f.run(exitVerification, arguments...)
		if partials, _ := filepath.Glob("copy/*.part"); len(partials) != 1 {
			t.Fatalf("%q: partials=%q, expected 1", arguments, partials)
		}
		f.Publish(map[string][]byte{"a/file": {1}})
		f.run(exitSuccess, arguments...)
		f.checkTree("copy", map[string][]byte{"file": {1}})
	}
}
