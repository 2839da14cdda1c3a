package gateway_test

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/netip"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/catchup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/blocklist"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/catalog"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/datasets"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// fileState is what has happened to a file since epoch 1. It is also the name of the data set that has the file.
type fileState string

const (
	live     fileState = "live"
	replaced fileState = "replaced"
	retired  fileState = "retired"
	purged   fileState = "purged"
	// erased is retired with the rest of its directory.
	erased fileState = "erased"
	// republished is retired, and then published again with the same bytes.
	republished fileState = "republished"
	blocked     fileState = "blocked"
)

var fileStates = []fileState{live, replaced, retired, purged, erased, republished, blocked}

const replacement = "the replacement"

func (s fileState) getPath() string     { return string(s) + "/file" }
func (s fileState) getOriginal() string { return "the original of " + string(s) }

// serverState is what a server, or the only mirror that a gateway reaches, can know.
type serverState struct {
	name string
	// isStale means that the ledger ends with the tag, before any file has changed.
	isStale, hasCertificate bool
	// readsNewerEpoch means that peers supply the pages that the ledger lacks.
	readsNewerEpoch bool
	// lacksPages means that the server has the newest header, and that no peer supplies its pages.
	lacksPages bool
}

var (
	current  = serverState{name: "current", hasCertificate: true}
	noQuorum = serverState{name: "without a quorum"}
	cutOff   = serverState{name: "cut off", isStale: true}
	fullDisk = serverState{name: "with a full disk", isStale: true, hasCertificate: true, readsNewerEpoch: true}
	behind   = serverState{name: "behind", isStale: true, hasCertificate: true}
	slowLink = serverState{name: "without pages", isStale: true, hasCertificate: true, lacksPages: true}
)

// archive has every fileState. Epoch 1 has the originals, and the root's tag "v1+a" names it.
type archive struct {
	*apitest.Mesh
	state  serverState
	ledger *ledger.Ledger
	data   [][]byte
}

func newArchive(t *testing.T, state serverState) *archive {
	mesh := apitest.Start(t, 1)
	source := mesh.Source
	a := &archive{Mesh: mesh, state: state, ledger: ledgertest.Open(t, source.Archive).Ledger, data: [][]byte{[]byte(replacement)}}
	source.Followers = append(source.Followers, a.ledger)
	files := map[string][]byte{}
	for _, file := range fileStates {
		description := []byte("title: Title of " + file + "\nauthors: [{name: Institute}]")
		files[file.getPath()], files[string(file)+"/CITATION.cff"] = []byte(file.getOriginal()), description
		a.data = append(a.data, []byte(file.getOriginal()), description)
	}
	mesh.Publish(files)
	source.Advance(changesettest.SignAt(source.Archive, source.Current().Members, 1, changeset.Publication{Tag: &changeset.Tag{Name: "v1+a", Epoch: 1}}))
	if state.isStale {
		source.Followers = nil
	}
	mesh.Publish(map[string][]byte{replaced.getPath(): []byte(replacement)})
	source.Retire("withdrawn", retired.getPath(), purged.getPath(), erased.getPath(), "erased/CITATION.cff", republished.getPath())
	source.Purge(purged.getPath(), 1)
	mesh.Publish(map[string][]byte{republished.getPath(): []byte(republished.getOriginal())})
	mesh.Servers[0].IsIsolated.Store(!state.hasCertificate)
	return a
}

func (*archive) CaughtUp() <-chan struct{} {
	ready := make(chan struct{})
	close(ready)
	return ready
}

type unreachablePages struct{}

func (unreachablePages) Page(signing.Hash) (*manifest.Page, error) { return nil, catchup.ErrNoPage }

