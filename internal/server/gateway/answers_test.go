package gateway_test

import (
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// outcome is a status, and a text that the body has. It lacks one that starts with "!".
type outcome struct {
	status int
	text   string
}

func (o outcome) matches(actual answer) bool {
	text, isForbidden := strings.CutPrefix(o.text, "!")
	return actual.status == o.status && strings.Contains(actual.body, text) != isForbidden
}

var gone, refused = outcome{status: http.StatusGone}, outcome{status: http.StatusUnavailableForLegalReasons}

func expectText(text string) outcome { return outcome{http.StatusOK, text} }

func expectNewestFile(file fileState) outcome {
	switch file {
	case replaced:
		return expectText(replacement)
	case republished:
		return expectText(file.getOriginal())
	default:
		return expectOriginal(file)
	}
}

func expectOriginal(file fileState) outcome {
	switch file {
	case retired, purged, erased, republished:
		return gone
	case blocked:
		return refused
	default:
		return expectText(file.getOriginal())
	}
}

func expectOriginalHash(file fileState) outcome {
	if file == republished {
		return expectText(file.getOriginal())
	}
	return expectOriginal(file)
}

func expectMetalink(file fileState) outcome {
	expected := expectNewestFile(file)
	if expected.status == http.StatusOK {
		expected.text = content.DescribeBytes([]byte(expected.text)).SHA256.String()
	}
	return expected
}

// expectNewestEntry is for a listing in which the file has entryText.
func expectNewestEntry(entryText string) func(fileState) outcome {
	return func(file fileState) outcome {
		switch file {
		case erased:
			return gone
		case retired, purged:
			return expectText("!" + entryText)
		default:
			return expectText(entryText)
		}
	}
}

// expectRetirementText is for a page of epoch 1 that has retirementText if the file is retired.
func expectRetirementText(retirementText string, erasedOutcome outcome) func(fileState) outcome {
	return func(file fileState) outcome {
		switch {
		case file == erased:
			return erasedOutcome
		case expectOriginal(file) == gone:
			return expectText(retirementText)
		}
		return expectText("!" + retirementText)
	}
}

var s3Client, wgetClient = []string{"X-Amz-Date", "20270101T000000Z"}, []string{"User-Agent", "Wget/1.25"}

// routes has the true answer of each route. DIRECTORY, BLAKE3 and SHA256 in a target are those of the file's original.
var routes = []struct {
	target  string
	headers []string
	expect  func(fileState) outcome
	// needsLedger is set if a mirror answers only from a ledger that is fresh or unconfirmed.
	needsLedger bool
}{
	{target: "/files/DIRECTORY/file", expect: expectNewestFile},
	{target: "/files/DIRECTORY/file", headers: s3Client, expect: expectNewestFile},
	{target: "/files/DIRECTORY/file", headers: wgetClient, expect: expectNewestFile},
	{target: "/files/DIRECTORY/file?epoch=1", expect: expectOriginal},
	{target: "/files/DIRECTORY/file?tag=v1+a", expect: expectOriginal},
	{target: "/epochs/1/files/DIRECTORY/file", expect: expectOriginal},
	{target: "/epochs/1/files/DIRECTORY/file", headers: s3Client, expect: expectOriginal},
	{target: "/version/BLAKE3-1-PATHDIGEST/epochs/1/files/DIRECTORY/file", expect: expectOriginal},
	{target: "/blake3/BLAKE3", expect: expectOriginalHash},
	{target: "/blake3/BLAKE3?epoch=1&path=DIRECTORY/file", expect: expectOriginalHash},
	{target: "/sha256/SHA256", expect: expectOriginalHash},
	{target: "/metalink/DIRECTORY/file", expect: expectMetalink},
	{target: "/epochs/1/zip/DIRECTORY", expect: expectOriginal},
	{target: "/files/DIRECTORY/", expect: expectNewestEntry(`href="file"`)},
	{target: "/files?list-type=2&prefix=DIRECTORY/", expect: expectNewestEntry("/file<")},
	{target: "/files?list-type=2&prefix=DIRECTORY/fi", expect: expectNewestEntry("/file<")},
	{target: "/epochs/1/files/DIRECTORY/", expect: expectRetirementText("<td>retired ", expectText("<td>retired "))},
	{target: "/epochs/1/files/DIRECTORY/", expect: expectRetirementText("<button disabled>", expectText("<button disabled>"))},
	{target: "/datasets/DIRECTORY?tag=v1+a", expect: expectRetirementText("--skip-retired", gone), needsLedger: true},
	{target: "/datasets/DIRECTORY?epoch=1", expect: expectRetirementText("1 has been retired, so it has no ZIP", gone), needsLedger: true},
}

func formatTarget(pattern string, file fileState) string {
	object := content.DescribeBytes([]byte(file.getOriginal()))
	pathDigest := content.DescribeBytes([]byte(file.getPath())).SHA256.String()[:16]
	return strings.NewReplacer("DIRECTORY", string(file), "BLAKE3", object.ID.String(), "SHA256", object.SHA256.String(), "PATHDIGEST", pathDigest).Replace(pattern)
}

func TestEveryRouteIsInTheTable(t *testing.T) {
	// Their clients verify each answer with its proof.
	verifiedPrefixes := []string{download.ObjectsRoute, download.BatchRoute, protocol.SmallQueryRoute, protocol.EpochRoute}
	for _, prefix := range gateway.ListRoutePrefixes() {
		isCovered := slices.Contains(verifiedPrefixes, prefix)
		for _, route := range routes {
			isCovered = isCovered || strings.HasPrefix(route.target, prefix)
		}
		if !isCovered {
			t.Errorf("prefix=%q has no row in routes", prefix)
		}
	}
}

// checkAnswer returns what is wrong with actual, or "". mayBeUnavailable permits a 503 in any state.
func checkAnswer(state serverState, actual answer, expected outcome, isLivePath, mayBeUnavailable bool) string {
	isTrue, isUnavailable := expected.matches(actual), actual.status == http.StatusServiceUnavailable
	switch {
	case state.hasCertificate && !state.isStale, state.readsNewerEpoch:
		if (!isTrue || actual.isMarked) && (!isUnavailable || !mayBeUnavailable) {
			return "expected the true answer without a mark"
		}
	case state.hasCertificate && isLivePath && !isUnavailable:
		return "expected 503 from a server that knows of a later epoch"
	case actual.status == http.StatusOK && !actual.isMarked && (!isTrue || !state.hasCertificate && isLivePath):
		return "expected a mark"
	case !isTrue && !isUnavailable && (!state.isStale || actual.status != http.StatusOK):
		return "expected the true answer or 503"
	case isUnavailable && !mayBeUnavailable && !state.hasCertificate && expected.status == http.StatusOK && !strings.HasPrefix(expected.text, "!"):
		return "expected an answer, since reads need no quorum"
	}
	return ""
}

func TestEveryRouteGivesTheTrueAnswerOrAMarkOr503(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"mirror", "gateway", "address"} {
		for _, state := range []serverState{current, noQuorum, cutOff, fullDisk, behind, slowLink} {
			if role != "mirror" && state.isStale && state.hasCertificate {
				continue // They have no ledger.
			}
			t.Run(role+" "+state.name, func(t *testing.T) {
				t.Parallel()
				var server *gatewaytest.Server
				switch archive := newArchive(t, state); role {
				case "mirror":
					server = archive.startMirror(t)
				case "gateway":
					server = archive.startGateway(t)
				default:
					server = archive.startAddress(t, newArchive(t, current).startMirror(t))
				}
				var requests sync.WaitGroup
				defer requests.Wait()
				for _, route := range routes {
					if role != "mirror" && strings.HasPrefix(route.target, "/metalink/") {
						continue // It needs attestations, which apitest lacks.
					}
					isLivePath := !strings.Contains(route.target, "epoch") && !strings.Contains(route.target, "tag=") && strings.Contains(route.target, "DIRECTORY")
					for _, file := range fileStates {
						check := func() {
							target, expected := formatTarget(route.target, file), route.expect(file)
							actual := fetchAnswer(t, server, target, route.headers...)
							// No proof shows that a hash is retired in an epoch that the ledger lacks.
							// A mirror refuses the retired version that a stale address takes for the live one.
							mayBeUnavailable := state.isStale && (role == "address" && file == republished || route.needsLedger && state.hasCertificate || expected == gone && !strings.Contains(route.target, "/DIRECTORY"))
							if problem := checkAnswer(state, actual, expected, isLivePath, mayBeUnavailable); problem != "" {
								t.Errorf("GET %s %q = %d, isMarked=%t, %.150q: %s; the truth is %+v", target, route.headers, actual.status, actual.isMarked, actual.body, problem, expected)
							}
						}
						if state.isStale && state.hasCertificate { // Each 503 follows a wait for the ledger.
							requests.Go(check)
						} else {
							check()
						}
					}
				}
			})
		}
	}
}

