package main

import (
	"io"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

func TestPurgeKeepsTheBytesOfARestorableVersion(t *testing.T) {
	archive := membershiptest.NewFormat1(1, 1)
	f := attachReaderFixture(t, apitest.StartArchive(t, archive))
	f.Publish(map[string][]byte{"survey/results": {1}, "survey/personal": {2}, "copy": {1}})
	replacement := changesettest.Put(f.Source.Tree(), "survey/results", []byte{3})
	replacement.Reason = "replaced"
	f.Source.Apply(replacement)
	f.Source.Retire("withdrawn", "survey/personal", "copy")
	f.checkNoError(trustfile.SaveKey("publisher.key", archive.PublisherKey))
	restorableID := content.DescribeBytes([]byte{1}).ID.String()
	checkPaths := func() {
		output := f.run(exitSuccess, "admin", "purge", "survey", "--dry-run")
		f.checkContains(output, content.DescribeBytes([]byte{2}).ID.String())
		if strings.Contains(output, restorableID) {
			t.Errorf("the purge of a directory lists a restorable version:\n%s", output)
		}
		f.checkContains(f.run(exitFailure, "admin", "purge", "copy", "--dry-run"), "restorable at survey/results")
	}
	checkPaths()
	f.checkContains(f.run(exitSuccess, "admin", "purge", "blake3:"+restorableID, "--dry-run"), restorableID)
	upgrade := membership.SignedChange{Change: membership.Change{Kind: membership.UpgradeFormat, Format: 4, LastValidEpoch: changesettest.NeverExpires}}
	f.Source.Advance(changeset.Change{Membership: new(upgrade.Endorse(archive.ID, archive.AdminKey))})
	checkPaths()
	f.checkContains(f.run(exitFailure, "admin", "purge", "blake3:"+restorableID, "--dry-run"), "retire that first")
	f.checkContains(f.run(exitSuccess, "retire", "survey/results", "--reason", "test", "--key", "publisher.key", "--dry-run"), "Restorable versions that are retired with them: 1")
}

func TestSubmittedPurgeNamesBytesThatWerePublishedAgain(t *testing.T) {
	f := newReaderFixture(t, 1)
	f.Publish(map[string][]byte{"personal": {1}})
	f.Source.Retire("withdrawn", "personal")
	f.run(exitSuccess, "admin", "purge", "personal", "--output", "purge.json")
	f.run(exitSuccess, "change", "submit", "purge.json", "--dry-run")
	f.Publish(map[string][]byte{"appendix": {1}})
	f.checkContains(f.run(exitFailure, "change", "submit", "purge.json", "--dry-run"), "readable at appendix")
}

func TestSubmittedPurgeKeepsAVersionThatWasReplacedAfterTheDraft(t *testing.T) {
	f := attachReaderFixture(t, apitest.StartArchive(t, membershiptest.NewFormat1(1, 1)))
	f.Publish(map[string][]byte{"personal/first": {1}, "personal/second": {2}})
	f.Source.Retire("withdrawn", "personal/first", "personal/second")
	f.run(exitSuccess, "admin", "purge", "personal", "--output", "purge.json")
	f.Publish(map[string][]byte{"appendix": {1}})
	replacement := changesettest.Put(f.Source.Tree(), "appendix", []byte{3})
	replacement.Reason = "replaced"
	f.Source.Apply(replacement)
	f.checkContains(f.run(exitFailure, "change", "submit", "purge.json", "--dry-run"), "restorable at appendix")
	f.run(exitSuccess, "admin", "purge", "blake3:"+content.DescribeBytes([]byte{1}).ID.String(), "--output", "hash.json")
	f.run(exitSuccess, "change", "submit", "hash.json", "--dry-run")
}

func TestVersionsShowsAPurgeOfFormat1(t *testing.T) {
	archive := membershiptest.NewFormat1(1, 1)
	f := attachReaderFixture(t, apitest.StartArchive(t, archive))
	f.Publish(map[string][]byte{"first": {1}, "second": {2}})
	f.Source.Retire("withdrawn", "first", "second")
	purge := membership.SignedChange{Change: membership.Change{Kind: membership.PurgeObjects, LastValidEpoch: changesettest.NeverExpires}}
	purge.Change.IDs = append(purge.Change.IDs, content.DescribeBytes([]byte{1}).ID)
	f.Source.Advance(changeset.Change{Membership: new(purge.Endorse(archive.ID, archive.AdminKey))})
	for path, expected := range map[string]string{"first": `"purged"`, "second": `"retired"`} {
		f.checkContains(f.run(exitSuccess, "versions", path, "--json"), expected)
	}
}

func TestRepeatedPurgeIsDraftedAndAnEarlierOneIsNotItsEffect(t *testing.T) {
	f := newOwnerFixture(t)
	f.Publish(map[string][]byte{"personal": {10}, "other": {11}})
	epoch := f.Source.Current().Header.Epoch
	f.Source.Retire("personal data", "personal", "other")
	f.Source.Purge("personal", epoch)
	f.run(exitSuccess, "admin", "purge", "personal", "--output", "purge.json")
	f.Source.Purge("other", epoch)
	f.checkContains(f.run(exitFailure, "change", "submit", "purge.json", "--dry-run"), "revision")
}

func TestKnownIssueContentThatWasOnlyStagedCannotBePurged(t *testing.T) {
	f, data := newOwnerFixture(t), []byte("private")
	f.Source.Stage("publish private/", changesettest.Add("private/a", data))
	exitCode := runCommandLine(t.Context(), []string{"admin", "purge", "blake3:" + content.DescribeBytes(data).ID.String(), "--dry-run"}, io.Discard, io.Discard)
	knownissue.ExpectFailure(t, exitCode == exitSuccess, "admin purge of a staged hash has exitCode=%d", exitCode)
}
