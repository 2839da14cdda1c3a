package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// maxPurgedPathBytes bounds the paths of one purge, so that it fits a change set and a change file.
const maxPurgedPathBytes = 2 << 20

// purgePartCount is the number of versions whose contents are located together.
const purgePartCount = 4096

var errAlreadyPurged = errors.New("every retired version is already purged")

func newPurgeCommand(global *globalOptions) *cobra.Command {
	draft := &purgeDraft{isListed: map[manifest.Key]bool{}, repeated: map[client.Hash]client.File{}}
	command := attachDraftFlow(global, &cobra.Command{
		Use: "purge REFERENCE...", Short: "Delete the bytes of retired files before the retention period ends", Args: cobra.MinimumNArgs(1),
		Long: `
A reference is a file, a directory or a hash, and covers each of its retired versions. Every server
that is online deletes the bytes within a minute, except from an adopted tree: the report names the
servers that have one. It needs the admins, and cannot be undone. A repeated purge also deletes the
copies that an unfinished publish has uploaded since.
In an archive of format 1, the deletion of a new file takes up to 17 hours.`,
		Example: "  mirrormesh admin purge surveys/2026/raw --key admin.key",
	}, draft.build)
	runFlow := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		err := runFlow(command, arguments)
		if errors.Is(err, errAlreadyPurged) {
			report := changeReport{Description: []string{}, Certified: true, Epoch: draft.archive.Epoch().Number}
			report.AdoptingServers = draft.adoptingServers
			return global.printResult(command, report, func(output io.Writer) {
				printAdoptingServers(output, report.AdoptingServers)
				printLine(output, "Already purged. Certified as of epoch %d", report.Epoch)
			})
		}
		if err == nil && draft.isFull {
			return fmt.Errorf("one purge covers only these %d versions; repeat the command for the rest once it is certified", len(draft.versions))
		}
		return err
	}
	return command
}

// purgeDraft collects the versions of one purge.
type purgeDraft struct {
	changeContext
	versions  []membership.PurgedVersion
	isListed  map[manifest.Key]bool
	pathBytes int
	// repeated has the newest version of each content that is already purged.
	repeated map[client.Hash]client.File
	// restorable has a restorable version of each content. No publisher has retired such a version.
	restorable map[client.Hash]client.File
	// adoptingServers is set if there is nothing to submit.
	adoptingServers []string
	// isFull is set once a version has been left for a further purge.
	isFull bool
}

func (d *purgeDraft) build(state changeContext, references []string) (membership.Change, error) {
	d.changeContext = state
	change := membership.Change{Kind: membership.PurgeObjects}
	var err error
	if d.restorable, err = d.loadRestorableVersions(0); err != nil {
		return change, err
	}
	for _, reference := range references {
		if err := d.addReference(reference); err != nil {
			return change, err
		}
	}
	if d.members.HasFormat(2) && !d.isFull {
		d.addRepeatedVersions()
	}
	if len(d.versions) == 0 {
		d.adoptingServers, err = d.listAdoptingServers()
		return change, cmp.Or(err, errAlreadyPurged)
	}
	if d.members.HasFormat(2) {
		change.Versions = d.versions
		return change, nil
	}
	printLine(d.command.ErrOrStderr(), "warning: until `mirrormesh admin upgrade`, servers delete a recently uploaded file only when its receipts expire")
	for _, version := range d.versions {
		if !slices.Contains(change.IDs, version.ID) {
			change.IDs = append(change.IDs, version.ID)
		}
	}
	return change, nil
}

// addRepeatedVersions purges contents again, since only that voids the pins of a later upload with --allow-purged, which no
// manifest shows. Those purged longest ago come first, so that repeated commands cover any number.
func (d *purgeDraft) addRepeatedVersions() {
	repeated := slices.SortedFunc(maps.Values(d.repeated), func(a, b client.File) int {
		return cmp.Or(cmp.Compare(a.PurgedEpoch, b.PurgedEpoch), cmp.Compare(a.Path, b.Path), cmp.Compare(a.AddedEpoch, b.AddedEpoch))
	})
	for index, file := range repeated {
		if d.addVersions(file); d.isFull {
			printLine(d.command.ErrOrStderr(), "warning: %d contents that are already purged do not fit; if a publish has uploaded them since, repeat the command", len(repeated)-index)
			break
		}
	}
	d.isFull = false
}

