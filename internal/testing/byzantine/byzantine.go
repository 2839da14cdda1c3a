// Package byzantine runs a server of a test network as a cheat, or with an honest impairment. It is
// a fault-injection fixture, and the product never links it.
//
// Invariants: the node inside is the released code, and a behavior only wraps its interfaces and
// signs with its own key; and a behavior contacts only the members of its own test archive.
package byzantine

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/auditor"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/gossip"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/node"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/repairer"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

// Options configure [Run].
type Options struct {
	// Kind is a name from [DescribeKinds], or empty for an honest server.
	Kind string
	// ImpairmentFile holds a name from [DescribeImpairments], or nothing, and is polled. It is
	// ignored for a cheat.
	ImpairmentFile string
	// ListAccomplices returns the cheats, which a colluding auditor passes.
	ListAccomplices func() []signing.PublicKey
}

// behavior installs one way of misbehaving into a cheat, before its node starts.
type behavior func(c *cheat)

// cheat holds the hooks that behaviors install. A nil hook leaves the node's own behavior.
type cheat struct {
	Options
	key           signing.PrivateKey
	archiveID     signing.Hash
	policy        membership.Policy
	dataDirectory string
	// secondIncarnation is that of the statements that pose as another process.
	secondIncarnation signing.Incarnation
	// services holds the unwrapped interfaces of the running node. It is nil until the node has started.
	services atomic.Pointer[nodeServices]

	publicWrappers []middleware
	// handlerWrappers wraps the handlers of peer methods, by method.
	handlerWrappers map[string]func(next transport.Handler) transport.Handler
	// editMessage returns the one-way messages to send instead of message.
	editMessage func(to signing.PublicKey, method string, message []byte) [][]byte
	// editStatement changes each attestation before it is signed again.
	editStatement func(statement *attestation.Statement)
	// onAttestation is called after each attestation has been published.
	onAttestation func(own attestation.Verified)
	wrapAudited   func(auditor.Holdings) auditor.Holdings
	wrapRepaired  func(repairer.Holdings) repairer.Holdings
	tasks         []func(ctx context.Context)
}

// nodeServices are the services that behaviors call directly. Network bypasses the cheat's own hooks.
type nodeServices struct {
	Ledger  *ledger.Ledger
	Gossip  *gossip.Service
	Network transport.Network
}

// Run runs the server of configFile until ctx ends.
func Run(ctx context.Context, configFile string, options Options) (err error) {
	serverConfig, err := config.Load(configFile)
	if err != nil {
		return err
	}
	archive, archiveErr := trustfile.Load(serverConfig.ArchiveFile)
	key, err := trustfile.LoadKey(serverConfig.KeyFile)
	err = errors.Join(archiveErr, err)
	if err != nil {
		return err
	}
	c := &cheat{
		Options: options, key: key, archiveID: archive.ArchiveID, policy: archive.Genesis.Policy, dataDirectory: serverConfig.DataDirectory,
		secondIncarnation: signing.NewIncarnation(),
		handlerWrappers:   make(map[string]func(transport.Handler) transport.Handler),
	}
	var hooks node.Options
	if options.Kind == "" {
		hooks = c.installImpairments()
	} else {
		hooks, err = c.installKind()
	}
	if err != nil {
		return err
	}
	if len(c.publicWrappers) > 0 {
		hooks.PublicListen, err = findInnerAddress(serverConfig.Admin.Listen)
		if err != nil {
			return err
		}
		stopProxy, proxyErr := startProxy(serverConfig.Public, hooks.PublicListen, c.publicWrappers)
		if proxyErr != nil {
			return proxyErr
		}
		defer func() { err = errors.Join(err, stopProxy()) }()
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, task := range c.tasks {
		tasks.Go(func() { task(ctx) })
	}
	return node.Run(ctx, configFile, hooks)
}

func (c *cheat) installKind() (node.Options, error) {
	selected, err := findKind(c.Kind)
	if err != nil {
		return node.Options{}, err
	}
	for _, install := range selected.behaviors {
		install(c)
	}
	return node.Options{
		WrapNetwork:          func(network transport.Network) transport.Network { return cheatingNetwork{network, c} },
		WrapAuditorGossip:    func(inner auditor.Gossip) auditor.Gossip { return cheatingGossip{inner, c} },
		WrapAuditedHoldings:  c.wrapAudited,
		WrapRepairedHoldings: c.wrapRepaired,
		OnStart: func(_ context.Context, services *node.Services) {
			c.services.Store(&nodeServices{services.Ledger, services.Gossip, services.Network.(cheatingNetwork).Network})
		},
	}, nil
}

// repeatTask runs step every interval, once the node has started.
func (c *cheat) repeatTask(interval time.Duration, step func(ctx context.Context)) {
	c.tasks = append(c.tasks, func(ctx context.Context) {
		for testnet.Sleep(ctx, interval) == nil {
			if c.services.Load() != nil {
				step(ctx)
			}
		}
	})
}

func (c *cheat) getLedgerState() *ledger.State { return c.services.Load().Ledger.Current() }

// drawPeers returns the latest attestations of at most count random servers that do not cheat.
func (c *cheat) drawPeers(count int) []attestation.Verified {
	accomplices := c.ListAccomplices()
	peers := slices.DeleteFunc(slices.Clone(c.services.Load().Gossip.Attestations()), func(peer attestation.Verified) bool {
		return peer.Signer() == c.key.Public() || slices.Contains(accomplices, peer.Signer())
	})
	rand.Shuffle(len(peers), func(a, b int) { peers[a], peers[b] = peers[b], peers[a] })
	return peers[:min(count, len(peers))]
}

func (c *cheat) findServerIndex(key signing.PublicKey) uint32 {
	index, _ := c.getLedgerState().Members.FindServer(key) // Every caller passes a member.
	return uint32(index)
}

// cheatingNetwork applies the hooks on peer traffic.
type cheatingNetwork struct {
	transport.Network
	cheat *cheat
}

func (n cheatingNetwork) Handle(method string, options transport.Options, handler transport.Handler) {
	if wrap := n.cheat.handlerWrappers[method]; wrap != nil {
		handler = wrap(handler)
	}
	n.Network.Handle(method, options, handler)
}

func (n cheatingNetwork) Send(to signing.PublicKey, method string, message []byte) {
	if n.cheat.editMessage == nil || to == n.cheat.key.Public() || n.cheat.services.Load() == nil {
		n.Network.Send(to, method, message)
		return
	}
	for _, edited := range n.cheat.editMessage(to, method, message) {
		n.Network.Send(to, method, edited)
	}
}
