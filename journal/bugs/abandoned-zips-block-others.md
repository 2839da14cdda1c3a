# ZIP requests of clients that had left blocked every other ZIP

**Found by** a model reviewer: `design/abandoned-zips-block-others`. After 1,000 abandoned requests, a ZIP of one file had no response in 20 s.

**Cause.** The server's own connection loop gave each request the server's context, and the wait for a slot had no bound.

**Fix.** A request has the context of its connection, which a sweep closes once the client has left. Measuring has a bounded wait, yields to other clients, and gets one core of a mirror. See [Request budgets](../request-budgets.md).

**Test.** `TestRequestEndsWithItsConnection` fails without the fix. `TestLongListingYieldsToAnotherClientAndStaysComplete` and the tests of `workqueue` cover the queue. The script passes: the small ZIP takes 0.0 s.

**Cost.** A client that shuts down its sending side loses a response that has not begun within 1 to 2 s.