func TestMalformedOrUnknownVersionNeverSelectsTheNewest(t *testing.T) {
	t.Parallel()
	archive := newArchive(t, current)
	for _, server := range []*gatewaytest.Server{archive.startMirror(t), archive.startGateway(t)} {
		for _, route := range []string{"/files/replaced/file", "/files/replaced/", "/files", "/metalink/replaced/file", "/datasets/replaced"} {
			for _, query := range []string{
				"tag=v1+a;", "tag=v1+a%", "tag=", "tag", "epoch=1;", "epoch=", "epoch=+1", "epoch=1&epoch=3", "tag=v1+a&epoch=1", "Tag=v1+a", "x=1;epoch=1", "x=1&amp;tag=v1+a", "?epoch=1", "epoch%3D1",
			} {
				server.ExpectStatus(route+"?"+query, http.StatusBadRequest)
			}
			server.ExpectStatus(route+"?tag=v2", http.StatusNotFound)
		}
		for _, target := range []string{"/epochs/3/files/replaced/file?epoch=1", "/epochs/3/files/replaced/file?tag=v1+a", "/epochs/3/zip/replaced?tag=v1+a"} {
			server.ExpectStatus(target, http.StatusBadRequest)
		}
		for _, target := range []string{"/files/replaced/file?epoch=99", "/files/replaced/?epoch=99", "/datasets/replaced?epoch=99", "/epochs/99/files?list-type=2&max-keys=0"} {
			server.ExpectStatus(target, http.StatusNotFound)
		}
		server.ExpectBody("/epochs/1/files/replaced/file?epoch=1&utm_source=etag;x", []byte(replaced.getOriginal()))
	}
}

