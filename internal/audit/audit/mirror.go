package audit

import "github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"

// DescribeMirror returns what readers are told about the server.
func (s *ServerStatus) DescribeMirror() protocol.Mirror {
	return protocol.Mirror{ID: s.Key, Server: s.Index, Operator: s.OperatorIndex, URL: s.PublicURL, Verified: s.State == Verified, Link: s.Link}
}
