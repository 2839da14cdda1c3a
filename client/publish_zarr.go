package client

import (
	"context"
	"fmt"
	"path"
	"slices"
)

// zarrMetadataNames mark a directory whose readers take a file that they cannot list for a chunk of fill values:
// an array of version 2, a group with consolidated metadata, and any node of version 3.
var zarrMetadataNames = []string{".zarray", ".zmetadata", "zarr.json"}

// checkOutsideZarrStore refuses to retire versions, which are at or under retiredPath, if a directory
// above that has Zarr metadata that is not retired, and had not ended when one of them was added.
func (c *Client) checkOutsideZarrStore(ctx context.Context, retiredPath string, versions []File) error {
	var metadataPaths []string
	for directory := retiredPath; directory != "."; {
		directory = path.Dir(directory)
		for _, name := range zarrMetadataNames {
			metadataPaths = append(metadataPaths, path.Join(directory, name))
		}
	}
	proof, err := c.lookupPaths(ctx, c.checkpoint().Header, metadataPaths, 0)
	if err != nil {
		return err
	}
	for _, entry := range slices.Backward(proof.entries) {
		isContemporary := func(version File) bool { return entry.IsLive() || version.AddedEpoch < entry.EndedEpoch() }
		if entry.AddedEpoch != 0 && !entry.IsRetired() && slices.ContainsFunc(versions, isContemporary) {
			return fmt.Errorf("%w: %q is part of the Zarr store %q, and some readers would replace its retired chunks with the fill value; "+
				"retire the whole store with -r, or pass --allow-partial-zarr", ErrInvalidArgument, retiredPath, path.Dir(entry.Path))
		}
	}
	return nil
}
