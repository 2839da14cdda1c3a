# A URL with a malformed tag or epoch returned the newest version

**Found by** a model tester: `?tag=v1;` gave the replacement in five of six interfaces.

**Cause.** `url.ParseQuery` drops a malformed parameter, and its error was discarded. `/epochs/N/…?tag=`, and the dashboard with a tag or a future epoch, also ignored the request.

**Fix.** `lookup.ParseVersion` is the only parser. It refuses a malformed, empty, repeated, misspelled or contradictory version.

**Tests.** `TestMalformedOrUnknownVersionNeverSelectsTheNewest`, `TestMalformedOrUnknownVersionShowsNoPage`. The script passes.

**Cost.** A URL with two different versions, which selected one of them, now gets 400.
