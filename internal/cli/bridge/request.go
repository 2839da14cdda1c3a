package bridge

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"regexp"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

type request struct {
	ID        uint64      `json:"id"`
	ArchiveID client.Hash `json:"archive_id"`
	Operation string      `json:"operation"`
	Epoch     uint64      `json:"epoch"`
	Path      string      `json:"path"`
	// Tag is a tag of the directory Path.
	Tag string `json:"tag"`
	// IsUnconfirmed means that Epoch stands for the newest epoch, and that no server could confirm it.
	IsUnconfirmed bool `json:"unconfirmed"`
	// Offset and Length are those of [client.Range].
	Offset int64 `json:"offset"`
	Length int64 `json:"length"`
	// Paths takes the place of Path in an operation on many files. The other lists have one element for each.
	Paths []string `json:"paths"`
	// Starts and Ends are the bounds of Python slices.
	Starts []*int64 `json:"starts"`
	Ends   []*int64 `json:"ends"`
	// Destinations are absolute local paths. Without Paths it has one, for the directory Path.
	Destinations []string `json:"destinations"`
}

// hashReferencePattern matches a path that the client would parse as a hash without a leading slash.
var hashReferencePattern = regexp.MustCompile(`^(blake3|sha256):[^/]*$`)

func formatReference(path string) string { return hashReferencePattern.ReplaceAllString(path, "/$0") }

func (r request) convertMiss(err error) error {
	return client.Epoch{Number: r.Epoch, IsUnconfirmed: r.IsUnconfirmed}.ConvertMiss(err)
}

// entry describes a file or a directory, with the keys that fsspec defines.
type entry struct {
	Name         string      `json:"name"`
	Type         string      `json:"type"`
	Size         int64       `json:"size"`
	ModifiedUnix *int64      `json:"mtime,omitempty"`
	BLAKE3       client.Hash `json:"blake3,omitzero"`
	SHA256       client.Hash `json:"sha256,omitzero"`
}

func newFileEntry(file client.File) entry {
	return entry{file.Path, "file", file.Size, new(file.Modified.Unix()), file.BLAKE3, file.SHA256}
}

func newDirectoryEntry(name string) entry { return entry{Name: name, Type: "directory"} }

func (s Server) runRequest(ctx context.Context, r request, output responseWriter) error {
	if r.ArchiveID != s.Archive.ArchiveID() {
		return fmt.Errorf("the file system was opened for archive_id=%s, but its archive file has archive_id=%s", r.ArchiveID, s.Archive.ArchiveID())
	}
	encoder := json.NewEncoder(output)
	if r.Operation == "refresh" {
		epoch, err := s.Archive.FindNewestEpoch(ctx)
		if err == nil && epoch.IsUnconfirmed && epoch.FileCount == 0 {
			err = fmt.Errorf("%w; epoch=%d has no file", client.ErrUnconfirmed, epoch.Number)
		}
		if err != nil {
			return err
		}
		return encoder.Encode(epoch)
	}
	if r.Operation == "find_tag" {
		snapshot, err := s.Archive.OpenSnapshot(ctx, client.SnapshotOptions{Directory: r.Path, Tag: r.Tag})
		if errors.Is(err, client.ErrNotFound) { // Readers take "not found" for an absent file.
			err = fmt.Errorf("%w: %s; name a tag as DIRECTORY/NAME", client.ErrInvalidArgument, err.Error())
		}
		if err != nil {
			return err
		}
		return encoder.Encode(snapshot.Epoch())
	}
	if err := s.requireEpoch(ctx, r.Epoch); err != nil {
		return err
	}
	// A certificate that arrives during the operation would otherwise remove the mark from what it has already looked up.
	if s.Archive.Epoch().IsUnconfirmed {
		_, _ = s.Archive.SelectEpoch(ctx, r.Epoch) // It renews an expired mark. The operation reports any error.
		if err := output.frames.writeMarkIfUnconfirmed(); err != nil {
			return err
		}
	}
	return r.convertMiss(s.runOperation(ctx, r, output, encoder))
}

