import {
  LABEL_CHARACTER_PIXELS,
  LABEL_OFFSET_FRACTION,
  SELECTION_RADIUS_PIXELS,
} from "../map/symbols";
import { formatDuration, removeDirectionControls, truncateText } from "../ui/format";
import { getQualifiers } from "../ui/track-text";
import type { FilteredTracks } from "./filtered-tracks";
import { LEADER_VERTEX_FLOAT_COUNT, SYMBOL_FLOAT_COUNT, type MapLabel } from "./messages";
import { FRESH } from "./track-age";

const CELL_PIXELS = 4;
export const LABEL_HALF_HEIGHT_PIXELS = 6;
/** The room that the tag of the selected track or of an alert usually needs. */
const SELECTION_TAG_PIXELS = 120;
const MAX_LABEL_COUNT = 250;
const MAX_NAME_LENGTH = 20;

/** Records which parts of the viewport are taken. */
class OccupancyGrid {
  private readonly columnCount: number;
  private readonly cells: Uint8Array;

  constructor(
    private readonly width: number,
    private readonly height: number,
  ) {
    this.columnCount = Math.ceil(width / CELL_PIXELS);
    this.cells = new Uint8Array(this.columnCount * Math.ceil(height / CELL_PIXELS));
  }

  /** Takes a rectangle that lies in the viewport and, unless `force`, is free. */
  reserveRectangle(
    left: number,
    top: number,
    right: number,
    bottom: number,
    force: boolean,
  ): boolean {
    if (left < 0 || top < 0 || right >= this.width || bottom >= this.height) return false;
    const [firstColumn, firstRow, lastColumn, lastRow] = [left, top, right, bottom].map((pixels) =>
      Math.floor(pixels / CELL_PIXELS),
    );
    for (let row = firstRow; row <= lastRow && !force; row++) {
      for (let column = firstColumn; column <= lastColumn; column++) {
        if (this.cells[row * this.columnCount + column]) return false;
      }
    }
    for (let row = firstRow; row <= lastRow; row++) {
      this.cells.fill(
        1,
        row * this.columnCount + firstColumn,
        row * this.columnCount + lastColumn + 1,
      );
    }
    return true;
  }

  /** Takes the cells of the line that leads from `x`, `y` by `deltaX`, `deltaY`. */
  reserveLine(x: number, y: number, deltaX: number, deltaY: number): void {
    const stepCount = Math.ceil(Math.hypot(deltaX, deltaY) / CELL_PIXELS);
    for (let step = 1; step <= stepCount; step++) {
      const pointX = x + (deltaX * step) / stepCount;
      const pointY = y + (deltaY * step) / stepCount;
      if (pointX < 0 || pointY < 0 || pointX >= this.width || pointY >= this.height) continue;
      const rowStart = Math.floor(pointY / CELL_PIXELS) * this.columnCount;
      this.cells[rowStart + Math.floor(pointX / CELL_PIXELS)] = 1;
    }
  }
}

/**
 * Returns labels that touch no symbol, leader or other label, to the right of their symbols or else
 * to the left. `symbols` has one entry per element of `slots`; later entries have priority.
 */
export function layOutLabels(
  tracks: FilteredTracks,
  slots: Uint32Array,
  symbols: Float32Array,
  symbolPixels: number,
  leaders: Float32Array,
): MapLabel[] {
  const { width, height } = tracks.request.viewport;
  const grid = new OccupancyGrid(width, height);
  const getX = (index: number) => symbols[index * SYMBOL_FLOAT_COUNT] + width / 2;
  const getY = (index: number) => symbols[index * SYMBOL_FLOAT_COUNT + 1] + height / 2;
  const selectedSlot = tracks.table.findShownSlot(tracks.request.selectedId ?? "");
  const hasTag = (slot: number) => slot === selectedSlot || tracks.taggedAlertSlots.has(slot);
  const radius = symbolPixels * LABEL_OFFSET_FRACTION - CELL_PIXELS;
  for (let index = 0; index < slots.length; index++) {
    const [x, y] = [getX(index), getY(index)];
    grid.reserveRectangle(x - radius, y - radius, x + radius, y + radius, true);
    if (hasTag(slots[index])) {
      const ringRadius = SELECTION_RADIUS_PIXELS;
      grid.reserveRectangle(
        x - ringRadius,
        y - ringRadius,
        x + ringRadius + SELECTION_TAG_PIXELS,
        y + ringRadius,
        true,
      );
    }
  }
  const vertexSize = LEADER_VERTEX_FLOAT_COUNT;
  for (let end = vertexSize; end < leaders.length; end += 2 * vertexSize)
    grid.reserveLine(
      leaders[end] + width / 2,
      leaders[end + 1] + height / 2,
      leaders[end + 2],
      leaders[end + 3],
    );
  const labels: MapLabel[] = [];
  for (let index = slots.length - 1; index >= 0 && labels.length < MAX_LABEL_COUNT; index--) {
    const slot = slots[index];
    if (hasTag(slot)) continue;
    const qualifiers = getQualifiers({
      details: tracks.table.details[slot],
      isLocal: tracks.isLocal(slot),
    });
    const text = removeDirectionControls(
      [...qualifiers, truncateText(tracks.getName(slot), MAX_NAME_LENGTH)].join(" "),
    );
    const ageClass = tracks.getAgeClass(slot);
    const ageText = ageClass === FRESH ? "" : ` ${formatDuration(tracks.getAgeMillis(slot))}`;
    const gapPixels = symbolPixels * LABEL_OFFSET_FRACTION + 1;
    const widthPixels = (text.length + ageText.length) * LABEL_CHARACTER_PIXELS;
    const [x, y] = [getX(index), getY(index)];
    const [top, bottom] = [y - LABEL_HALF_HEIGHT_PIXELS, y + LABEL_HALF_HEIGHT_PIXELS];
    const offsetPixels = [gapPixels, -gapPixels - widthPixels].find((offset) =>
      grid.reserveRectangle(x + offset, top, x + offset + widthPixels, bottom, false),
    );
    if (offsetPixels === undefined) continue;
    const position = { x: tracks.table.worldX[slot], y: tracks.table.worldY[slot] };
    labels.push({ slot, position, offsetPixels, widthPixels, text, ageText, ageClass });
  }
  return labels;
}
