// Package metalink describes a file and its holders for download managers.
package metalink

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/xml"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync"
	"unicode"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/publicerror"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/httpserver"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/plain"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/verified"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/workqueue"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	minPieceLength = 1 << 20
	maxPieceCount  = 2048
	// maxHashedBytes is the largest file whose pieces are hashed without ?pieces=all. It takes about a second to fetch.
	maxHashedBytes = 32 << 20
	// maxPieceJobs is the number of files whose pieces are hashed at one time, for each side of that limit.
	maxPieceJobs = 4
	// pieceCacheEntries bounds the cached piece hashes to 8 MiB.
	pieceCacheEntries = 128
	pieceFormat       = "      <hash>%s</hash>\n"
	metalinkTrailer   = "  </file>\n</metalink>\n"
)

// Handler limits and remembers the work of hashing pieces. Metalink needs
// the plain SHA-256 of each piece, which only a verified read can supply.
type Handler struct {
	Catalog              lookup.Catalog
	Reader               *verified.Reader
	smallJobs, largeJobs *workqueue.Queue
	pieceCache           *lru.Cache[content.ID, []signing.Hash]
}

// New returns a Handler.
func New(catalog lookup.Catalog, reader *verified.Reader) *Handler {
	cache, _ := lru.New[content.ID, []signing.Hash](pieceCacheEntries) // It fails only for a size below 1.
	config := workqueue.Config{Name: "the hashes of pieces", SlotCount: maxPieceJobs}
	return &Handler{Catalog: catalog, Reader: reader, smallJobs: workqueue.New(config), largeJobs: workqueue.New(config), pieceCache: cache}
}

func computePieceLength(size int64) int64 {
	length := int64(minPieceLength)
	for size > length*maxPieceCount {
		length *= 2
	}
	return length
}

// Serve sends an RFC 5854 document. The file's hash lets aria2 detect a lying mirror, and piece hashes
// let it recover. They need a read of the whole file, and are sent as they are computed.
func (h *Handler) Serve(r *plain.Request, rawPath string) error {
	filePath, err := plain.CleanPath(rawPath)
	if err != nil {
		return err
	}
	file, err := h.Catalog.Resolve(r.Context, lookup.Reference{Path: filePath, Epoch: r.Selected.Epoch})
	if err != nil {
		return err
	}
	r.AddConfirmation(!file.IsUnconfirmed)
	if err := h.Reader.CheckBlocked(file); err != nil {
		return err
	}
	mirrors, err := h.Catalog.Mirrors(r.Context, file)
	if err != nil {
		return err
	}
	mirrors = slices.DeleteFunc(mirrors, func(mirror download.Mirror) bool { return !mirror.Verified })
	rand.Shuffle(len(mirrors), func(a, b int) { mirrors[a], mirrors[b] = mirrors[b], mirrors[a] })
	address, err := h.Catalog.FindAddress(r.Context)
	if err != nil {
		return err
	}
	if address != "" {
		mirrors = append(mirrors, download.Mirror{URL: address}) // It keeps a saved document usable after the holders change.
	}
	if len(mirrors) == 0 {
		return publicerror.Errorf("path=%q has no audited holder for now", filePath)
	}

	pieceLength := computePieceLength(file.Object.Size)
	pieceCount := max((file.Object.Size+pieceLength-1)/pieceLength, 1)
	header, trailer := formatMetalinkHeader(file, mirrors), metalinkTrailer
	if query, _ := url.ParseQuery(r.RawQuery); file.Object.Size <= maxHashedBytes || query.Get("pieces") == "all" { // A malformed parameter is ignored.
		header += fmt.Sprintf("    <pieces length=\"%d\" type=\"sha-256\">\n", pieceLength)
		trailer = "    </pieces>\n" + trailer
	} else {
		pieceCount = 0
	}
	if r.AnswerPreconditions() {
		return nil
	}
	body := &httpserver.DeferredBody{Request: r.Request, WriteHeader: func() {
		r.AddContentType("application/metalink4+xml")
		r.AddHeader("Cache-Control", plain.CacheControl)
		pieceLineLength := int64(len(fmt.Sprintf(pieceFormat, signing.Hash{})))
		r.WriteHeader(http.StatusOK, int64(len(header)+len(trailer))+pieceCount*pieceLineLength)
	}}
	if r.IsHead {
		body.Begin()
		return nil
	}
	body.Preamble = header
	if pieceCount > 0 {
		err = h.visitPieces(r.Context, file, pieceLength, func(piece signing.Hash) error {
			_, err := fmt.Fprintf(body, pieceFormat, piece)
			return err
		})
	}
	if err == nil {
		_, err = io.WriteString(body, trailer)
	}
	return body.Finish(err)
}

