package protocol

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// UploadRoute takes a POST whose body is [EncodeUploadHeader] followed by the bytes of the
	// included objects, in order. Status 200 carries an encoded [UploadResult]. Any other status
	// carries a line of text: 400 malformed or wrong bytes, 403 not signed by a publisher for this
	// server, 409 LastValidEpoch out of range, 503 busy or not ready, 507 full or draining.
	UploadRoute = "/v1/uploads"
	// DrainingMessage is the text with status 507 from a draining server.
	DrainingMessage = "server is draining"
	// RenewParameter in the query of an upload lets a server sign again for a list of objects
	// that it has recently checked, without hashing them again.
	RenewParameter = "renew"
	// CheckParameter in the query of an upload without included objects only asks for UploadResult.Missing,
	// which may be empty. The server verifies its copies, and pins and signs nothing. It may be full or draining.
	CheckParameter = "check"
	// SpaceParameter makes a request with CheckParameter ask only for UploadResult.AvailableBytes.
	SpaceParameter = "space"
	// MaxFullyCheckedSize is the size above which a server verifies only a sample of an object for CheckParameter.
	MaxFullyCheckedSize = 4 << 20
	// StoredParameter in the query of an upload without included objects lets a server that is full or
	// draining sign for the objects that it stores. The receipt is for a restoration.
	StoredParameter = "stored"
	// UploadIDParameter in the query of an upload has a random value of at most MaxUploadIDLength bytes.
	UploadIDParameter = "id"
	// MaxUploadIDLength bounds that value.
	MaxUploadIDLength = 64
	// ProgressParameter with such a value makes a POST without a body ask how many bytes of that upload's
	// body the server has read. The answer is an encoded integer, which is 0 if the upload is not in progress.
	ProgressParameter = "progress"
	// JobParameter with such a value makes a POST without a body ask for the result of an offer with sources.
	// The answer comes when there is one, or after half a second. An unknown value gets status 409.
	JobParameter = "job"
	// CancelParameter with JobParameter ends the fetch first. The server keeps what it has.
	CancelParameter = "cancel"
	// MaxUploadSources is the largest number of sources of one object.
	MaxUploadSources = 6
	// MaxUploadObjects is the largest number of objects in one offer.
	MaxUploadObjects = 5000
	// MaxUploadHeaderSize bounds an encoded [UploadHeader], in bytes.
	MaxUploadHeaderSize = 512 << 10
	// MaxUploadResultSize bounds an encoded [UploadResult], in bytes.
	MaxUploadResultSize = 32 << 10
)

// UploadOffer is a publisher's request that one server store some objects.
type UploadOffer struct {
	// Server is the addressee, so that nobody can replay the offer to fill other servers.
	Server signing.PublicKey `cbor:"1,keyasint"`
	// LastValidEpoch is that of the receipt. It is above the server's epoch, by at most twice
	// the policy's ValidEpochCount.
	LastValidEpoch uint64 `cbor:"2,keyasint"`
	// Objects is the list that the receipt covers, in this order. It may repeat an object.
	Objects []content.Object `cbor:"3,keyasint"`
	// AllowsPurged accepts objects that the admins have purged. It needs format 2.
	AllowsPurged bool `cbor:"4,keyasint,omitempty"`
	// Condition is that of the receipt. It lets the server release its pin as soon as the save is decided.
	Condition changeset.Condition `cbor:"5,keyasint,omitzero"`
	// Sources is empty if the publisher sends the bytes. Otherwise it has, for each object, the indexes
	// in the membership of the servers from which to fetch it, the preferred one first.
	Sources [][]uint32 `cbor:"6,keyasint,omitempty"`
}

// DescribeReceipt returns the statement that a server signs for o.
func (o UploadOffer) DescribeReceipt() changeset.Receipt {
	return changeset.Receipt{LastValidEpoch: o.LastValidEpoch, ObjectsHash: changeset.HashObjects(o.Objects), Condition: o.Condition}
}

// MessageType implements [signing.Message].
func (UploadOffer) MessageType() string { return "upload-offer/1" }

// UploadHeader starts the body of an upload.
type UploadHeader struct {
	Offer signing.Signed[UploadOffer] `cbor:"1,keyasint"`
	// Included lists, in ascending order, the indexes of the objects whose bytes follow. A
	// publisher includes a small upload at once, and otherwise only what is reported missing.
	Included []uint32 `cbor:"2,keyasint,omitempty"`
	// Offsets repeats UploadResult.Offsets. The bytes of such an object start at its offset.
	Offsets map[uint32]int64 `cbor:"3,keyasint,omitempty"`
}

