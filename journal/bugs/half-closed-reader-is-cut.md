# A half-closed reader was cut if its response began late

**Found by** a model tester. With the mirrors paused for 3 s, a gateway closed 6 of 6 connections whose reader had shut down its sending side, with and without TLS. b6a80594 served the three that used HTTP/1.1.

**Cause.** The sweep for abandoned requests took a FIN before the response for a disconnect. So any wait of 1 to 2 s for a holder, a slot or a cap ended the request.

**Fix.** The sweep sends the first byte of the response, which is known in advance, and the first write skips it. Only a reset ends the request. A longer timeout was rejected: abandoned work would run for that long, and slower answers would still be cut.

**Test.** `TestHalfClosedClientGetsResponsesThatBeginLate` fails without the fix. It pipelines two requests, over HTTP, TLS 1.2 and TLS 1.3. The script passes with 6 of 6, and so does `design/abandoned-zips-block-others`.

**Cost.** One uncontended lock for each response. A remote client's abandoned request runs for one more second.
