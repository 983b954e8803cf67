import assert from "node:assert/strict";
import { test } from "node:test";
import { computeGeodesic } from "../../src/map/geodesy";

/** Start, end, range in metres, bearing and back bearing: a degree of the equator, twice; the
 * meridian's quadrant; and the survey line from Flinders Peak to Buninyong. */
const CASES = [
  [0, 0, 0, 1, 111319.49, 90, 270],
  [0, -179.5, 0, 179.5, 111319.49, 270, 90],
  [0, 10, 90, 10, 10001965.73, 0, 180],
  [-37.95103342, 144.42486789, -37.65282114, 143.92649554, 54972.27, 306.86816, 127.17363],
];

function measureBetween([latitude, longitude, endLatitude, endLongitude]: number[]) {
  return computeGeodesic(
    { latitude, longitude },
    { latitude: endLatitude, longitude: endLongitude },
  );
}

test("ranges and bearings agree with known values", () => {
  for (const values of CASES) {
    const actual = measureBetween(values) ?? assert.fail(`no geodesic for ${values.join()}`);
    const [rangeMetres, bearing, backBearing] = values.slice(4);
    assert.ok(
      Math.abs(actual.rangeMetres - rangeMetres) < 0.02 &&
        Math.abs(actual.bearing - bearing) < 1e-4 &&
        Math.abs(actual.backBearing - backBearing) < 1e-4,
      `${JSON.stringify(actual)} differs from ${values.join()}`,
    );
  }
});

test("equal positions have no bearing, and antipodal ones no result", () => {
  assert.deepEqual(measureBetween([54, 180, 54, -180]), {
    rangeMetres: 0,
    bearing: NaN,
    backBearing: NaN,
  });
  assert.deepEqual(
    [
      [0, 0, 0, 180],
      [0, 0, 0.1, 179.8],
    ].map(measureBetween),
    [null, null],
  );
});
