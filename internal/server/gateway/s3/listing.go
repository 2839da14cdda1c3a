package s3

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/httpwire"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/httpserver"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/limits"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/plain"
)

const (
	// maxKeyCount is S3's limit on the keys and common prefixes of one page.
	maxKeyCount = 1000
	// smallPageKeyCount keys usually fit limits.SmallResponseBytes. S3 lets a truncated page have fewer keys than requested.
	smallPageKeyCount = 48
	// tokenEpochBytes is the size of the epoch that precedes the last key in a continuation token.
	tokenEpochBytes = 8
	// markerSeparator lies between the last key and the epoch in NextMarker. No key has two successive slashes.
	markerSeparator = "\t//"
	s3TimeFormat    = "2006-01-02T15:04:05.000Z"
)

var (
	errNoKeys       = fmt.Errorf("prefix: %w", lookup.ErrNotFound)
	errPageComplete = errors.New("the page is complete")
)

// keyQuery selects one page of ListObjects: the keys with prefix that sort after afterKey.
type keyQuery struct {
	prefix, afterKey string
	epoch            uint64
	isRecursive      bool
	maxKeyCount      int
}

// listBucketResult is the response of both versions of ListObjects.
type listBucketResult struct {
	XMLName               xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListBucketResult"`
	Name, Prefix          string
	Delimiter             string `xml:",omitempty"`
	EncodingType          string `xml:",omitempty"`
	Marker                *string
	NextMarker            string `xml:",omitempty"`
	StartAfter            string `xml:",omitempty"`
	ContinuationToken     string `xml:",omitempty"`
	NextContinuationToken string `xml:",omitempty"`
	KeyCount, MaxKeys     int
	IsTruncated           bool
	Contents              []s3Object
	CommonPrefixes        []s3Prefix

	lastKey string
	epoch   uint64
}

type s3Object struct {
	Key, LastModified, ETag string
	Size                    int64
	StorageClass            string
}

type s3Prefix struct{ Prefix string }

func parseKeyQuery(parameters url.Values, epoch uint64) (keyQuery, error) {
	for name, supported := range map[string]string{"list-type": "2", "delimiter": "/", "encoding-type": "url"} {
		if value := parameters.Get(name); value != "" && value != supported {
			return keyQuery{}, fmt.Errorf("%s=%q must be %q or empty", name, value, supported)
		}
	}
	markerKey, epoch := parseMarker(parameters.Get("marker"), epoch)
	query := keyQuery{
		prefix: parameters.Get("prefix"), afterKey: max(markerKey, parameters.Get("start-after")),
		epoch: epoch, isRecursive: parameters.Get("delimiter") == "", maxKeyCount: maxKeyCount,
	}
	if text := parameters.Get("max-keys"); text != "" {
		count, err := strconv.ParseUint(text, 10, 63)
		if err != nil {
			return query, fmt.Errorf("max-keys=%q must be a non-negative integer", text)
		}
		query.maxKeyCount = int(min(count, maxKeyCount))
	}
	if text := parameters.Get("continuation-token"); text != "" {
		token, err := base64.RawURLEncoding.DecodeString(text)
		if err != nil || len(token) <= tokenEpochBytes {
			return query, fmt.Errorf("continuation-token=%q is malformed", text)
		}
		query.epoch, query.afterKey = binary.BigEndian.Uint64(token), string(token[tokenEpochBytes:])
	}
	for _, key := range []string{query.prefix, query.afterKey} {
		if !utf8.ValidString(key) || len(key) > manifest.MaxPathBytes {
			return query, fmt.Errorf("key=%q must be UTF-8 of at most %d bytes", key, manifest.MaxPathBytes)
		}
	}
	return query, nil
}

// parseMarker returns the key and epoch of a NextMarker. Any other marker is a key in defaultEpoch.
func parseMarker(marker string, defaultEpoch uint64) (key string, epoch uint64) {
	key, epochText, isFound := strings.Cut(marker, markerSeparator)
	var unescapeErr error
	if !isFound { // boto3 returns NextMarker without decoding it if its caller has chosen the encoding.
		key, epochText, _ = strings.Cut(marker, httpwire.EscapePath(markerSeparator))
		key, unescapeErr = url.PathUnescape(key)
	}
	epoch, err := strconv.ParseUint(epochText, 10, 64)
	if err != nil || unescapeErr != nil {
		return marker, defaultEpoch
	}
	return key, epoch
}

// serveS3Listing sends one page. A continuation token or NextMarker holds the epoch, so all pages describe the same one.
func (h *Handler) serveS3Listing(r *plain.Request, parameters url.Values, epoch uint64) error {
	query, err := parseKeyQuery(parameters, epoch)
	if err != nil {
		return httpserver.NewStatusError(http.StatusBadRequest, "%v", err)
	}
	var body limits.Body
	err = r.RunInView(h.Files.Catalog, query.epoch, func(view lookup.View) error {
		if query.epoch = view.Epoch; query.maxKeyCount == 0 {
			return nil
		}
		return h.Listings.Queue.Run(r.Context, func() (err error) {
			body, err = h.buildS3Page(r, parameters, view, query)
			return err
		})
	})
	if err == nil && query.maxKeyCount == 0 || errors.Is(err, errNoKeys) {
		page := newS3Page(parameters, query)
		page.setPositions(parameters)
		body, err = retainXML(r, page)
	}
	if err == nil {
		sendXML(r, http.StatusOK, body)
	}
	return err
}

