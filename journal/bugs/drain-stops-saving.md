# One drain stopped all saves among 3 operators

Found by the core tester, a model: `core/drain-stops-saving`. `publish` failed with "2 of 3" receipts while every voter was online.

**Cause.** The receipt rule counts a draining server's operator, and the server refused every upload.

**Fix.** A draining server accepts uploads while the other operators cannot meet the rule, unless its own operator has another server. Each such save has another
operator's receipt too, so it [never depends](drain-ignores-receipts.md) on this disk alone. Refusing to drain was rejected: the operator must be able to leave.

**Test**, seen to fail without the change: `TestDrainingServerSignsOnlyReceiptsThatEverySaveNeeds`.

**Script.** It passes, with and without `--control`. Its `--case=block` has another cause, in the spot check.

**Left.** The drain of all servers of such an operator was [fixed later](drains-refuse-needed-receipts.md).
