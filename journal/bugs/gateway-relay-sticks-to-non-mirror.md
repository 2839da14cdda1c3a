# A gateway relayed `/v1` to a former mirror's web server

**Found by** the clients tester, a model: `clients3/gateway-relay-sticks-to-non-mirror`. 20 of 20 requests got that server's 404, beside three running mirrors.

**Cause.** The relay tried another server only after a transport error or a status from 500.

**Fix.** It also does after HTML, a redirect, or a refused GET without `Cache-Control: no-store`. A mirror's API sends none of those.

**Test.** The three cases of `TestRelaySkipsAWebServerThatIsNoMirror` failed without the fix. `TestRelaySkipsADeadServerAndNeverRelaysScript` now sends SVG, since HTML is no longer relayed at all.

**Cost.** None beside working mirrors.
