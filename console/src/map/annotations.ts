// What is drawn above the symbols: labels, alerts, the selection, and the filter's area.

import type { MapGeometry, Scene, TrackView } from "../picture/messages";
import { STALE } from "../picture/track-age";
import { formatDuration, isolateText, truncateText } from "../ui/format";
import { getAlertMarks, getQualifiers } from "../ui/track-text";
import { MONOSPACE_FONT } from "./canvas";
import {
  drawSymbol,
  EXERCISE_COLOUR,
  LOCAL_CONTACT_COLOUR,
  SELECTED_SYMBOL_PIXELS,
  SELECTION_RADIUS_PIXELS,
} from "./symbols";
import {
  getMetresPerPixel,
  getScale,
  projectPoint,
  toWorldX,
  toWorldY,
  type Bounds,
  type Point,
  type Viewport,
} from "./viewport";

const HALO_COLOUR = "#0a1017";
const SELECTION_COLOUR = "#ffffff";
const ALERT_COLOUR = "#ff5147";
const MEASUREMENT_COLOUR = "#5cb3ff";
const ALERT_RING_WIDTH_PIXELS = 4;
const MAX_TAG_NAME_LENGTH = 32;
const CROSSHAIR_PATH = "M-16 0H-4M4 0H16M0-16V-4M0 4V16M-10 0a10 10 0 1 0 20 0a10 10 0 1 0-20 0";

/** Where the tag of the track with `id` was drawn, in pixels from the map's top left corner. */
export interface TagArea {
  id: string;
  rectangle: DOMRect;
}

export function drawLabels(
  context: CanvasRenderingContext2D,
  viewport: Viewport,
  geometry: MapGeometry,
): void {
  context.font = `11px ${MONOSPACE_FONT}`;
  for (const label of geometry.labels) {
    const { x, y } = projectPoint(viewport, label.position);
    const left = Math.round(x + label.offsetPixels);
    context.fillStyle = label.ageClass === STALE ? "#9aa5b1" : "#d5dee8";
    context.fillText(label.text, left, Math.round(y));
    if (!label.ageText) continue;
    context.fillStyle = "#ffc259";
    context.fillText(label.ageText, left + context.measureText(label.text).width, Math.round(y));
  }
}

export function drawSelection(
  context: CanvasRenderingContext2D,
  viewport: Viewport,
  { track, trail }: NonNullable<Scene["selected"]>,
): TagArea {
  const points = trail.map((point) => projectPoint(viewport, point));
  context.strokeStyle = context.fillStyle = SELECTION_COLOUR;
  context.lineWidth = 1.25;
  context.stroke(createLine(viewport, points, (index) => trail[index].followsGap === true));
  for (const point of points) context.fillRect(point.x - 1.5, point.y - 1.5, 3, 3);
  drawAccuracyCircle(context, viewport, track);
  return drawTaggedSymbol(
    context,
    viewport,
    track,
    track.isLocal ? LOCAL_CONTACT_COLOUR : SELECTION_COLOUR,
  );
}

/** An alert keeps its full size and its tag on a map of any density. */
export function drawAlerts(
  context: CanvasRenderingContext2D,
  viewport: Viewport,
  { alerts, geometry }: Scene,
): TagArea[] {
  context.beginPath();
  for (const position of geometry.untaggedAlertPositions) {
    const { x, y } = projectPoint(viewport, position);
    context.moveTo(x + SELECTION_RADIUS_PIXELS, y);
    context.arc(x, y, SELECTION_RADIUS_PIXELS, 0, 2 * Math.PI);
  }
  context.strokeStyle = ALERT_COLOUR;
  context.lineWidth = ALERT_RING_WIDTH_PIXELS;
  context.stroke();
  return alerts
    .toReversed()
    .map((alert) => drawTaggedSymbol(context, viewport, alert, getAlertColour(alert)));
}

/** Marks the position of a track that the operator is entering. */
export function drawCrosshair(
  context: CanvasRenderingContext2D,
  viewport: Viewport,
  position: Point,
): void {
  const { x, y } = projectPoint(viewport, position);
  context.save();
  context.translate(x, y);
  for (const [colour, width] of [
    [HALO_COLOUR, 6],
    [SELECTION_COLOUR, 2],
  ] as const) {
    context.strokeStyle = colour;
    context.lineWidth = width;
    context.stroke(new Path2D(CROSSHAIR_PATH));
  }
  context.restore();
}

/** `path` is in world coordinates. */
export interface Measurement {
  path: Point[];
  text: string;
}

