package catchup

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/anchor"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	haltFileName     = "halt.json"
	haltFormat       = "mirrormesh-halt/1"
	maxHaltFileBytes = 2 * certificate.MaxChainPartCount * certificate.MaxChainPartBytes
)

// ErrHalted is wrapped by the error of [Service.CheckHalted].
var ErrHalted = errors.New("this server has halted")

// haltDocument is the contents of the halt file.
type haltDocument struct {
	Format string `json:"format"`
	// Reason is empty unless the server halts in Generation, and in every earlier one.
	Reason     string `json:"reason,omitempty"`
	Generation uint64 `json:"generation"`
	// AwaitsAcceptance means that Chain has an authorized recovery that supersedes the server's history.
	AwaitsAcceptance bool `json:"awaits_acceptance,omitempty"`
	// Chain is the encoded proof.
	Chain []byte `json:"chain,omitempty"`
	// AcceptedHeaderHash is that of the first header of a recovery that the operator has signed or accepted.
	AcceptedHeaderHash signing.Hash `json:"accepted_header_hash,omitzero"`
}

// HaltStore keeps, in the data directory, why a server has halted and which recovery its operator has accepted.
// It is safe for concurrent use, and its zero value is kept in memory only.
type HaltStore struct {
	path string
	// mutex serializes the writers of current, and guards hasLeft.
	mutex sync.Mutex
	// hasLeft is set by leave, so that a comparison that is still running does not halt the next history.
	hasLeft bool
	current atomic.Pointer[haltDocument]
}

// OpenHaltStore loads the halt file of dataDirectory. It ignores a damaged one, since the next comparison shows the conflict again.
func OpenHaltStore(dataDirectory string, logger *slog.Logger) (*HaltStore, error) {
	store := &HaltStore{path: filepath.Join(dataDirectory, haltFileName)}
	var document haltDocument
	switch err := durable.RetryRead(func() error { return textfile.ReadJSON(store.path, maxHaltFileBytes, haltFormat, &document) }); {
	case err == nil:
		store.current.Store(&document)
	case errors.Is(err, fs.ErrNotExist):
	case durable.MayBeIntact(err):
		return nil, fmt.Errorf("%w; give the server access to the file", err)
	default:
		logger.Warn("ignoring the halt file", "error", err)
	}
	return store, nil
}

func (h *HaltStore) get() haltDocument {
	if document := h.current.Load(); document != nil {
		return *document
	}
	return haltDocument{Format: haltFormat}
}

// update syncs the result of edit, unless that returns false. After an error, the result lasts until the services stop.
func (h *HaltStore) update(edit func(*haltDocument) bool) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	document := h.get()
	if !edit(&document) {
		return nil
	}
	h.current.Store(&document)
	if h.path == "" {
		return nil
	}
	return durable.WriteFile(h.path, textfile.EncodeJSON(document), 0o644)
}

func (d haltDocument) isHalted(epoch uint64) bool {
	return d.Reason != "" && d.Generation >= membership.GetGeneration(epoch)
}

// record halts the generation of epoch for decision, and reports whether that is news. A recovery that the operator
// can accept replaces any other proof.
func (h *HaltStore) record(epoch uint64, decision certificate.Decision, chain certificate.Chain) (isNew bool, err error) {
	err = h.update(func(document *haltDocument) bool {
		awaitsAcceptance := decision.Action == certificate.AwaitAcceptance
		isNew = !h.hasLeft && (!document.isHalted(epoch) || (awaitsAcceptance && document.Reason != decision.Reason))
		if isNew {
			document.Reason, document.Generation, document.AwaitsAcceptance = decision.Reason, membership.GetGeneration(epoch), awaitsAcceptance
			document.Chain = signing.Encode(chain)
		}
		return isNew
	})
	return isNew, err
}

// accept records the operator's approval of the recovery whose first header has headerHash. The zero hash withdraws it.
func (h *HaltStore) accept(headerHash signing.Hash) error {
	return h.update(func(document *haltDocument) bool { document.AcceptedHeaderHash = headerHash; return true })
}

// leave ends the halt of a history that the operator gives up, and is otherwise accept.
func (h *HaltStore) leave(headerHash signing.Hash) error {
	return h.update(func(document *haltDocument) bool {
		*document, h.hasLeft = haltDocument{Format: haltFormat, AcceptedHeaderHash: headerHash}, true
		return true
	})
}

// check returns the result of [Service.CheckHalted] for a ledger at epoch.
func (h *HaltStore) check(epoch uint64) error {
	switch document := h.get(); {
	case !document.isHalted(epoch):
		return nil
	case document.AwaitsAcceptance:
		return fmt.Errorf("%w: %s; its operator must run `mirrormesh recover accept`", ErrHalted, document.Reason)
	default:
		return fmt.Errorf("%w: the archive has two histories, since %s; the admins must choose one with `mirrormesh recover`", ErrHalted, document.Reason)
	}
}

// ApplyAcceptance makes the server intact if the ledger at state is at the first header of the recovery that its operator has
// signed or accepted: it cannot have voted in that generation. Each acceptance does so once. Call it while no voter runs.
func (h *HaltStore) ApplyAcceptance(state *ledger.State, store *anchor.Store) error {
	if h.get().AcceptedHeaderHash != state.HeaderHash || !membership.StartsGeneration(state.Header.Epoch) {
		return nil
	}
	if err := store.StartGeneration(state.Checkpoint()); err != nil {
		return err
	}
	return h.accept(signing.Hash{})
}
