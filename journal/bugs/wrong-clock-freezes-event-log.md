# A wrong clock hid or erased events, and reset the monthly cap

**Found by** a model tester: after 10 s with a clock a day ahead, `events` showed no later outage. With 1,000 days, earlier events were trimmed. A clock that was in another month for 2 s doubled `bytes_per_month`.

**Cause.** The log's time only advanced, and it trimmed by one clock. The cap forgot its count at any change of the month.

**Fix.** The newest epoch's time is a second clock: the log trims by the earlier of the two, and moves later events back once its own clock is not behind that epoch. The cap keeps the counts of four other months.

**Tests.** `TestWrongClockNeitherHidesNorErasesEvents`, `TestClockInAnotherMonthErasesNoCount`.
