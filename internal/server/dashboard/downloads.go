package dashboard

import (
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/docs/manual"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/httpwire"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/webpage"
)

// mayBeTrusted is false for a server that is excluded, removed or not admitted. An unverified one may only be slow.
func mayBeTrusted(state audit.State) bool {
	return state == audit.Verified || state == audit.Unverified
}

// SelectDownloadURL returns the URL of a verified mirror, this one if possible. Otherwise it
// returns this mirror's if that may be trusted, and else "".
func SelectDownloadURL(ownURL string, ownState audit.State, snapshot *audit.Snapshot) string {
	if ownState == audit.Verified {
		return ownURL
	}
	for _, status := range snapshot.Servers {
		if status.State != audit.Verified {
			continue
		}
		if baseURL, err := trustfile.ParseServerURL(status.PublicURL); err == nil && baseURL != ownURL {
			return baseURL
		}
	}
	if mayBeTrusted(ownState) {
		return ownURL
	}
	return ""
}

// FindOwnState returns the state of the server with key. One that is not admitted counts as removed.
func FindOwnState(snapshot *audit.Snapshot, key signing.PublicKey) audit.State {
	if own := snapshot.Find(key); own != nil {
		return own.State
	}
	return audit.Removed
}

// FindReplacement reports whether this mirror must not offer itself, and then returns the result of SelectDownloadURL.
func FindReplacement(ownURL string, ownState audit.State, snapshot *audit.Snapshot) (baseURL string, isDistrusted bool) {
	if mayBeTrusted(ownState) {
		return "", false
	}
	return SelectDownloadURL(ownURL, ownState, snapshot), true
}

// formatManualCommand returns the manual's command for task, for the file or directory at path. query follows a file's URL.
func formatManualCommand(task, baseURL, path, query string) (string, error) {
	words, err := manual.FindCommand(task)
	directory := strings.TrimPrefix(path+"/", "/")
	inURL := strings.NewReplacer("URL", baseURL, "DIRECTORY/", httpwire.EscapePath(directory), "PATH", httpwire.EscapePath(path)+query)
	elsewhere := strings.NewReplacer("DIRECTORY/", directory, "OUTPUT", "download")
	for index, word := range words {
		if strings.HasPrefix(word, "URL") {
			words[index] = webpage.QuoteShell(inURL.Replace(word))
		} else {
			words[index] = webpage.QuoteShell(elsewhere.Replace(word))
		}
	}
	return strings.Join(words, " "), err
}
