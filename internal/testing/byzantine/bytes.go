package byzantine

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

// distortion returns a damaged copy of data, which is not empty.
type distortion func(data []byte) []byte

func flipLastBit(data []byte) []byte {
	data = slices.Clone(data)
	data[len(data)-1] ^= 1
	return data
}

// shiftByOne returns the bytes from the offset after the requested one.
func shiftByOne(data []byte) []byte { return append(slices.Clone(data[1:]), ^data[len(data)-1]) }

func dropSecondHalf(data []byte) []byte { return data[:len(data)/2] }

// distortReads damages the selected public responses. net/http closes the connection after a body
// that is shorter than its Content-Length.
func distortReads(isSelected func(*http.Request) bool, distort distortion) behavior {
	return func(c *cheat) {
		c.publicWrappers = append(c.publicWrappers, editBodies(isSelected, func(_ context.Context, output http.ResponseWriter, data []byte) error {
			_, err := output.Write(distort(data))
			return err
		}))
	}
}

// isUnlikeAudit selects the reads that an auditor's plain 16 KiB check would not make.
func isUnlikeAudit(request *http.Request) bool {
	query, isObjectRequest := parseObjectRequest(request)
	return isContentRequest(request) && (!isObjectRequest || query.Path != "" || query.Span.Length > content.GroupSize)
}

// trickleReads sends the right bytes, one at a time.
func trickleReads(c *cheat) {
	c.publicWrappers = append(c.publicWrappers, editBodies(isContentRequest, func(ctx context.Context, output http.ResponseWriter, data []byte) error {
		for index := range data {
			_, err := output.Write(data[index : index+1])
			err = errors.Join(err, http.NewResponseController(output).Flush(), testnet.Sleep(ctx, trickleInterval))
			if err != nil {
				return err
			}
		}
		return nil
	}))
}