func newS3Page(parameters url.Values, query keyQuery) *listBucketResult {
	page := &listBucketResult{
		Name: BucketName, Delimiter: parameters.Get("delimiter"), EncodingType: parameters.Get("encoding-type"), MaxKeys: query.maxKeyCount, epoch: query.epoch,
	}
	page.Prefix = page.encodeKey(query.prefix)
	return page
}

// buildS3Page returns an encoded page, which has fewer keys if there is no room for more, or errNoKeys.
func (h *Handler) buildS3Page(r *plain.Request, parameters url.Values, view lookup.View, query keyQuery) (limits.Body, error) {
	for {
		page := newS3Page(parameters, query)
		if err := h.listKeys(r.Context, view, query, page); err != nil {
			return limits.Body{}, err
		}
		page.setPositions(parameters)
		if body, err := retainXML(r, page); !errors.Is(err, limits.ErrResponseMemoryFull) || page.KeyCount <= 1 {
			return body, err
		}
		query.maxKeyCount = min(page.KeyCount/2, smallPageKeyCount)
	}
}

func (p *listBucketResult) setPositions(parameters url.Values) {
	if parameters.Get("list-type") == "" {
		p.Marker = new(p.encodeKey(parameters.Get("marker")))
		if p.IsTruncated {
			p.NextMarker = p.encodeKey(p.lastKey + markerSeparator + strconv.FormatUint(p.epoch, 10))
		}
		return
	}
	p.StartAfter = p.encodeKey(parameters.Get("start-after"))
	p.ContinuationToken = parameters.Get("continuation-token")
	if p.IsTruncated {
		token := append(binary.BigEndian.AppendUint64(nil, p.epoch), p.lastKey...)
		p.NextContinuationToken = base64.RawURLEncoding.EncodeToString(token)
	}
}

func (p *listBucketResult) encodeKey(key string) string {
	if p.EncodingType == "" {
		return key
	}
	return httpwire.EscapePath(key)
}

// listKeys fills page from view, or returns errNoKeys and leaves it unchanged.
func (h *Handler) listKeys(ctx context.Context, view lookup.View, query keyQuery, page *listBucketResult) error {
	base := query.prefix[:strings.LastIndexByte(query.prefix, '/')+1]
	directory := strings.TrimSuffix(base, "/")
	afterName, isInRange := strings.CutPrefix(max(query.afterKey, base+findNameBefore(query.prefix[len(base):])), base)
	if !isInRange || (base != "" && manifest.ValidatePath(directory) != nil) {
		return errNoKeys
	}
	selection, hasEntries := view.NewListQuery(directory), false
	selection.AfterName, selection.IsRecursive, selection.BatchSize = afterName, query.isRecursive, query.maxKeyCount+2
	err := h.Files.Catalog.List(ctx, selection, func(entry lookup.ListEntry) error {
		hasEntries = true
		key := base + entry.Name
		if entry.IsDirectory {
			key += "/"
		}
		switch {
		case key < query.prefix || key <= query.afterKey:
			return nil
		case !strings.HasPrefix(key, query.prefix):
			return errPageComplete
		case page.KeyCount == query.maxKeyCount:
			page.IsTruncated = true
			return errPageComplete
		}
		return h.addKey(ctx, page, key, entry)
	})
	if err == nil && !hasEntries && afterName != "" && directory != "" { // Only a listing from the start shows that the directory is retired.
		selection.AfterName, selection.BatchSize = "", 1
		err = h.Files.Catalog.List(ctx, selection, func(lookup.ListEntry) error { return errPageComplete })
	}
	switch {
	case err != nil && !errors.Is(err, errPageComplete):
		return err
	case page.KeyCount == 0:
		return errNoKeys
	}
	return nil
}

func (h *Handler) addKey(ctx context.Context, page *listBucketResult, key string, entry lookup.ListEntry) error {
	encodedKey := page.encodeKey(key)
	// The encoder would replace such a character, and so list a key that does not exist.
	if strings.Count(plain.EscapeXML(encodedKey), "\uFFFD") != strings.Count(encodedKey, "\uFFFD") {
		return httpserver.NewStatusError(http.StatusBadRequest, "key=%q is not valid in XML: use encoding-type=url", key)
	}
	page.KeyCount++
	page.lastKey = key
	if entry.IsDirectory {
		page.CommonPrefixes = append(page.CommonPrefixes, s3Prefix{encodedKey})
		return nil
	}
	modified, err := h.Files.FindS3Date(ctx, entry.File)
	page.Contents = append(page.Contents, s3Object{
		Key: encodedKey, LastModified: modified.Format(s3TimeFormat), ETag: plain.FormatEntityTag(entry.File),
		Size: entry.File.Object.Size, StorageClass: "STANDARD",
	})
	return err
}

// findNameBefore returns valid UTF-8 that sorts shortly before name, or "" if name is empty.
func findNameBefore(name string) string {
	last, size := utf8.DecodeLastRuneInString(name)
	name = name[:len(name)-size]
	if size == 0 || !utf8.ValidRune(last-1) {
		return name
	}
	return name + string(last-1) + string(utf8.MaxRune)
}
