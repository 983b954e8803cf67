// Validates what an operator types. No DOM access.

import { toPoint } from "mgrs";

/** White space, characters without a glyph, and the empty Braille pattern. */
const BLANK_TEXT = /^[\p{Z}\p{C}\p{M}\p{Default_Ignorable_Code_Point}\u2800]+$/u;
const MAX_LABEL_BYTES = 128;
const MGRS_REFERENCE = /^(\d{1,2}) *([C-HJ-NP-X]) *([A-HJ-NP-Z][A-HJ-NP-V]) *(\d+) *(\d*)$/;
const DECIMAL_POSITION = /^([+-]?\d+(?:\.\d+)?)°? *([NS]?)[ ,;]+([+-]?\d+(?:\.\d+)?)°? *([EW]?)$/;
/** Bands of 8 degrees from 80°S; the last one has 12. */
const LATITUDE_BANDS = "CDEFGHJKLMNPQRSTUVWX";
/** A map sheet's grid continues a little beyond its band. */
const BAND_TOLERANCE_DEGREES = 0.5;
const UNUSED_SVALBARD_ZONES = [32, 34, 36];
/** The column letters of a zone, by the zone's number modulo 3. */
const COLUMN_LETTERS = ["STUVWXYZ", "ABCDEFGH", "JKLMNPQR"];

export type ParsedPosition = { latitude: number; longitude: number } | { error: string };

/** Returns "" for a valid label and for the empty text, which sets no label. */
export function getLabelError(label: string): string {
  if (BLANK_TEXT.test(label)) return "A label needs a visible character.";
  const byteCount = new TextEncoder().encode(label).length;
  return byteCount > MAX_LABEL_BYTES
    ? `The label has ${byteCount} bytes; the limit is ${MAX_LABEL_BYTES}.`
    : "";
}

/** Reads an MGRS reference, or a latitude and a longitude in decimal degrees. */
export function parsePosition(input: string): ParsedPosition {
  const text = input.trim().toUpperCase().replaceAll(/\s/g, " ");
  const reference = MGRS_REFERENCE.exec(text);
  if (reference) return parseMgrs(reference);
  const degrees = DECIMAL_POSITION.exec(text);
  if (!degrees) return { error: "Enter MGRS, as in 34U CF 456 412, or degrees, as in 54.5, 18.6." };
  const applyHemisphere = (value: string, hemisphere: string) =>
    /[SW]/.test(hemisphere) ? -Math.abs(Number(value)) : Number(value);
  const latitude = applyHemisphere(degrees[1], degrees[2]);
  const longitude = applyHemisphere(degrees[3], degrees[4]);
  if (Math.abs(latitude) > 90) return { error: `Latitude ${latitude} is outside -90 to 90.` };
  if (Math.abs(longitude) > 180) return { error: `Longitude ${longitude} is outside -180 to 180.` };
  return { latitude, longitude };
}

/** Returns the centre of the square. The library would place a misheard letter far away. */
function parseMgrs([, zone, band, square, easting, northing]: string[]): ParsedPosition {
  const digits = easting + northing;
  if (![4, 6, 8, 10].includes(digits.length) || (northing && northing.length !== easting.length))
    return { error: "Easting and northing need the same number of digits, 2 to 5 each." };
  const zoneNumber = Number(zone);
  if (zoneNumber < 1 || zoneNumber > 60) return { error: `Zone ${zone} is outside 1 to 60.` };
  if (band === "X" && UNUSED_SVALBARD_ZONES.includes(zoneNumber))
    return { error: `There is no grid zone ${zone}X.` };
  const [longitude, latitude] = toPoint(zone + band + square + digits);
  const south = -80 + 8 * LATITUDE_BANDS.indexOf(band);
  const north = south + (band === "X" ? 12 : 8);
  const isInZone =
    COLUMN_LETTERS[zoneNumber % 3].includes(square[0]) &&
    latitude > south - BAND_TOLERANCE_DEGREES &&
    latitude < north + BAND_TOLERANCE_DEGREES &&
    Math.abs(longitude) <= 180;
  return isInZone
    ? { latitude, longitude }
    : { error: `Grid zone ${zone}${band} has no square ${square}.` };
}
