package node

import (
	"context"
	"encoding/json"
	"io"
	"net/http"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/catchup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/merge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// The control routes of `mirrormesh recover`. Each takes a POST of the argument of a method of [catchup.Recoverer], or of [merge.Choices], as JSON.
const (
	ControlRecoverDraftRoute  = "/control/recover/draft"
	ControlRecoverSignRoute   = "/control/recover/sign"
	ControlRecoverAcceptRoute = "/control/recover/accept"
	ControlRecoverMergeRoute  = "/control/recover/merge-plan" // A command of an earlier release would misread the plan.
)

// controlHandler returns the JSON value of an authorized request to the running services.
type controlHandler func(*http.Request, *Services) (any, error)

// refusalError is answered with status 409, since repeating the request does not help.
type refusalError struct{ error }

// listRecoverRoutes returns the handlers of the server with key, by pattern.
func listRecoverRoutes(key signing.PrivateKey, planMerge func(context.Context, mergeTarget, merge.Choices) (merge.Plan, error)) map[string]controlHandler {
	accept := func(recoverer catchup.Recoverer, _ context.Context, request catchup.AcceptRequest) (string, error) {
		return recoverer.Accept(request)
	}
	return map[string]controlHandler{
		"POST " + ControlRecoverDraftRoute:  newRecoverHandler(key, catchup.Recoverer.Draft),
		"POST " + ControlRecoverSignRoute:   newRecoverHandler(key, catchup.Recoverer.Sign),
		"POST " + ControlRecoverAcceptRoute: newRecoverHandler(key, accept),
		"POST " + ControlRecoverMergeRoute: func(request *http.Request, s *Services) (any, error) {
			choices, err := decodeRecoverArgument[merge.Choices](request)
			if err != nil {
				return nil, err
			}
			if err := s.Catchup.CheckHalted(); err != nil {
				return nil, refusalError{err}
			}
			return planMerge(request.Context(), s.getMergeTarget(), choices)
		},
	}
}

func decodeRecoverArgument[Argument any](request *http.Request) (argument Argument, err error) {
	err = json.NewDecoder(io.LimitReader(request.Body, trustfile.MaxRecoveryFileBytes)).Decode(&argument)
	return argument, err
}

func newRecoverHandler[Request, Result any](key signing.PrivateKey, run func(catchup.Recoverer, context.Context, Request) (Result, error)) controlHandler {
	return func(request *http.Request, s *Services) (any, error) {
		argument, err := decodeRecoverArgument[Request](request)
		if err != nil {
			return nil, err
		}
		return runReportingTask(request.Context(), s, func(ctx context.Context) (Result, error) {
			result, err := run(catchup.NewRecoverer(s.Catchup, key), ctx, argument)
			if err != nil && ctx.Err() == nil {
				err = refusalError{err}
			}
			return result, err
		})
	}
}
