// Web Mercator. World coordinates run from 0 to 1, x eastward and y southward.

export const MAX_LATITUDE = 85.0511;
export const RADIANS_PER_DEGREE = Math.PI / 180;
const EQUATOR_METRES = 40_075_017;
export const TILE_PIXELS = 512;
const MAX_ZOOM = 16;

/** The visible part of the map: its centre in world coordinates and its size in CSS pixels. */
export interface Viewport {
  x: number;
  y: number;
  zoom: number;
  width: number;
  height: number;
}

export interface Point {
  x: number;
  y: number;
}

/** Degrees; `west > east` crosses the antimeridian. */
export interface Bounds {
  west: number;
  south: number;
  east: number;
  north: number;
}

export function clamp(value: number, minimum: number, maximum: number): number {
  return Math.min(maximum, Math.max(minimum, value));
}

/** Limits `zoom` so that the world is at least `widthPixels` wide and no place shows twice. */
export function clampZoom(zoom: number, widthPixels: number): number {
  return clamp(zoom, Math.max(0, Math.log2(widthPixels / TILE_PIXELS)), MAX_ZOOM);
}

export function toWorldX(longitude: number): number {
  return longitude / 360 + 0.5;
}

export function toWorldY(latitude: number): number {
  const radians = clamp(latitude, -MAX_LATITUDE, MAX_LATITUDE) * RADIANS_PER_DEGREE;
  return 0.5 - Math.atanh(Math.sin(radians)) / (2 * Math.PI);
}

export function toLongitude(worldX: number): number {
  return (worldX - Math.floor(worldX) - 0.5) * 360;
}

export function toLatitude(worldY: number): number {
  return Math.atan(Math.sinh((0.5 - worldY) * 2 * Math.PI)) / RADIANS_PER_DEGREE;
}

/** Returns the shortest equivalent of a difference in world x. */
export function wrapDelta(deltaX: number): number {
  return deltaX - Math.round(deltaX);
}

/** Returns the width of the world in pixels. */
export function getScale(viewport: Viewport): number {
  return TILE_PIXELS * 2 ** viewport.zoom;
}

export function getMetresPerPixel(viewport: Viewport): number {
  return (
    (EQUATOR_METRES * Math.cos(toLatitude(viewport.y) * RADIANS_PER_DEGREE)) / getScale(viewport)
  );
}

export function projectPoint(viewport: Viewport, world: Point): Point {
  const scale = getScale(viewport);
  return {
    x: wrapDelta(world.x - viewport.x) * scale + viewport.width / 2,
    y: (world.y - viewport.y) * scale + viewport.height / 2,
  };
}

/** The result's x is not wrapped. */
export function unprojectPoint(viewport: Viewport, pixel: Point): Point {
  const scale = getScale(viewport);
  return {
    x: viewport.x + (pixel.x - viewport.width / 2) / scale,
    y: viewport.y + (pixel.y - viewport.height / 2) / scale,
  };
}

/** Returns the world coordinates of the top left and bottom right corners. */
export function getCorners(viewport: Viewport): [Point, Point] {
  return [
    unprojectPoint(viewport, { x: 0, y: 0 }),
    unprojectPoint(viewport, { x: viewport.width, y: viewport.height }),
  ];
}

/** Returns the bounds of the rectangle with the given opposite corners, in world coordinates. */
export function getBounds(first: Point, second: Point): Bounds {
  const round = (degrees: number) => Number(degrees.toFixed(4));
  // The edges of a slightly narrower area would round to one longitude.
  const spansWorld = Math.abs(first.x - second.x) >= 1 - 1e-6;
  const [top, bottom] = [Math.min(first.y, second.y), Math.max(first.y, second.y)];
  return {
    west: spansWorld ? -180 : round(toLongitude(Math.min(first.x, second.x))),
    south: bottom >= 1 ? -90 : round(toLatitude(bottom)),
    east: spansWorld ? 180 : round(toLongitude(Math.max(first.x, second.x))),
    north: top <= 0 ? 90 : round(toLatitude(top)),
  };
}
