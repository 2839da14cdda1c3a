package main

import (
	"cmp"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
)

const recoveredArchiveName = "recovered-archive.json"

// saveRecoveredArchive writes an archive file of the generation that server has started, and moves the user's
// remembered epoch there. A client at an epoch of the lost history cannot fetch one if that had other admins or voters.
func saveRecoveredArchive(server *localServer, recovery trustfile.RecoveryFile, path string) error {
	archive, err := trustfile.Load(server.config.ArchiveFile)
	if err = cmp.Or(err, checkOutputFile(path)); err != nil {
		return err
	}
	archive.Chain = certificate.Chain{Transitions: append(slices.Clone(recovery.BaseChain.Transitions), recovery.First), Latest: recovery.First.Certificate}
	if ownURL := server.config.Public.URL; !slices.Contains(archive.ServerURLs, ownURL) {
		archive.ServerURLs = append([]string{ownURL}, archive.ServerURLs[:min(len(archive.ServerURLs), trustfile.SuggestedURLCount)]...)
	}
	if err := archive.Save(path); err != nil {
		return err
	}
	follower, err := client.Open(path, client.Options{StateDirectory: findCacheDirectory(), IsOneCommand: true})
	if err != nil {
		return err
	}
	return follower.Close()
}
