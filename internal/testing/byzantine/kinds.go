package byzantine

import (
	"fmt"
	"slices"
	"strings"
)

// kind is a named cheat.
type kind struct {
	name, description string
	behaviors         []behavior
}

func newKind(name, description string, behaviors ...behavior) kind {
	return kind{name, description, behaviors}
}

var kinds = slices.Concat(listByteKinds(), listDropKinds(), []kind{
	newKind("receipt-without-storing", "deletes each upload after the publisher's spot check, and claims it", discardUploads, skipRepairs, claimAssignedShards),
	newKind("receipt-without-claiming", "the same, but claims only what it has", discardUploads, skipRepairs),
	newKind("receipt-failing-spot-check", "deletes each upload before it returns the receipt, and claims only what it has", discardUploadsAtOnce, skipRepairs),
	newKind("claim-all-shards", "claims every shard, and ignores a challenge that it cannot answer", skipRepairs, claimAllShards),
	newKind("outsource", "stores nothing, and fetches whatever it is asked for from other mirrors", skipRepairs, claimAssignedShards, outsourceFiles),
	newKind("false-repair", "reports each repair as nearly finished, and stores nothing", reportFalseRepairs),
	newKind("equivocate-inventory", "signs different inventories for different peers", equivocateAttestations(alterInventory, false)),
	newKind("equivocate-root", "signs different manifest roots for different peers", equivocateAttestations(alterRoot, false)),
	newKind("equivocate-inventory-incarnations", "the same with inventories, under two incarnations", equivocateAttestations(alterInventory, true)),
	newKind("equivocate-root-incarnations", "the same with roots, under two incarnations", equivocateAttestations(alterRoot, true)),
	newKind("equivocate-vote", "signs two prepares and two commits in each round", equivocateVotes),
	newKind("split-proposal", "proposes different headers to different voters", splitProposals),
	newKind("omit-file", "proposes, votes for and attests a manifest without the newest saved files", omitSavedFiles),
	newKind("false-accusation", "fails every honest server, and offers forged evidence", accuseHonestServers, offerEvidence(forgeEvidence)),
	newKind("collude", "fails every honest server, and passes every other cheat", accuseHonestServers, passAccomplices),
	newKind("forged-evidence", "offers altered statements of honest servers as evidence", offerEvidence(forgeEvidence)),
	newKind("replayed-evidence", "offers genuine statements of honest servers as evidence", offerEvidence(replayEvidence)),
	newKind("cross-archive-evidence", "offers evidence that is labelled with another archive", offerEvidence(relabelEvidence)),
	newKind("invalid-challenges", "challenges unknown files and chunks, and reports the answers as losses", sendInvalidChallenges),
	newKind("withhold-gossip", "spreads only its own attestations", withholdGossip),
	newKind("flood", "floods its peers with requests, attestations and malformed messages", floodPeers),
})

// linkKinds lie only about their network. They stay verified, and auditors correct what readers assume.
var linkKinds = []kind{
	newKind("false-region", "answers as if it were 200 ms further away than its certified region", delayAllAnswers),
	newKind("false-rate", "sends at a tenth of its certified link rate", limitRate(isContentRequest)),
	newKind("fast-for-auditors", "the same, except for reads that may be audits", limitRate(isCertainlyReader)),
}

var allKinds = slices.Concat(kinds, linkKinds)

func listByteKinds() []kind {
	var result []kind
	for _, way := range []struct {
		name                  string
		forReaders, forAudits behavior
	}{
		{"wrong", distortReads(isContentRequest, flipLastBit), distortProofs(flipLastBit)},
		{"shifted", distortReads(isContentRequest, shiftByOne), distortProofs(shiftByOne)},
		{"truncated", distortReads(isContentRequest, dropSecondHalf), distortProofs(dropSecondHalf)},
		{"trickled", trickleReads, delayResponses},
	} {
		result = append(result,
			newKind(way.name+"-bytes", "sends "+way.name+" bytes to readers and in responses to challenges", way.forReaders, way.forAudits),
			newKind(way.name+"-bytes-readers", "the same on its public URL only", way.forReaders))
	}
	return append(result, newKind("wrong-bytes-selective", "sends wrong bytes, except for a request by hash of at most 16 KiB", distortReads(isUnlikeAudit, flipLastBit)))
}

func listDropKinds() []kind {
	var result []kind
	for _, loss := range []struct {
		name, description string
		selection         dropSelection
	}{
		{"drop-files", "deletes a random 1% of its files", dropRandom},
		{"drop-smallest", "deletes the smallest 1% of its files", dropSmallest},
		{"drop-coldest", "deletes the least read 1% of its files", dropColdest},
		{"drop-parts", "lacks the last 2% of each file above 256 KiB", dropParts},
	} {
		result = append(result,
			newKind(loss.name, loss.description+", keeps claiming, and signs invented proofs", dropFiles(loss.selection, inventProofs)),
			newKind(loss.name+"-silent", "the same, but ignores a challenge that it cannot answer", dropFiles(loss.selection, staySilent)),
			newKind(loss.name+"-admit", "the same, but retracts what was sampled and claims it again", dropFiles(loss.selection, admitSampled)))
	}
	return result
}

func findKind(name string) (kind, error) {
	index := slices.IndexFunc(allKinds, func(candidate kind) bool { return candidate.name == name })
	if index < 0 {
		return kind{}, fmt.Errorf("unknown Byzantine kind %q; the kinds are %s", name, strings.Join(listNames(allKinds), ", "))
	}
	return allKinds[index], nil
}

// ValidateKind returns an error unless name is a kind of cheat.
func ValidateKind(name string) error {
	_, err := findKind(name)
	return err
}

// ListKinds returns the name of every kind of cheat that must end excluded or unverified.
func ListKinds() []string { return listNames(kinds) }

func listNames(kinds []kind) []string {
	names := make([]string, len(kinds))
	for index, kind := range kinds {
		names[index] = kind.name
	}
	return names
}

// DescribeKinds returns one line of help for each kind of cheat.
func DescribeKinds() string {
	var text strings.Builder
	for _, kind := range allKinds {
		fmt.Fprintf(&text, "  %-34s %s\n", kind.name, kind.description)
	}
	return text.String()
}
