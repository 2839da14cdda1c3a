package holdings

import (
	"context"
	"errors"
	"net/url"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

// checkObjects answers [protocol.CheckParameter]. It records each damaged copy, so that repair begins.
func (s *Service) checkObjects(ctx context.Context, objects []content.Object) (result protocol.UploadResult, _ error) {
	isSeen := make(map[content.Object]bool, len(objects))
	for index, object := range objects {
		if err := ctx.Err(); err != nil {
			return protocol.UploadResult{}, err
		}
		if isSeen[object] {
			continue
		}
		isSeen[object] = true
		err := s.store.NewBatch().AddStored(object) // A batch without a new file needs no commit.
		if errors.Is(err, objectstore.ErrDamaged) || errors.Is(err, objectstore.ErrNotFound) {
			result.Missing = append(result.Missing, uint32(index))
		} else if err != nil {
			return protocol.UploadResult{}, err
		}
		if errors.Is(err, objectstore.ErrDamaged) {
			s.logFailure("record a lost object", s.recordLoss(object.ID, err))
		}
	}
	return result, nil
}

// addsNoCopy reports whether an upload only asks about stored objects, which a full or draining server answers too.
func addsNoCopy(header protocol.UploadHeader, parameters url.Values) bool {
	return len(header.Included) == 0 && (parameters.Has(protocol.CheckParameter) || parameters.Has(protocol.StoredParameter))
}