// listAdoptingServers names each server that has attested an adopted tree.
func (c changeContext) listAdoptingServers() (names []string, _ error) {
	servers, err := c.archive.FetchServers(c.command.Context())
	for _, server := range servers {
		if server.HasAdoptedTree {
			names = append(names, fmt.Sprintf("%s (%s)", server.Name, server.Operator))
		}
	}
	return names, err
}

func printAdoptingServers(output io.Writer, names []string) {
	if len(names) > 0 {
		printLine(output, "The bytes may remain in the adopted trees of these servers, which only their operators can modify. 'mirrormesh doctor' there names the files:")
	}
	for _, name := range names {
		printLine(output, "  %s", name)
	}
}

// loadRestorableVersions returns, for each content, a restorable version that was replaced after afterEpoch.
func (c changeContext) loadRestorableVersions(afterEpoch uint64) (map[client.Hash]client.File, error) {
	restorable := map[client.Hash]client.File{}
	if !c.archive.MayHaveRestorableVersions() {
		return restorable, nil
	}
	files, err := listRestorableVersions(c.command.Context(), c.archive, "")
	for _, file := range files {
		if file.RetiredEpoch > afterEpoch {
			restorable[file.BLAKE3] = file
		}
	}
	return restorable, err
}

// addReference adds the retired versions of reference whose content no readable or restorable version has, and warns of
// the others. It fails if that leaves none, and some bytes are kept.
func (d *purgeDraft) addReference(reference string) error {
	var findings purgeFindings
	// Purged versions rarely need another purge, so only the last of the commands for a large directory locates them.
	err := d.addSelectedVersions(reference, false, &findings)
	if err == nil && findings.hasPurged && !d.isFull {
		err = d.addSelectedVersions(reference, true, &findings)
	}
	if err != nil {
		return err
	}
	return d.reportKeptVersions(fmt.Sprintf("%q", reference), findings.kept, findings.hasPurgeable || d.isFull)
}

// purgeFindings describes the versions of one reference that have been examined.
type purgeFindings struct {
	kept                    []client.File
	hasPurgeable, hasPurged bool
}

// addSelectedVersions examines the retired versions of reference that are purged or not, as isPurged says, until the change is full.
func (d *purgeDraft) addSelectedVersions(reference string, isPurged bool, findings *purgeFindings) error {
	var part []client.File
	notFoundErr := fmt.Errorf("path %q: %w", reference, client.ErrNotFound)
	for version, err := range d.listVersions(reference) {
		switch notFoundErr = nil; {
		case err != nil || d.isFull:
			return err
		case version.RetiredEpoch == 0 && !isPurged:
			findings.kept = append(findings.kept, version.File)
		case version.RetiredEpoch == 0 || version.Size == 0:
		case d.isPurged(version.File) != isPurged:
			findings.hasPurged = true
		default:
			part = append(part, version.File)
		}
		if len(part) == purgePartCount {
			if err := d.addRetiredVersions(reference, part, findings); err != nil {
				return err
			}
			part = part[:0]
		}
	}
	return cmp.Or(notFoundErr, d.addRetiredVersions(reference, part, findings))
}

func (d *purgeDraft) addRetiredVersions(reference string, retired []client.File, findings *purgeFindings) error {
	located, err := d.archive.LocateContents(d.command.Context(), retired)
	if err != nil {
		return err
	}
	// Format 1 cannot retire a restorable version, so its hash purges it.
	keepsRestorable := d.members.HasFormat(2) || !isHashReference(reference)
	for index, file := range retired {
		restorable, isRestorable := d.restorable[file.BLAKE3]
		switch newest := located[index]; {
		case newest.RetiredEpoch == 0:
			findings.kept = append(findings.kept, newest)
		case isRestorable && keepsRestorable && !d.isPurged(newest):
			findings.kept = append(findings.kept, restorable)
		case !d.isPurged(file):
			findings.hasPurgeable = true
			d.addVersions(file, newest) // A lookup by hash then proves the purge.
		case !d.isPurged(newest): // The bytes were published again after their purge.
			findings.hasPurgeable = true
			d.addVersions(newest)
		default:
			d.repeated[newest.BLAKE3] = newest
		}
	}
	return nil
}

