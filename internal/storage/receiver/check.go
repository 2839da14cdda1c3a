package receiver

import (
	"context"
	"net/url"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

// addsNoCopy reports whether an upload only asks about stored objects, which a full or draining server answers too.
func addsNoCopy(header protocol.UploadHeader, parameters url.Values) bool {
	return len(header.Included) == 0 && (parameters.Has(protocol.CheckParameter) || parameters.Has(protocol.StoredParameter))
}

// checkObjects answers [protocol.CheckParameter].
func (r *Receiver) checkObjects(ctx context.Context, objects []content.Object, parameters url.Values) (result protocol.UploadResult, err error) {
	if storage := r.config.Storage; parameters.Has(protocol.SpaceParameter) {
		if result.AvailableBytes = new(int64); !storage.RefusesUploads() && storage.CheckUploadSpace() == nil {
			*result.AvailableBytes = storage.Usage().AvailableBytes
		}
		return result, nil
	}
	result.Missing, err = findMissing(objects, func(object content.Object) (bool, error) {
		if err := ctx.Err(); err != nil {
			return false, err
		}
		return r.config.Storage.CheckOwnCopy(object)
	})
	return result, err
}

// findMissing returns the first index of each object for which isStored is false.
func findMissing(objects []content.Object, isStored func(content.Object) (bool, error)) (missing []uint32, _ error) {
	isSeen := make(map[content.Object]bool, len(objects))
	for index, object := range objects {
		if isSeen[object] {
			continue
		}
		isSeen[object] = true
		if ok, err := isStored(object); err != nil {
			return nil, err
		} else if !ok {
			missing = append(missing, uint32(index))
		}
	}
	return missing, nil
}
