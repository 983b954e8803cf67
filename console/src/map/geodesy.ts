// Distances and directions on the WGS 84 ellipsoid.

import { RADIANS_PER_DEGREE, toWorldX, toWorldY, type Point } from "./viewport";

const MAJOR_RADIUS_METRES = 6_378_137;
const FLATTENING = 1 / 298.257223563;
const MINOR_RADIUS_METRES = MAJOR_RADIUS_METRES * (1 - FLATTENING);
const SECOND_ECCENTRICITY_SQUARED = (MAJOR_RADIUS_METRES / MINOR_RADIUS_METRES) ** 2 - 1;
const MAX_ITERATION_COUNT = 200;
const TOLERANCE_RADIANS = 1e-12;
const PATH_SEGMENT_COUNT = 64;

export interface Coordinates {
  latitude: number;
  longitude: number;
}

/** Bearings are degrees clockwise from true north, and NaN between equal positions. */
export interface Geodesic {
  rangeMetres: number;
  bearing: number;
  /** At the end, toward the start. */
  backBearing: number;
}

function toBearing(east: number, north: number): number {
  return (Math.atan2(east, north) / RADIANS_PER_DEGREE + 360) % 360;
}

/** Returns the sine and the cosine of the latitude on the auxiliary sphere. */
function reduceLatitude({ latitude }: Coordinates): [number, number] {
  const radians = Math.atan((1 - FLATTENING) * Math.tan(latitude * RADIANS_PER_DEGREE));
  return [Math.sin(radians), Math.cos(radians)];
}

/** Vincenty's inverse method. It returns null for nearly antipodal positions, where it diverges. */
export function computeGeodesic(start: Coordinates, end: Coordinates): Geodesic | null {
  const [[sinStart, cosStart], [sinEnd, cosEnd]] = [start, end].map(reduceLatitude);
  const longitudeDelta = (end.longitude - start.longitude) * RADIANS_PER_DEGREE;
  let sphereDelta = longitudeDelta;
  for (let count = 0; count < MAX_ITERATION_COUNT; count++) {
    const [sinDelta, cosDelta] = [Math.sin(sphereDelta), Math.cos(sphereDelta)];
    const east = cosEnd * sinDelta;
    const north = cosStart * sinEnd - sinStart * cosEnd * cosDelta;
    const sinArc = Math.hypot(east, north);
    const cosArc = sinStart * sinEnd + cosStart * cosEnd * cosDelta;
    if (sinArc < TOLERANCE_RADIANS)
      return cosArc > 0 ? { rangeMetres: 0, bearing: NaN, backBearing: NaN } : null;
    const arc = Math.atan2(sinArc, cosArc);
    const sinAzimuth = (cosStart * east) / sinArc;
    const cosAzimuthSquared = 1 - sinAzimuth ** 2;
    const cosMidpoint = cosAzimuthSquared
      ? cosArc - (2 * sinStart * sinEnd) / cosAzimuthSquared
      : 0;
    const c =
      (FLATTENING / 16) * cosAzimuthSquared * (4 + FLATTENING * (4 - 3 * cosAzimuthSquared));
    const series = arc + c * sinArc * (cosMidpoint + c * cosArc * (2 * cosMidpoint ** 2 - 1));
    const nextDelta = longitudeDelta + (1 - c) * FLATTENING * sinAzimuth * series;
    if (Math.abs(nextDelta - sphereDelta) < TOLERANCE_RADIANS)
      return {
        rangeMetres: getArcMetres(arc, cosMidpoint, cosAzimuthSquared),
        bearing: toBearing(east, north),
        backBearing: toBearing(
          -cosStart * sinDelta,
          sinStart * cosEnd - cosStart * sinEnd * cosDelta,
        ),
      };
    sphereDelta = nextDelta;
  }
  return null;
}

/** `arc` is the geodesic's angle on the auxiliary sphere. The omitted terms are below 1 cm. */
function getArcMetres(arc: number, cosMidpoint: number, cosAzimuthSquared: number): number {
  const root = Math.sqrt(1 + SECOND_ECCENTRICITY_SQUARED * cosAzimuthSquared);
  const k = (root - 1) / (root + 1);
  const b = k * (1 - (3 / 8) * k ** 2);
  const correction =
    b * Math.sin(arc) * (cosMidpoint + (b / 4) * Math.cos(arc) * (2 * cosMidpoint ** 2 - 1));
  return ((MINOR_RADIUS_METRES * (1 + k ** 2 / 4)) / (1 - k)) * (arc - correction);
}

/** Returns world coordinates along the great circle from `start` to `end`. */
export function getGreatCirclePath(start: Coordinates, end: Coordinates): Point[] {
  const [first, second] = [start, end].map(({ latitude, longitude }) => {
    const [north, east] = [latitude * RADIANS_PER_DEGREE, longitude * RADIANS_PER_DEGREE];
    return [Math.cos(north) * Math.cos(east), Math.cos(north) * Math.sin(east), Math.sin(north)];
  });
  return Array.from({ length: PATH_SEGMENT_COUNT + 1 }, (_, index) => {
    const [x, y, z] = first.map(
      (value, axis) => value + ((second[axis] - value) * index) / PATH_SEGMENT_COUNT,
    );
    return {
      x: toWorldX(Math.atan2(y, x) / RADIANS_PER_DEGREE),
      y: toWorldY(Math.atan2(z, Math.hypot(x, y)) / RADIANS_PER_DEGREE),
    };
  });
}
