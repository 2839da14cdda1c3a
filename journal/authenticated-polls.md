# Who counts in a client's poll

Testers, who are models, showed four ways in which one mirror decided a poll: a [stray field](bugs/stray-location-wins-poll.md),
[aliases in its holder map](bugs/holder-map-fills-poll.md), [false operator indexes](bugs/one-operator-poses-as-three.md), and a
[checkpoint with one voter](bugs/one-voter-polls-one-mirror.md). The poll counted and ranked by values that the answering server chose.

| Option | Result |
|---|---|
| Count distinct seeds | Fails if one operator has three URLs in the archive file, and sends every miss to the seeds |
| Count the URLs of signed attestations | A server may attest any URL, and a new client would first download the attestations |
| Count keys of the checkpoint's voters | Needs no membership, but most servers do not vote |
| **A signed statement over a nonce, the query, the epoch and the location** | Chosen. A relayed statement is harmless: it is an honest server's fresh answer |

Released programs refuse unknown keys, so the nonce is a URL parameter and only a request with one gets the new key. An earlier server ignores it and
does not sign. Its answer counts only if the user supplied its URL, and the client then asks all seeds at once.

The highest verified epoch wins. A location used to outrank a newer epoch, because nothing proves that a hash has none. That also let a cut-off server's
live location beat a confirmed retirement. Such a location is now looked up again in the newest epoch.

**Cost.** One signature and one verification for each answer. A client whose cached membership lacks a signer fetches the membership from it, which
for a new client of a grown archive is one more round trip. Until servers are upgraded, each poll goes to up to 32 seeds, [waits 0.25 s or more](bugs/released-servers-slow-every-miss.md) for a silent
one, and gets no routing hints. [confirmation.md](confirmation.md) has measured times.

**Left.** If no honest server answers within 3 s of a liar, the liar decided. One server still answers the lookup of a live file.

**Later.** Only the absence of a hash is still polled. One signature sufficed so that a miss would succeed with one reachable server. But a miss needs a freshness certificate by now,
so a quorum is online. It now needs f + 1 signers, at most three, and is otherwise unconfirmed (`TestOneOperatorCannotConfirmTheAbsenceOfAHash`). All f + 1 would be 50 requests for a miss among 150 voters.
