# The proxy guard stalls `publish` in a private archive

The audit tester, a model, found a regression of [the guard behind a proxy](proxy-bypasses-address-guard.md): `audit-review3/proxy-guard-stalls-private-publish`. If the client resolves no host of its archive file, a private archive counts as public.
`publish` then exits 5 after 44 s, and names the remedy. **Open:** `TestKnownIssueProxiedClientTakesAPrivateArchiveForPublic`.

A fix is left to try for the delay: `publish` should not retry this refusal.
No fix can exist for the refusal: the client sees the same in a public archive whose mirror names a private host, which it must refuse.
