package api

import (
	"net/http"
	"slices"
	"strconv"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
)

func (h *Handler) getChain(request *http.Request) (any, error) {
	state := h.config.Ledger.Current()
	lastEpoch := state.Header.Epoch
	afterEpoch, err := parseEpochParameter(request, "after")
	if err == nil && request.URL.Query().Has("until") {
		lastEpoch, err = parseEpochParameter(request, "until")
	}
	if err != nil {
		return nil, err
	}
	chain, err := h.config.Ledger.ChainTo(state, afterEpoch, h.config.MaxChainBytes)
	if err != nil || chain.Latest.Header.Epoch <= lastEpoch {
		return chain, err
	}
	if chain.Latest, err = h.config.Catchup.Certificate(request.Context(), lastEpoch); err != nil {
		return nil, &statusError{http.StatusServiceUnavailable, err}
	}
	chain.Transitions = slices.DeleteFunc(chain.Transitions, func(transition certificate.Transition) bool {
		return transition.Certificate.Header.Epoch > lastEpoch
	})
	chain.Ancestry, err = state.History.Prove(afterEpoch, chain.Latest.Header)
	return chain, err
}

func parseEpochParameter(request *http.Request, name string) (uint64, error) {
	text := request.URL.Query().Get(name)
	epoch, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, newStatusError(http.StatusBadRequest, "parameter %s=%.40q must be an epoch number", name, text)
	}
	return epoch, nil
}
