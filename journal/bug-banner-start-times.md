# Banners showed old events as new (N53)

**Found by** the independent test of the console.

**How it showed.** After a reload an old emergency was 0 s old. A loss was logged after its takeover, with too few
successors, and two banners contradicted each other.

**Cause.** The page used the time at which it first saw a condition, and the status had no history.

**Fix.** Alerts and contacts use their observation time. The status has `lost_at` for a post and `owner_change` for a
shard. A banner whose start the console did not see says "or earlier". A lost post that still owns shards had "some of
its tracks" taken over.

**Test.** `console/test/browser/display.test.ts` and `console/test/browser/outages.test.ts`.

**Cost.** The status is larger. For an alert whose sender repeats it, a new page knows only the latest report, and says
"or earlier".