func (s Server) runOperation(ctx context.Context, r request, output responseWriter, encoder *json.Encoder) error {
	switch r.Operation {
	case "read":
		return s.readFile(ctx, r, output)
	case "read_many":
		return s.readRanges(ctx, r, output)
	case "save":
		return s.saveFiles(ctx, r, output)
	case "stat":
		return s.describePath(ctx, r, encoder)
	case "date":
		return s.describeDate(ctx, r, encoder)
	case "history":
		hasVersion, err := s.Archive.HasVersion(ctx, r.Path, r.Epoch)
		if err != nil {
			return err
		}
		return encoder.Encode(map[string]bool{"has_version": hasVersion})
	case "list", "walk":
		return s.listDirectory(ctx, r, encoder)
	default:
		return fmt.Errorf("%w: unknown operation=%q", client.ErrInvalidArgument, r.Operation)
	}
}

// requireEpoch returns nil once the client has verified epoch.
func (s Server) requireEpoch(ctx context.Context, epoch uint64) error {
	if epoch == 0 {
		return fmt.Errorf("%w: epoch=0 must be at least 1", client.ErrInvalidArgument)
	}
	if epoch <= s.Archive.Epoch().Number {
		return nil
	}
	newest, err := s.Archive.FindNewestEpoch(ctx)
	if err == nil && epoch > newest.Number {
		return fmt.Errorf("epoch=%d: %w: the newest epoch found is %d", epoch, client.ErrUnavailable, newest.Number)
	}
	return err
}

func (s Server) readFile(ctx context.Context, r request, output responseWriter) error {
	file, err := s.Archive.ResolveCached(ctx, formatReference(r.Path), r.Epoch)
	if err != nil {
		return err
	}
	selected := client.Range{Offset: r.Offset, Length: r.Length}
	if r.Offset >= file.Size { // As for a local file, a read past the end returns no bytes.
		_, err = s.Cache.ReadAt(ctx, file, nil, 0)
		return cmp.Or(err, output.writeSize(0))
	}
	_, length, err := selected.Clamp(file.Size)
	if err = cmp.Or(err, output.writeSize(length)); err == nil {
		_, err = s.Cache.ReadFile(ctx, file, selected, output)
	}
	return err
}

func (s Server) describePath(ctx context.Context, r request, encoder *json.Encoder) error {
	if r.Path == "" {
		return encoder.Encode(newDirectoryEntry(""))
	}
	file, resolveErr := s.Archive.Resolve(ctx, formatReference(r.Path), r.Epoch)
	if resolveErr == nil {
		return encoder.Encode(newFileEntry(file))
	}
	if !errors.Is(resolveErr, client.ErrNotFound) && !errors.Is(resolveErr, client.ErrRetired) {
		return resolveErr
	}
	for _, err := range s.Archive.List(ctx, r.Path, client.ListOptions{Epoch: r.Epoch, Recursive: true}) {
		if err == nil {
			return encoder.Encode(newDirectoryEntry(r.Path))
		}
		if !errors.Is(err, client.ErrNotFound) {
			return err
		}
	}
	return resolveErr
}

func (s Server) describeDate(ctx context.Context, r request, encoder *json.Encoder) error {
	file, err := s.Archive.Resolve(ctx, formatReference(r.Path), r.Epoch)
	if err != nil {
		return err
	}
	var dateUnix int64
	isReplacement := false
	for version, err := range s.Archive.ListVersionsUpTo(ctx, file, 0) {
		if err != nil {
			return err
		}
		dateUnix = manifest.ComputeVersionDate(version.Modified.Unix(), dateUnix, isReplacement)
		if version.AddedEpoch == file.AddedEpoch {
			return encoder.Encode(map[string]int64{"date": dateUnix})
		}
		isReplacement = true
	}
	return fmt.Errorf("%w: the versions of path=%q up to epoch=%d are not known yet", client.ErrUnavailable, file.Path, file.AddedEpoch)
}

func (s Server) listDirectory(ctx context.Context, r request, encoder *json.Encoder) error {
	for child, err := range s.Archive.List(ctx, r.Path, client.ListOptions{Epoch: r.Epoch, Recursive: r.Operation == "walk"}) {
		if err != nil {
			return err
		}
		next := newFileEntry(child.File)
		if child.IsDirectory() {
			next = newDirectoryEntry(path.Join(r.Path, child.Name))
		}
		if err := encoder.Encode(next); err != nil {
			return err
		}
	}
	return nil
}
