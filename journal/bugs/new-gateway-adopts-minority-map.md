# A new gateway forgot the majority that it had found

**Found by** the reading reviewer, a model: `reading-review/new-gateway-adopts-minority-map`. With a cut-off founder as its only seed, a gateway answered 503 to every read, beside 3 of 4 working voters.

**Cause.** Its first holder map came from that seed, and replaced the servers that it had discovered. fdc27ac made that frequent. Discovery runs only once.

**Fix.** The discovered servers stay in the list until a map comes with a confirmation.

**Test.** `TestMapOfACutOffSeedKeepsTheDiscoveredServers` failed without the fix.

**Cost.** Until then, a failing poll also asks those servers.

**Script.** It passes, and so does its control.