func TestRedirectToAMirrorThatLacksItsEpochEndsInNoMiss(t *testing.T) {
	t.Parallel()
	newest := newArchive(t, current)
	newest.Publish(map[string][]byte{"live/file": []byte("new bytes"), "added": []byte(retired.getOriginal())})
	address := newest.startAddress(t, newArchive(t, current).startMirror(t)) // The mirror's certificate is still valid.
	for _, target := range []string{"/files/live/file", "/files/added"} {
		if actual := fetchAnswer(t, address, target); actual.status != http.StatusServiceUnavailable {
			t.Errorf("GET %s = %+v, expected 503", target, actual)
		}
	}
}

func TestMirrorThatIsBehindServesTheEpochsThatItHas(t *testing.T) {
	t.Parallel()
	for _, state := range []serverState{behind, slowLink} {
		mirror := newArchive(t, state).startMirror(t)
		for target, expectedText := range map[string]string{
			"/epochs/1/zip/live": live.getOriginal(), "/epochs/1/files/live/": `href="file"`, "/epochs/1/files?list-type=2&prefix=live/": "/file<",
			"/files/live/file?tag=v1+a": live.getOriginal(),
		} {
			if actual := fetchAnswer(t, mirror, target); !expectText(expectedText).matches(actual) || !actual.isMarked {
				t.Errorf("%s: GET %s = %+v, expected a marked response with %q", state.name, target, actual, expectedText)
			}
		}
	}
}

// A mirror of an earlier release accepts only this form, and ignores a tag whose digest is not that of the path.
func TestUnconfirmedRedirectHasTheTagOfAnotherPath(t *testing.T) {
	t.Parallel()
	address := newArchive(t, noQuorum).startAddress(t, newArchive(t, current).startMirror(t))
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, address.URL+"/files/live/file", nil)
	require.NoError(t, err)
	response, err := address.Transport.RoundTrip(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	location, expected := response.Header.Get("Location"), regexp.MustCompile(formatTarget("/version/BLAKE3-1-[0-9a-f]{16}/files/live/file$", live))
	if !expected.MatchString(location) || strings.Contains(location, formatTarget("PATHDIGEST", live)) {
		t.Errorf("location=%q, expected %s with another digest than the path's", location, expected)
	}
}

func TestMirrorThatIsBehindWithdrawsOnlyRetiredFiles(t *testing.T) {
	t.Parallel()
	archive := newArchive(t, fullDisk)
	addedEpoch := archive.Publish(map[string][]byte{"new/kept": []byte("kept"), "new/retired": []byte("retired")})
	archive.Source.Retire("withdrawn", "new/retired")
	reader := archive.startMirror(t).Gateway.Reader
	for _, test := range []struct {
		path, data        string
		addedEpoch        uint64
		expectedWithdrawn bool
	}{
		{"", live.getOriginal(), 0, false}, {"", replaced.getOriginal(), 0, false}, {"", purged.getOriginal(), 0, true}, {retired.getPath(), retired.getOriginal(), 1, true},
		{"new/kept", "kept", addedEpoch, false}, {"new/retired", "retired", addedEpoch, true},
	} {
		err := reader.CheckWithdrawn(lookup.File{Path: test.path, Object: content.DescribeBytes([]byte(test.data)), AddedEpoch: test.addedEpoch})
		if (err != nil) != test.expectedWithdrawn {
			t.Errorf("CheckWithdrawn = %v for %+v", err, test)
		}
	}
}

func TestListingOfAnExcludedMirrorOffersAnother(t *testing.T) {
	t.Parallel()
	archive := newArchive(t, current)
	for replacementURL, expectedFormCount := range map[string]int{"https://verified.example": 3, "": 0} {
		server := archive.startMirror(t, func(config *gateway.Config) {
			config.FindReplacement = func() (string, bool) { return replacementURL, true }
		})
		body := fetchAnswer(t, server, "/files/live/").body
		if !strings.Contains(body, "may be wrong") || strings.Count(body, "<form") != expectedFormCount || strings.Count(body, `action="https://verified.example/`) != expectedFormCount {
			t.Errorf("replacementURL=%q: the listing is %s", replacementURL, body)
		}
	}
}
