# Without a quorum, an upgraded stable address ended every read in 400 on earlier mirrors

**Found by** a model tester: 20 of 20 reads, with mirrors of b6a80594. The [fix of the dropped mark](redirect-dropped-mark.md) had accepted this as an order of upgrades, but the address cannot make volunteers upgrade.

**Cause.** The mark was a suffix of the version tag, which an earlier mirror cannot parse.

**Fix.** An unconfirmed tag has other bytes of the path's digest. An earlier mirror takes it for the tag of another path, and answers from its own epoch with its own mark. A leading zero in the epoch was rejected: that mirror would accept it and drop the mark.

**Test.** `TestUnconfirmedRedirectHasTheTagOfAnotherPath`. The script passes: 20 of 20 reads get the file, marked.

**Cost.** On an earlier mirror, the target of an unconfirmed redirect follows the live version, as a direct request does.
