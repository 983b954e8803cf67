// MIL-STD-2525 / APP-6 frames. The frame's shape gives affiliation and domain, and its fill gives
// age, so that no meaning depends on colour alone. A symbol is named by its cell in the atlas.

import { AFFILIATIONS, BASE_AFFILIATIONS, DOMAINS } from "../api/types";
import { AGE_CLASS_NAMES, FRESH, STALE } from "../picture/track-age";
import { getContext2d } from "./canvas";

/** A track of an exercise has no affiliation's colour, so that it differs at any size. */
export const EXERCISE_COLOUR = "#d9d2c5";
/** By `getColourIndex`: the standard's light colours, and orange for a suspect. */
export const SYMBOL_COLOURS = [
  "#ffff80",
  "#80e0ff",
  "#ff8080",
  "#aaffaa",
  "#ffab5e",
  "#80e0ff",
  EXERCISE_COLOUR,
];
const STALE_COLOURS = ["#a3a36f", "#7399a8", "#c27b7b", "#7fa383", "#b98c63", "#7399a8", "#8f8a82"];
const BACKGROUND_COLOUR = "#0a1017";
export const LOCAL_CONTACT_COLOUR = "#f08bff";
/** The domains' codes, followed by the frame of a submarine. */
export const DIMENSIONS = [...DOMAINS, "subsurface"] as const;
type Dimension = (typeof DIMENSIONS)[number];
const FRAME_COUNT = AFFILIATIONS.length * DIMENSIONS.length;
/** The cells of local contacts follow those of saved tracks. */
const FIRST_LOCAL_CELL = FRAME_COUNT * AGE_CLASS_NAMES.length;
/** All of those are repeated for exercises. */
const FIRST_EXERCISE_CELL = 2 * FIRST_LOCAL_CELL;
const CELL_COUNT = 2 * FIRST_EXERCISE_CELL;
export const ATLAS_COLUMN_COUNT = 16;
export const ATLAS_ROW_COUNT = Math.ceil(CELL_COUNT / ATLAS_COLUMN_COUNT);
/** The advance of the 11 px monospace font of labels. */
export const LABEL_CHARACTER_PIXELS = 6.7;
/** A label starts this fraction of the symbol size from the symbol's centre. */
export const LABEL_OFFSET_FRACTION = 0.48;
export const SELECTION_RADIUS_PIXELS = 21;
export const SELECTED_SYMBOL_PIXELS = 32;

// SVG paths in a cell of 100 units, centred on the track's position, for unknown, friend, hostile
// and neutral. Air frames are open below; subsurface frames are their mirror images.
const CELL_UNITS = 100;
const SURFACE_FRAMES = [
  "M-18-18C-18-45 18-45 18-18C45-18 45 18 18 18C18 45-18 45-18 18C-45 18-45-18-18-18Z",
  "M-32 0a32 32 0 1 0 64 0a32 32 0 1 0-64 0Z",
  "M0-40L40 0L0 40L-40 0Z",
  "M-29-29H29V29H-29Z",
];
const AIR_FRAMES = [
  "M-19 25C-45 25-45-16-19-16C-19-44 19-44 19-16C45-16 45 25 19 25",
  "M-30 27C-30-54 30-54 30 27",
  "M-29 27V-14L0-40L29-14V27",
  "M-29 27V-33H29V27",
];
const FRIEND_LAND_FRAME = "M-39-26H39V26H-39Z";
/** The standard gives land and sea the same frame for three affiliations; a mark separates them. */
const DIMENSION_MARKS: Partial<Record<Dimension, string>> = {
  sea: "M-18 0q9-14 18 0t18 0",
  subsurface: "M-18-11q9-14 18 0t18 0M-12 11H12",
  unknown: "M-9-8C-9-21 10-21 10-9C10-2 0-3 0 6M0 15v1",
};
const STALE_SLASH = "M-38 38L38-38";
const LOCAL_CONTACT_BRACKETS = "M-45-20V-45H-20M20-45H45V-20M45 20V45H20M-20 45H-45V20";
/** The standard's exercise amplifier, an X at the upper right. */
const EXERCISE_MARK = "M18-46L46-18M46-46L18-18";
const UNCERTAIN_FRAME_DASHES = [13, 13];

export function getColourIndex(affiliation: number, isExercise: boolean): number {
  return isExercise ? AFFILIATIONS.length : affiliation;
}

export function getSymbolCell(
  affiliation: number,
  dimension: number,
  ageClass: number,
  isLocal = false,
  isExercise = false,
): number {
  const firstCell =
    (isExercise ? FIRST_EXERCISE_CELL : 0) +
    (isLocal ? FIRST_LOCAL_CELL : 0) +
    ageClass * FRAME_COUNT;
  return firstCell + affiliation * DIMENSIONS.length + dimension;
}