func (a *archive) NewerEpoch() *catchup.NewerEpoch {
	if !a.state.readsNewerEpoch && !a.state.lacksPages {
		return nil
	}
	newest := a.Source.Current()
	tree := newest.Tree
	if a.state.lacksPages {
		tree.Source = unreachablePages{}
	}
	locate := func(_ context.Context, digest protocol.Digest, isValid func(string) bool) {
		if record, exists, _ := a.Source.LookupHash(digest.Hash, digest.IsSHA256); exists {
			isValid(record.Path)
		}
	}
	return &catchup.NewerEpoch{Epoch: newest.Header.Epoch, Tree: tree, FailFastTree: tree, Locate: locate}
}

func (a *archive) FindNewestEpoch(context.Context) (uint64, error) {
	if newer := a.NewerEpoch(); newer != nil {
		return newer.Epoch, nil
	}
	return a.ledger.Current().Header.Epoch, nil
}

func (a *archive) FindFreshEpoch(context.Context) (uint64, bool) {
	if !a.state.hasCertificate {
		return 0, false
	}
	return a.Source.Current().Header.Epoch, true
}

func (*archive) FindMirrors(content.ID, uint64) []protocol.Mirror {
	return []protocol.Mirror{{URL: "http://127.0.0.1:1", Verified: true}}
}

func (*archive) DescribeLink() protocol.Link { return protocol.Link{} }

func startServer(t *testing.T, files lookup.Catalog, history lookup.History, findTag lookup.TagFinder, configure ...func(*gateway.Config)) *gatewaytest.Server {
	routes := http.NewServeMux()
	server := gatewaytest.StartServer(t, files, append(configure, func(config *gateway.Config) { config.Fallback, config.FindTag = routes, findTag })...)
	datasets.Register(routes, datasets.Config{Catalog: files, History: history, FindTag: findTag, Reader: server.Gateway.Reader, Logger: slog.New(slog.DiscardHandler)})
	list, err := blocklist.Parse([]string{blocked.getPath()})
	require.NoError(t, err)
	server.Gateway.Reader.SetBlocked(list)
	return server
}

// startMirror returns a mirror that holds every version.
func (a *archive) startMirror(t *testing.T, configure ...func(*gateway.Config)) *gatewaytest.Server {
	files := &catalog.Ledger{Ledger: a.ledger, Catchup: a, Freshness: a, Directory: a}
	server := startServer(t, files, catalog.LedgerHistory{Ledger: a.ledger}, catalog.NewLedgerTagFinder(files), configure...)
	for _, data := range a.data {
		gatewaytest.StoreData(t, server.Store, data)
	}
	return server
}

func (a *archive) startGateway(t *testing.T, configure ...func(*gateway.Config)) *gatewaytest.Server {
	reader, err := client.Open(a.ArchiveFile, client.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { _ = reader.Close() })
	cache, err := client.NewCache(reader, client.CacheOptions{})
	require.NoError(t, err)
	return startServer(t, catalog.NewClient(reader, cache), catalog.NewClientHistory(reader), catalog.NewClientTagFinder(reader), configure...)
}

type fixedSelector string

func (s fixedSelector) SelectMirror(content.Object, uint64, netip.Addr, bool) (string, error) {
	return string(s), nil
}

// startAddress returns a stable address that redirects to mirror.
func (a *archive) startAddress(t *testing.T, mirror *gatewaytest.Server) *gatewaytest.Server {
	return a.startGateway(t, func(config *gateway.Config) { config.Selector = fixedSelector(mirror.URL) })
}

// answer is the last response after any redirects, which is all that most clients show.
type answer struct {
	status   int
	isMarked bool
	body     string
}

func fetchAnswer(t *testing.T, server *gatewaytest.Server, target string, headers ...string) answer {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+target, nil)
	require.NoError(t, err)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	response, err := (&http.Client{Transport: server.Transport}).Do(request)
	require.NoError(t, err)
	defer func() { _ = response.Body.Close() }()
	var body strings.Builder
	_, err = io.Copy(&body, response.Body)
	require.NoError(t, err)
	return answer{response.StatusCode, response.Header.Get(protocol.UnconfirmedHeader) != "", body.String()}
}
