# A post that restarted while cut off served no picture (K32)

**Found by** an earlier check of the promises.

**How it showed.** It answered 503 until it reached the other voters, unless the reader set `allow_stale=true`.

**Cause.** The post could not tell whether its stored picture was older than what it had shown.

**Fix.** The log records that it covers the shown picture, 2 s after the last change and at a clean stop. The next shown
change appends the opposite. A post that is still recovering after 10 s serves such a picture by default, marked
`unconfirmed`. [Two cases remain](bug-restart-withholds-stored-tracks.md).

**Rejected.** Serving every stored picture would move tracks back by up to 3 s after a crash under load.

**Test.** `StoredPictureTest`, `ReadStatusApiTest` and `console/test/browser/outages.test.ts`.

**Cost.** A 200 from `/v1/tracks` no longer means that the post has caught up; `/readyz` does. A change is shown without
waiting for the sync of that record, so a crash within that one sync can lose it. A post also cannot recognize a
restored copy of a cleanly stopped disk. In both cases it serves the older picture, marked and with its lag.
