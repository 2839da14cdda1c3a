package gatewaytest

import (
	"bufio"
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// RawClient is one connection, which reads only what a test asks for.
type RawClient struct {
	net.Conn
	t      testing.TB
	Reader *bufio.Reader
}

// DialFrom connects from a loopback address.
func (s *Server) DialFrom(sourceAddress string) *RawClient {
	s.T.Helper()
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(sourceAddress)}}
	connection, err := dialer.Dial("tcp", strings.TrimPrefix(s.URL, "http://"))
	if err != nil {
		s.T.Fatal(err)
	}
	s.T.Cleanup(func() { _ = connection.Close() })
	_ = connection.SetDeadline(time.Now().Add(30 * time.Second))
	return &RawClient{Conn: connection, t: s.T, Reader: bufio.NewReader(connection)}
}

// RequestHeader expects status, and leaves the body unread.
func (c *RawClient) RequestHeader(target string, expectedStatus int) (http.Header, io.Reader) {
	c.t.Helper()
	fmt.Fprintf(c, "GET %s HTTP/1.1\r\nHost: h\r\n\r\n", target)
	response, err := http.ReadResponse(c.Reader, nil) //nolint:bodyclose // Closing would read the body.
	if err != nil || response.StatusCode != expectedStatus {
		c.t.Fatalf("GET %s = %v, %v; expected status %d", target, response, err, expectedStatus)
	}
	return response.Header, response.Body
}

// RequestAll is RequestHeader that also reads the body.
func (c *RawClient) RequestAll(target string, expectedStatus int) http.Header {
	c.t.Helper()
	header, body := c.RequestHeader(target, expectedStatus)
	if _, err := io.Copy(io.Discard, body); err != nil {
		c.t.Fatalf("GET %s: %v", target, err)
	}
	return header
}

// IsClosedEarly reads the rest of a response, and reports whether the server cut it short.
func IsClosedEarly(t *testing.T, body io.Reader) bool {
	_, err := io.Copy(io.Discard, body)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal(err)
	}
	return err != nil
}

// StartStalledReader returns the unread body of a response with expectedStatus.
func (s *Server) StartStalledReader(target string, expectedStatus int) io.Reader {
	client := s.DialFrom("127.0.0.1")
	if err := client.Conn.(*net.TCPConn).SetReadBuffer(128 << 10); err != nil {
		s.T.Fatal(err)
	}
	_, body := client.RequestHeader(target, expectedStatus)
	return body
}

// NewDownloader returns a Downloader that ends with the test.
func NewDownloader(t *testing.T, options download.Options) *download.Downloader {
	downloader := download.New(options)
	t.Cleanup(downloader.Close)
	return downloader
}

// FormatSpanTarget returns the target of an object read.
func FormatSpanTarget(object content.Object, span content.Span, spreadWidth int) string {
	query := download.ObjectQuery{Object: object, Span: span, SpreadWidth: spreadWidth}
	return string(query.AppendTarget(nil))
}

// EncodeSpan returns the body of an object read.
func EncodeSpan(data []byte, span content.Span) []byte {
	tree, _ := content.ComputeTree(data)
	proof, _ := content.AppendProof(nil, bytes.NewReader(tree), int64(len(data)), span)
	return append(proof, data[span.Offset:span.End()]...)
}

// FollowRedirect returns the target, on the same server, to which a GET of target is redirected.
func (s *Server) FollowRedirect(target string, headers ...string) string {
	s.T.Helper()
	response := s.Fetch("GET", target, headers...)
	base, baseErr := url.Parse(target)
	location, err := url.Parse(response.Header.Get("Location"))
	if response.Status != http.StatusFound || baseErr != nil || err != nil {
		s.T.Fatalf("GET %s = %d with %v, expected a redirect", target, response.Status, response.Header)
	}
	return base.ResolveReference(location).RequestURI()
}

// FetchKeys returns the keys and common prefixes of one page in order.
func (s *Server) FetchKeys(parameters url.Values) (keys []string, page S3Page) {
	s.T.Helper()
	response := s.Fetch("GET", "/files?"+parameters.Encode())
	if err := xml.Unmarshal(response.Body, &page); err != nil {
		s.T.Errorf("list %v: %v: %s", parameters, err, response.Body)
	}
	for _, object := range page.Contents {
		keys = append(keys, object.Key)
	}
	for _, prefix := range page.CommonPrefixes {
		keys = append(keys, prefix.Prefix)
	}
	slices.Sort(keys)
	return keys, page
}

// FormatSignedTarget returns the target of query with a token of key.
func (s *Server) FormatSignedTarget(query download.ObjectQuery, purpose download.TokenPurpose, key signing.PrivateKey) string {
	query.Token = query.SignToken(purpose, key, signing.Hash{}, s.ID)
	return string(query.AppendTarget(nil))
}

// S3Page is a response of ListObjects.
type S3Page struct {
	NextMarker, NextContinuationToken string
	KeyCount                          int
	IsTruncated                       bool
	Contents                          []struct{ Key, LastModified, ETag string }
	CommonPrefixes                    []struct{ Prefix string }
}