function parseSymbolCell(cell: number) {
  return {
    affiliation: Math.floor((cell % FRAME_COUNT) / DIMENSIONS.length),
    dimension: DIMENSIONS[cell % DIMENSIONS.length],
    ageClass: Math.floor((cell % FIRST_LOCAL_CELL) / FRAME_COUNT),
    isLocal: cell % FIRST_EXERCISE_CELL >= FIRST_LOCAL_CELL,
    isExercise: cell >= FIRST_EXERCISE_CELL,
  };
}

function createFrame(cell: number): Path2D {
  const { affiliation, dimension } = parseSymbolCell(cell);
  const base = BASE_AFFILIATIONS[affiliation];
  if (dimension === "air" || dimension === "subsurface") {
    const frame = new Path2D();
    frame.addPath(new Path2D(AIR_FRAMES[base]), { d: dimension === "air" ? 1 : -1 });
    return frame;
  }
  const isRectangle = dimension === "land" && AFFILIATIONS[base] === "friend";
  return new Path2D(isRectangle ? FRIEND_LAND_FRAME : SURFACE_FRAMES[base]);
}

/** Draws one symbol into the square from (0, 0) to (`sizePixels`, `sizePixels`). */
export function drawSymbol(
  context: CanvasRenderingContext2D,
  sizePixels: number,
  cell: number,
): void {
  const { affiliation, dimension, ageClass, isLocal, isExercise } = parseSymbolCell(cell);
  const frame = createFrame(cell);
  const colour = (ageClass === STALE ? STALE_COLOURS : SYMBOL_COLOURS)[
    getColourIndex(affiliation, isExercise)
  ];
  const pixelUnits = CELL_UNITS / sizePixels;
  context.save();
  context.scale(1 / pixelUnits, 1 / pixelUnits);
  context.translate(CELL_UNITS / 2, CELL_UNITS / 2);
  context.lineJoin = context.lineCap = "round";
  context.fillStyle = ageClass === FRESH ? colour : BACKGROUND_COLOUR;
  context.strokeStyle = ageClass === FRESH ? BACKGROUND_COLOUR : colour;
  context.lineWidth = ageClass === FRESH ? 6 : Math.max(7, pixelUnits);
  context.fill(frame);
  context.stroke(frame);
  context.stroke(new Path2D(DIMENSION_MARKS[dimension] ?? ""));
  if (ageClass === STALE) context.stroke(new Path2D(STALE_SLASH));
  context.lineCap = "butt";
  context.lineWidth = Math.max(8, pixelUnits);
  if (isLocal) {
    context.strokeStyle = LOCAL_CONTACT_COLOUR;
    context.stroke(new Path2D(LOCAL_CONTACT_BRACKETS));
  }
  if (affiliation !== BASE_AFFILIATIONS[affiliation]) {
    context.strokeStyle = ageClass === FRESH ? "#ffffff" : BACKGROUND_COLOUR;
    context.setLineDash(UNCERTAIN_FRAME_DASHES);
    context.stroke(frame);
  }
  if (isExercise) {
    context.setLineDash([]);
    for (const [style, width] of [
      [BACKGROUND_COLOUR, 18],
      ["#ffffff", 8],
    ] as const) {
      context.strokeStyle = style;
      context.lineWidth = width;
      context.stroke(new Path2D(EXERCISE_MARK));
    }
  }
  context.restore();
}

/** Returns every symbol at exactly `sizePixels`, in the order of `getSymbolCell`. */
export function drawAtlas(sizePixels: number): HTMLCanvasElement {
  const canvas = document.createElement("canvas");
  canvas.width = ATLAS_COLUMN_COUNT * sizePixels;
  canvas.height = ATLAS_ROW_COUNT * sizePixels;
  const context = getContext2d(canvas);
  for (let cell = 0; cell < CELL_COUNT; cell++) {
    const [column, row] = [cell % ATLAS_COLUMN_COUNT, Math.floor(cell / ATLAS_COLUMN_COUNT)];
    context.setTransform(1, 0, 0, 1, column * sizePixels, row * sizePixels);
    drawSymbol(context, sizePixels, cell);
  }
  return canvas;
}

/** Whether a symbol paints the point at `x`, `y` from its centre, in fractions of its size. */
export function isSymbolOpaqueAt(cell: number, x: number, y: number): boolean {
  if (Math.abs(x) > 0.5 || Math.abs(y) > 0.5) return false;
  const canvas = document.createElement("canvas");
  canvas.width = canvas.height = 1;
  const context = getContext2d(canvas);
  context.translate(-(x + 0.5) * CELL_UNITS, -(y + 0.5) * CELL_UNITS);
  drawSymbol(context, CELL_UNITS, cell);
  return context.getImageData(0, 0, 1, 1).data[3] > 0;
}