// reportKeptVersions names the versions that keep the bytes of subject: in a warning if hasPurgeable is set, and otherwise in an error.
func (c changeContext) reportKeptVersions(subject string, kept []client.File, hasPurgeable bool) error {
	switch {
	case len(kept) == 0:
	case hasPurgeable:
		printVersionSample(c.command.ErrOrStderr(), "warning: files that are not retired, and whose bytes are kept", kept)
	case kept[0].RetiredEpoch == 0:
		return fmt.Errorf("the content of %s is readable at %s; retire that first", subject, formatVersion(kept[0]))
	case c.members.HasFormat(2):
		return fmt.Errorf("the content of %s is restorable at %s; retire that first", subject, formatVersion(kept[0]))
	default:
		return fmt.Errorf("the content of %s is restorable at %s; to purge it anyway, name blake3:%s", subject, formatVersion(kept[0]), kept[0].BLAKE3)
	}
	return nil
}

// checkPurge reports the bytes of a drafted purge that have been published again since.
func (c changeContext) checkPurge(change membership.Change) error {
	var contents []client.File
	for _, id := range change.IDs {
		contents = append(contents, client.File{BLAKE3: id})
	}
	for _, version := range change.Versions {
		contents = append(contents, client.File{BLAKE3: version.ID})
	}
	located, err := c.archive.LocateContents(c.command.Context(), contents)
	if err != nil {
		return err
	}
	if err := c.checkReplacedSinceDraft(change, located); err != nil {
		return err
	}
	kept := slices.DeleteFunc(located, func(file client.File) bool { return file.AddedEpoch == 0 || file.RetiredEpoch != 0 })
	return c.reportKeptVersions("the purge", kept, len(kept) < len(contents))
}

// checkReplacedSinceDraft refuses a purge of contents if one has become restorable after the draft. Servers
// keep only readable bytes. A version that was restorable before the draft was named by its hash.
func (c changeContext) checkReplacedSinceDraft(change membership.Change, contents []client.File) error {
	if len(contents) == 0 {
		return nil
	}
	draftEpoch := change.LastValidEpoch - min(change.LastValidEpoch, membership.DraftValidEpochCount)
	restorable, err := c.loadRestorableVersions(draftEpoch)
	if err != nil {
		return err
	}
	for _, file := range contents {
		version, isRestorable := restorable[file.BLAKE3]
		if isRestorable && file.RetiredEpoch != 0 && c.members.FindPurgeEpoch(file.BLAKE3, file.RetiredEpoch, file.PurgedEpoch) == 0 {
			return c.reportKeptVersions("the purge", []client.File{version}, false)
		}
	}
	return nil
}

func isHashReference(reference string) bool { return escapedPathPattern.MatchString("/" + reference) }

func (d *purgeDraft) isPurged(file client.File) bool {
	return d.members.FindPurgeEpoch(file.BLAKE3, file.RetiredEpoch, file.PurgedEpoch) != 0
}

// listVersions returns the versions of reference.
func (d *purgeDraft) listVersions(reference string) iter.Seq2[client.Version, error] {
	ctx := d.command.Context()
	if !isHashReference(reference) && reference != "" {
		return d.archive.Versions(ctx, unescapePath(reference), true)
	}
	return func(yield func(client.Version, error) bool) {
		file, err := resolveRetiredOrReadable(ctx, d.archive, reference)
		yield(client.Version{File: file}, err)
	}
}

func resolveRetiredOrReadable(ctx context.Context, archive *client.Client, reference string) (client.File, error) {
	file, err := archive.Resolve(ctx, reference, 0)
	if retired, isRetired := errors.AsType[*client.RetiredError](err); isRetired {
		return retired.File, nil
	}
	return file, err
}

// addVersions adds all of files, or none if the change is full.
func (d *purgeDraft) addVersions(files ...client.File) {
	if len(d.versions)+len(files) > membership.MaxPurgedVersionCount || d.pathBytes > maxPurgedPathBytes {
		d.isFull = true
		return
	}
	for _, file := range files {
		if !d.isListed[getVersionKey(file)] {
			d.isListed[getVersionKey(file)] = true
			d.pathBytes += len(file.Path)
			d.versions = append(d.versions, membership.PurgedVersion{Path: file.Path, AddedEpoch: file.AddedEpoch, ID: file.BLAKE3})
		}
	}
}