// formatMetalinkHeader lists hash URLs, which never return other bytes than the file's.
func formatMetalinkHeader(file lookup.File, mirrors []download.Mirror) string {
	var header strings.Builder
	fmt.Fprintf(&header, "%s<metalink xmlns=\"urn:ietf:params:xml:ns:metalink\">\n  <file name=\"%s\">\n", xml.Header, plain.EscapeXML(strings.Map(replaceControlCharacter, path.Base(file.Path))))
	fmt.Fprintf(&header, "    <size>%d</size>\n    <hash type=\"sha-256\">%s</hash>\n", file.Object.Size, file.Object.SHA256)
	for rank, mirror := range mirrors {
		fmt.Fprintf(&header, "    <url priority=\"%d\">%s</url>\n", rank+1, plain.EscapeXML(plain.FormatHashURL(mirror, file)))
	}
	return header.String()
}

// replaceControlCharacter maps those of ASCII to U+FFFD. aria2 skips a file with one in its name, and exits 0.
func replaceControlCharacter(character rune) rune {
	if character <= unicode.MaxASCII && unicode.IsControl(character) {
		return unicode.ReplacementChar
	}
	return character
}

// visitPieces passes the SHA-256 of each piece of file to visit, in order.
func (h *Handler) visitPieces(ctx context.Context, file lookup.File, pieceLength int64, visit func(signing.Hash) error) error {
	if file.Object.Size <= pieceLength {
		return visit(file.Object.SHA256)
	}
	if pieces, ok := h.pieceCache.Get(file.Object.ID); ok {
		for _, piece := range pieces {
			if err := visit(piece); err != nil {
				return err
			}
		}
		return nil
	}
	jobs := h.smallJobs
	if file.Object.Size > maxHashedBytes {
		jobs = h.largeJobs
	}
	slot, err := jobs.Acquire(ctx)
	if err != nil {
		return err
	}
	// The channel has room for every piece, so a reader that stalls does not hold the slot.
	pieces := make(chan signing.Hash, (file.Object.Size+pieceLength-1)/pieceLength)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var job errgroup.Group
	job.Go(func() error {
		defer close(pieces)
		defer slot.Release()
		return h.hashPieces(ctx, file, pieceLength, pieces)
	})
	for piece := range pieces {
		if err := visit(piece); err != nil {
			cancel()
			_ = job.Wait() // It ends with the cancellation.
			return err
		}
	}
	return job.Wait()
}

// hashPieces sends the SHA-256 of each piece of file to output, and caches them all.
func (h *Handler) hashPieces(ctx context.Context, file lookup.File, pieceLength int64, output chan<- signing.Hash) error {
	reader, writer := io.Pipe()
	var read sync.WaitGroup
	defer read.Wait()
	defer reader.CloseWithError(nil)
	read.Go(func() {
		writer.CloseWithError(h.Reader.CopyRange(ctx, file, content.Span{Length: file.Object.Size}, writer))
	})
	var pieces []signing.Hash
	for offset := int64(0); offset < file.Object.Size; offset += pieceLength {
		hasher := sha256.New()
		if _, err := io.CopyN(hasher, reader, min(pieceLength, file.Object.Size-offset)); err != nil || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
		pieces = append(pieces, signing.Hash(hasher.Sum(nil)))
		output <- pieces[len(pieces)-1]
	}
	h.pieceCache.Add(file.Object.ID, pieces)
	return nil
}
