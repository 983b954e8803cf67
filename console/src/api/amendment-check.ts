import type { Operation } from "./operation";
import type { PostClient } from "./post-client";
import { sleep } from "./sleep";
import { LAG_LIMIT_MILLIS, type Amendment, type UpdateResult } from "./types";

const POLL_INTERVAL_MILLIS = 200;

/**
 * An amendment of two fields is `saved` even if a later decision holds one of them. Returns `result`
 * with the fields that the saved track does not have.
 */
export async function addOverriddenFields(
  client: PostClient,
  { trackId, change }: Operation,
  result: UpdateResult,
): Promise<UpdateResult> {
  if (result.status !== "saved" || change.method !== "PATCH") return result;
  const fields = Object.keys(change.body) as (keyof Amendment)[];
  if (fields.length < 2) return result;
  const deadlineMillis = performance.now() + LAG_LIMIT_MILLIS;
  do {
    const track = await client.findTrack(trackId).catch(() => null);
    if (track && track.version >= result.version) {
      const overriddenFields = fields.filter(
        (field) => change.body[field] !== (track.amended?.includes(field) ? track[field] : null),
      );
      return { ...result, overriddenFields };
    }
    await sleep(POLL_INTERVAL_MILLIS);
  } while (performance.now() < deadlineMillis);
  return { ...result, overriddenFields: null };
}
