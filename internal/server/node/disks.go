package node

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"syscall"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

// ControlDiskRoute takes a [DiskRequest] by POST, and prepares that directory. A reload then attaches it.
const ControlDiskRoute = "/control/disk"

// maxDiskRequestBytes exceeds the longest path.
const maxDiskRequestBytes = 64 << 10

// DiskRequest has the arguments of [objectstore.DiskSet.Prepare].
type DiskRequest struct {
	Directory string `json:"directory"`
	IsForced  bool   `json:"force"`
}

// CertifiedCapacity is what the membership says of a server's space. It is zero for a server that is no member.
type CertifiedCapacity struct {
	Server   string `json:"server"`
	Operator string `json:"operator"`
	// ServerBytes is 0 if the server has an equal part of OperatorBytes. OtherBytes totals the parts of the OtherCount other servers.
	ServerBytes   int64 `json:"server_bytes"`
	OperatorBytes int64 `json:"operator_bytes"`
	OtherBytes    int64 `json:"other_bytes"`
	OtherCount    int   `json:"other_count"`
}

func findCertifiedCapacity(members *membership.Membership, key signing.PublicKey) CertifiedCapacity {
	ownIndex, found := members.FindServer(key)
	if !found {
		return CertifiedCapacity{}
	}
	own := members.Servers[ownIndex]
	operator, indexes := members.Operators[own.OperatorIndex], members.ActiveServers(int(own.OperatorIndex))
	capacity := CertifiedCapacity{Server: own.Name, Operator: operator.Name, ServerBytes: own.CapacityBytes, OperatorBytes: operator.CapacityBytes}
	for _, index := range indexes {
		if index != ownIndex {
			capacity.OtherBytes += cmp.Or(members.Servers[index].CapacityBytes, operator.CapacityBytes/int64(len(indexes)))
			capacity.OtherCount++
		}
	}
	return capacity
}

func prepareDisk(request *http.Request, s *Services) (any, error) {
	var arguments DiskRequest
	err := json.NewDecoder(io.LimitReader(request.Body, maxDiskRequestBytes)).Decode(&arguments)
	if err == nil {
		err = s.Holdings.Disks().Prepare(arguments.Directory, arguments.IsForced)
	}
	switch {
	case errors.Is(err, backend.ErrForeign):
		return nil, refusalError{fmt.Errorf("%w; if no other server uses it, pass --force", err)}
	case errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS):
		return nil, refusalError{fmt.Errorf("%w; the server's user needs write access, and under systemd the directory must be in ReadWritePaths", err)}
	case err != nil:
		return nil, refusalError{err}
	}
	return struct{}{}, nil
}

// splitDiskLayout returns the part of storage that applies without a restart of the services, and the rest.
func splitDiskLayout(storage config.Storage) (objectstore.DiskLayout, config.Storage) {
	layout := objectstore.DiskLayout{Directories: storage.Disks, Draining: storage.DrainingDisks}
	storage.Disks, storage.DrainingDisks = nil, nil
	return layout, storage
}
