import { isHostileOrSuspect } from "../api/types";
import { getColourIndex } from "../map/symbols";
import { clamp, getScale, wrapDelta } from "../map/viewport";
import type { FilteredTracks } from "./filtered-tracks";
import { layOutLabels } from "./label-layout";
import { SYMBOL_FLOAT_COUNT, type MapGeometry } from "./messages";
import { FRESH } from "./track-age";

/** Symbols this far outside the viewport are included, so that a pan has them at once. */
const MARGIN_PIXELS = 200;
const MIN_SYMBOL_PIXELS = 7;
const MAX_SYMBOL_PIXELS = 32;
/** Below this symbol size, the map is too dense for leaders and labels. */
const MIN_ANNOTATED_SYMBOL_PIXELS = 13;
const MIN_LEADER_SPEED_MPS = 0.5;

/** Hostile and suspect tracks follow the others, so that they are not covered; alerts and local contacts come last. */
function getDrawingOrder(tracks: FilteredTracks): Uint32Array<ArrayBuffer> {
  const slots = new Uint32Array(tracks.slots.length);
  const hostileSlots = new Uint32Array(slots.length);
  const topSlots: number[] = [];
  let [count, hostileCount] = [0, 0];
  for (let index = 0; index < slots.length; index++) {
    const slot = tracks.slots[index];
    if (tracks.isActiveAlert(slot) || tracks.isLocal(slot)) topSlots.push(slot);
    else if (isHostileOrSuspect(tracks.table.affiliation[slot]))
      hostileSlots[hostileCount++] = slot;
    else slots[count++] = slot;
  }
  slots.set(hostileSlots.subarray(0, hostileCount), count);
  slots.set(topSlots, count + hostileCount);
  return slots;
}

export function buildGeometry(tracks: FilteredTracks): MapGeometry {
  const { table } = tracks;
  const { viewport } = tracks.request;
  const scale = getScale(viewport);
  const limitX = viewport.width / 2 + MARGIN_PIXELS;
  const limitY = viewport.height / 2 + MARGIN_PIXELS;
  const slots = getDrawingOrder(tracks);
  const symbols = new Float32Array(tracks.slots.length * SYMBOL_FLOAT_COUNT);
  let count = 0;
  for (let index = 0; index < slots.length; index++) {
    const slot = slots[index];
    const x = wrapDelta(table.worldX[slot] - viewport.x) * scale;
    const y = (table.worldY[slot] - viewport.y) * scale;
    if (Math.abs(x) > limitX || Math.abs(y) > limitY) continue;
    const offset = count * SYMBOL_FLOAT_COUNT;
    symbols[offset] = x;
    symbols[offset + 1] = y;
    symbols[offset + 2] = tracks.symbolCells[slot];
    slots[count++] = slot;
  }
  const spacingPixels = Math.sqrt((4 * limitX * limitY) / (count + 1));
  const symbolPixels = Math.round(
    clamp(4 * Math.sqrt(spacingPixels) - 7, MIN_SYMBOL_PIXELS, MAX_SYMBOL_PIXELS),
  );
  const annotatedSlots = slots.subarray(0, symbolPixels >= MIN_ANNOTATED_SYMBOL_PIXELS ? count : 0);
  const leaders = buildLeaders(tracks, annotatedSlots, symbols, symbolPixels);
  return {
    viewport,
    symbolPixels,
    symbols: symbols.subarray(0, count * SYMBOL_FLOAT_COUNT),
    slots: slots.subarray(0, count),
    leaders,
    untaggedAlertPositions: Array.from(
      slots
        .subarray(0, tracks.alertSlots.length > tracks.taggedAlertSlots.size ? count : 0)
        .filter(
          (slot) =>
            tracks.isActiveAlert(slot) &&
            !tracks.isExercise(slot) &&
            !tracks.taggedAlertSlots.has(slot),
        ),
      (slot) => ({ x: table.worldX[slot], y: table.worldY[slot] }),
    ),
    labels: layOutLabels(tracks, annotatedSlots, symbols, symbolPixels, leaders),
  };
}

/** A leader shows course and speed on a fixed screen scale. Only a fresh track has one. */
function buildLeaders(
  tracks: FilteredTracks,
  slots: Uint32Array,
  symbols: Float32Array,
  symbolPixels: number,
): Float32Array<ArrayBuffer> {
  const { speed, course, affiliation } = tracks.table;
  const vertices: number[] = [];
  slots.forEach((slot, index) => {
    const isMoving = speed[slot] >= MIN_LEADER_SPEED_MPS && !Number.isNaN(course[slot]);
    if (!isMoving || tracks.getAgeClass(slot) !== FRESH) return;
    const x = symbols[index * SYMBOL_FLOAT_COUNT];
    const y = symbols[index * SYMBOL_FLOAT_COUNT + 1];
    const length = symbolPixels * Math.min(2.5, 0.45 + 0.065 * Math.sqrt(speed[slot]));
    const radians = (course[slot] * Math.PI) / 180;
    const colour = getColourIndex(affiliation[slot], tracks.isExercise(slot));
    vertices.push(x, y, 0, 0, colour);
    vertices.push(x, y, length * Math.sin(radians), -length * Math.cos(radians), colour);
  });
  return Float32Array.from(vertices);
}