export function drawMeasurement(
  context: CanvasRenderingContext2D,
  viewport: Viewport,
  { path, text }: Measurement,
): void {
  const points = path.map((point) => projectPoint(viewport, point));
  const line = createLine(viewport, points);
  for (const { x, y } of [points[0], points[points.length - 1]]) line.rect(x - 2, y - 2, 4, 4);
  context.strokeStyle = MEASUREMENT_COLOUR;
  context.lineWidth = 2;
  context.stroke(line);
  if (!text) return;
  const { x, y } = points[points.length >> 1];
  context.font = `bold 12px ${MONOSPACE_FONT}`;
  const width = context.measureText(text).width + 12;
  context.fillStyle = MEASUREMENT_COLOUR;
  context.fillRect(x - width / 2, y - 10, width, 20);
  context.fillStyle = HALO_COLOUR;
  context.fillText(text, x - width / 2 + 6, y + 1);
}

/** Connects `points`, which are in pixels, except with each index that `followsGap` accepts. */
function createLine(
  viewport: Viewport,
  points: Point[],
  followsGap?: (index: number) => boolean,
): Path2D {
  const line = new Path2D();
  points.forEach(({ x, y }, index) => {
    // A path can leave the world's image on one side and enter it on the other.
    const isContinuous = Math.abs(x - points[Math.max(0, index - 1)].x) < getScale(viewport) / 2;
    if (isContinuous && !followsGap?.(index)) line.lineTo(x, y);
    else line.moveTo(x, y);
  });
  return line;
}

function getAlertColour({ details }: TrackView): string {
  return details.exercise ? EXERCISE_COLOUR : ALERT_COLOUR;
}

function drawAccuracyCircle(
  context: CanvasRenderingContext2D,
  viewport: Viewport,
  track: TrackView,
): void {
  const radius =
    (track.quality.accuracy_m ?? 0) / getMetresPerPixel({ ...viewport, ...track.position });
  if (radius <= SELECTION_RADIUS_PIXELS) return;
  const { x, y } = projectPoint(viewport, track.position);
  context.beginPath();
  context.arc(x, y, radius, 0, 2 * Math.PI);
  context.fillStyle = "#ffffff18";
  context.fill();
}

function drawTaggedSymbol(
  context: CanvasRenderingContext2D,
  viewport: Viewport,
  track: TrackView,
  colour: string,
): TagArea {
  const { x, y } = projectPoint(viewport, track.position);
  context.save();
  context.translate(x, y);
  // The ring of a selected alert surrounds the alert's own.
  const isAlertRing = colour === getAlertColour(track);
  const gapPixels = track.isActiveAlert && !isAlertRing ? ALERT_RING_WIDTH_PIXELS : 0;
  context.strokeStyle = colour;
  context.beginPath();
  context.arc(0, 0, SELECTION_RADIUS_PIXELS + gapPixels, 0, 2 * Math.PI);
  context.lineWidth = isAlertRing ? ALERT_RING_WIDTH_PIXELS : 2;
  context.stroke();
  const text = [
    ...getQualifiers(track).map(isolateText),
    ...getAlertMarks(track),
    `${isolateText(truncateText(track.label || track.id, MAX_TAG_NAME_LENGTH))}  ${formatDuration(track.ageMillis)}`,
  ].join(" ");
  context.font = `bold 12px ${MONOSPACE_FONT}`;
  context.fillStyle = track.isActiveAlert ? getAlertColour(track) : colour;
  const width = context.measureText(text).width + 12;
  const offset = SELECTION_RADIUS_PIXELS + 4;
  const left =
    x <= viewport.width && x + offset + width > viewport.width ? -offset - width : offset;
  context.fillRect(left, -10, width, 20);
  context.fillStyle = HALO_COLOUR;
  context.fillText(text, left + 6, 1);
  context.translate(-SELECTED_SYMBOL_PIXELS / 2, -SELECTED_SYMBOL_PIXELS / 2);
  drawSymbol(context, SELECTED_SYMBOL_PIXELS, track.symbolCell);
  context.restore();
  return { id: track.id, rectangle: new DOMRect(x + left, y - 10, width, 20) };
}

/** Dims everything outside `area`, where the filter hides tracks. */
export function drawArea(
  context: CanvasRenderingContext2D,
  viewport: Viewport,
  area: Bounds,
): void {
  const spanDegrees = area.east - area.west + (area.west > area.east ? 360 : 0);
  const width = (spanDegrees / 360) * getScale(viewport);
  const top = projectPoint(viewport, {
    x: toWorldX(area.west + spanDegrees / 2),
    y: toWorldY(area.north),
  });
  const height = (toWorldY(area.south) - toWorldY(area.north)) * getScale(viewport);
  // A wide area can leave the view on one side and enter it on the other.
  const inside = new Path2D();
  for (const offset of [-getScale(viewport), 0, getScale(viewport)]) {
    const left = top.x + offset - width / 2;
    if (left <= viewport.width && left + width >= 0) inside.rect(left, top.y, width, height);
  }
  const outside = new Path2D(inside);
  outside.rect(0, 0, viewport.width, viewport.height);
  context.fillStyle = "#00000066";
  context.fill(outside, "evenodd");
  context.strokeStyle = "#5cb3ff";
  context.lineWidth = 1.5;
  context.setLineDash([6, 4]);
  context.stroke(inside);
  context.setLineDash([]);
}
