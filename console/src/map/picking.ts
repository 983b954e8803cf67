import { LABEL_HALF_HEIGHT_PIXELS } from "../picture/label-layout";
import { SYMBOL_FLOAT_COUNT, type MapGeometry } from "../picture/messages";
import type { isSymbolOpaqueAt } from "./symbols";
import { projectPoint, type Point, type Viewport } from "./viewport";

const PICK_RADIUS_PIXELS = 16;

/**
 * Returns the slot of the symbol that is visible at `pixel` when `geometry` is drawn in `viewport`.
 * Between symbols it returns that of the label there, or the nearest one within the pick radius, or null.
 */
export function pickSlot(
  geometry: MapGeometry,
  viewport: Viewport,
  pixel: Point,
  isOpaqueAt: typeof isSymbolOpaqueAt,
): number | null {
  const { symbols, slots, symbolPixels } = geometry;
  const origin = projectPoint(viewport, geometry.viewport);
  const scale = 2 ** (viewport.zoom - geometry.viewport.zoom);
  let nearestSlot = null;
  let nearestDistance = PICK_RADIUS_PIXELS;
  for (let index = slots.length - 1; index >= 0; index--) {
    const offset = index * SYMBOL_FLOAT_COUNT;
    const x = pixel.x - Math.round(origin.x + symbols[offset] * scale);
    const y = pixel.y - Math.round(origin.y + symbols[offset + 1] * scale);
    if (isOpaqueAt(symbols[offset + 2], x / symbolPixels, y / symbolPixels)) return slots[index];
    const distance = Math.hypot(x, y);
    if (distance < nearestDistance) [nearestSlot, nearestDistance] = [slots[index], distance];
  }
  const label = geometry.labels.find(({ position, offsetPixels, widthPixels }) => {
    const { x, y } = projectPoint(viewport, position);
    const distanceX = pixel.x - x - offsetPixels;
    return (
      distanceX >= 0 &&
      distanceX <= widthPixels &&
      Math.abs(pixel.y - y) <= LABEL_HALF_HEIGHT_PIXELS
    );
  });
  return label?.slot ?? nearestSlot;
}
