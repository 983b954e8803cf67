# A repeated decision was answered with a new time

**Found by** an independent test of the core.

**How it showed.** A drop without a stated time was repeated with its key at another post, 8 s later. The result had the
first attempt's version, but a `decided_at` that was 8 s later and ordered nothing.

**Cause.** A post wrote the time that it had assigned itself. The owner's result has no time.

**Fix.** If the post's picture has the operation among the track's latest eight, the result has its stored time. This
also applies to a name with a key.

**What remains.** A `superseded` decision and an operation that the picture lacks still get the new time. An
exact answer needs the time in the owner's log of operations and in its results, which was not attempted. A client that
states its times is not affected.

**Test.** `DecisionTimeApiTest.repetitionOfAnotherPostsDecisionGetsItsStoredTime` and
`repetitionOfAnotherPostsNameGetsItsStoredTime`. Its `repetitionThatThePictureLacksGetsItsFirstTime` is expected to fail.

**Cost.** A name with a key and no stated time waits for one lookup in the picture, as a decision does.

**Closed in 0.4.0** by [track facts](track-facts.md); the text above describes 0.3.0. The owner stores the first attempt's time with the key, and returns it in the result. `StoredKeysTest` and `DecisionTimeApiTest` pass.
