// The Java client runs the same cases.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import {
  applyRecords,
  createPicture,
  createScene,
  encodeRemoval,
  encodeTrack,
} from "../support/frames";

interface ReturnCase {
  name: string;
  shown: { version: number; observed_at: number };
  drop: { version: number; dropped_at?: number; expired?: boolean };
  same_connection: boolean;
  received: {
    version: number;
    observed_at: number;
    dropped_at?: number;
    revived_at?: number;
    alerted_at?: number;
  };
  expected: "hidden" | "shown" | "held";
}

const { cases } = JSON.parse(
  readFileSync(new URL("../../../testdata/track-return.json", import.meta.url), "utf8"),
) as { cases: ReturnCase[] };
assert.ok(cases.length > 0);

for (const { name, shown, drop, same_connection: isSameConnection, received, expected } of cases) {
  test(`after a drop: ${name}`, () => {
    const picture = createPicture([{ version: shown.version, observedAt: shown.observed_at }]);
    applyRecords(
      picture,
      encodeRemoval("drop", drop.version, 0, {
        droppedAtMillis: drop.dropped_at,
        isExpired: drop.expired,
      }),
    );
    if (!isSameConnection) picture.startStream();
    const { version, observed_at: observedAt, alerted_at, ...times } = received;
    const alerts =
      alerted_at === undefined ? undefined : [{ kind: "emergency" as const, alerted_at }];
    applyRecords(
      picture,
      encodeTrack({ id: "t0", version, observedAt, details: { ...times, alerts } }),
    );
    const track = createScene(picture, "track=t0").selected?.track;
    assert.deepEqual(
      track && [track.version, track.observedAt],
      { hidden: undefined, shown: [version, observedAt], held: [version, shown.observed_at] }[
        expected
      ],
    );
  });
}
