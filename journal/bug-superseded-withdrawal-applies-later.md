# The repetition of a superseded withdrawal drops the track's values

**Found by** `RequestOrderPropertyTest` (seed 1555), once it submitted the drops that a later amendment outranks. It had withheld them.

**How it showed.** A source's withdrawal that drops its track was `superseded`, because an operator had amended the track later. After another report, its repetition was `saved`,
and ended the earlier claims.

**Cause.** Only an operator's drop left [a key](bug-superseded-drop-applies-later.md).

**Fix.** Such a withdrawal leaves one too, within the share of keys that sensors' names have. Other withdrawals store none.

**Test.** `RequestOrderPropertyTest.splitHistoryMergesToTheSameViewInEitherDirection`. Its expected view no longer passes through the product's `FactLimits`.
