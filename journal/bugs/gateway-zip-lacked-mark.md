# A gateway never marked a ZIP or a listing of a numbered epoch

**Found by** a model tester: a gateway that reached only a cut-off mirror sent a retired file as confirmed.

**Cause.** The listing skipped the confirmation for a catalog without a ledger.

**Fix.** Both catalogs open the same [one view](../one-view-for-each-request.md).

**Tests.** `TestEveryRouteGivesTheTrueAnswerOrAMarkOr503`. The script passes.

**Cost.** None. An unconfirmed gateway now renews in the background for listings too, as for files, and sends no query for each.