// UploadResult has one of Missing, Receipt, Purged and ReceivedBytes.
type UploadResult struct {
	// Missing lists, in ascending order, the indexes of the objects that the server still needs.
	// It names a repeated object once. The server keeps the others, so the publisher repeats the
	// offer with these included.
	Missing []uint32 `cbor:"1,keyasint,omitempty"`
	// Receipt is the server's signature of [UploadOffer.DescribeReceipt], made after every object was checked, synced and pinned.
	Receipt *signing.Signature `cbor:"2,keyasint,omitempty"`
	// Offsets holds, by index, the length of each missing object that an interrupted upload delivered.
	Offsets map[uint32]int64 `cbor:"3,keyasint,omitempty"`
	// Purged lists the indexes of purged objects. The server has stored none of them.
	Purged []uint32 `cbor:"4,keyasint,omitempty"`
	// ReceivedBytes is the progress of a server that is still fetching from the sources of the offer.
	ReceivedBytes *int64 `cbor:"5,keyasint,omitempty"`
	// IsDiskBusy accompanies ReceivedBytes while the server hashes stored copies or syncs new ones.
	IsDiskBusy bool `cbor:"6,keyasint,omitempty"`
	// AvailableBytes is the space for new objects, which is 0 on a full or draining server.
	AvailableBytes *int64 `cbor:"7,keyasint,omitempty"`
}

// EncodeUploadHeader returns the length of header's encoding, as 4 big-endian bytes, and the encoding.
func EncodeUploadHeader(header UploadHeader) []byte {
	encoded := signing.Encode(header)
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(encoded))), encoded...)
}

// ReadUploadHeader reads exactly the output of [EncodeUploadHeader] from body.
func ReadUploadHeader(body io.Reader) (UploadHeader, error) {
	var length uint32
	if err := binary.Read(body, binary.BigEndian, &length); err != nil {
		return UploadHeader{}, fmt.Errorf("read upload header length: %w", err)
	}
	if length > MaxUploadHeaderSize {
		return UploadHeader{}, fmt.Errorf("read upload header: length=%d must be at most %d", length, MaxUploadHeaderSize)
	}
	// The buffer grows with the bytes received, so an idle connection does not hold length bytes.
	encoded, err := io.ReadAll(io.LimitReader(body, int64(length)))
	if err == nil && len(encoded) < int(length) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return UploadHeader{}, fmt.Errorf("read upload header: length=%d: %w", length, err)
	}
	return signing.Decode[UploadHeader](encoded)
}

// Verify checks the offer's signature and limits, and the included indexes. It does not check
// that the signer is a publisher.
func (h UploadHeader) Verify(archiveID signing.Hash) (UploadOffer, error) {
	offer, err := h.Offer.Verify(archiveID)
	if err != nil {
		return UploadOffer{}, err
	}
	if len(offer.Objects) == 0 || len(offer.Objects) > MaxUploadObjects {
		return UploadOffer{}, fmt.Errorf("verify upload: objectCount=%d must be from 1 to %d", len(offer.Objects), MaxUploadObjects)
	}
	if offer.Condition != (changeset.Condition{}) {
		if err := manifest.ValidatePath(offer.Condition.Path); err != nil {
			return UploadOffer{}, fmt.Errorf("verify upload: condition: %w", err)
		}
	}
	for index, object := range offer.Objects {
		if err := object.Validate(); err != nil {
			return UploadOffer{}, fmt.Errorf("verify upload: object %d: %w", index, err)
		}
	}
	if err := h.checkSources(offer); err != nil {
		return UploadOffer{}, err
	}
	for position, index := range h.Included {
		if index >= uint32(len(offer.Objects)) || (position > 0 && index <= h.Included[position-1]) {
			return UploadOffer{}, fmt.Errorf("verify upload: included index=%d must be ascending and less than objectCount=%d", index, len(offer.Objects))
		}
	}
	for index, offset := range h.Offsets {
		if index >= uint32(len(offer.Objects)) || offset <= 0 || offset >= offer.Objects[index].Size {
			return UploadOffer{}, fmt.Errorf("verify upload: offset=%d must be inside the object with index=%d", offset, index)
		}
	}
	return offer, nil
}

func (h UploadHeader) checkSources(offer UploadOffer) error {
	if len(offer.Sources) > 0 && (len(offer.Sources) != len(offer.Objects) || len(h.Included) > 0) {
		return fmt.Errorf("verify upload: an offer with sources needs them for each of objectCount=%d objects, and includes none", len(offer.Objects))
	}
	for index, sources := range offer.Sources {
		if len(sources) > MaxUploadSources {
			return fmt.Errorf("verify upload: object %d: sourceCount=%d must be at most %d", index, len(sources), MaxUploadSources)
		}
	}
	return nil
}
