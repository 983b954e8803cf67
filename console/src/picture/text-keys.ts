// The forms in which tracks are searched and sorted.

import type { TrackDetails } from "../api/types";

/** Latin letters that Unicode does not decompose into a base letter and a mark. */
const BASE_LETTERS: Partial<Record<string, string>> = {
  ł: "l",
  ø: "o",
  đ: "d",
  ð: "d",
  ħ: "h",
  ı: "i",
  ß: "ss",
  æ: "ae",
  œ: "oe",
  þ: "th",
  ς: "σ",
};
const IGNORED_CHARACTERS = /[\p{M}\p{Z}\p{Pd}\p{Pc}\p{Cf}\s'’ʼ]/gu;
const NON_ASCII_LETTERS = /[^\p{ASCII}]/gu;

export interface TextKeys {
  /** The results of `normalizeText` for everything that a search can match. */
  searchKeys: string[];
  /** Orders names by character, except that numbers are ordered by value. */
  sortKey: string;
}

/** Removes case, accents, spaces, hyphens, underscores and apostrophes. A text of nothing else stays as it is. */
export function normalizeText(text: string): string {
  return (
    text
      .normalize("NFKD")
      .toLowerCase()
      .replaceAll(IGNORED_CHARACTERS, "")
      .replaceAll(NON_ASCII_LETTERS, (letter) => BASE_LETTERS[letter] ?? letter) || text
  );
}

export function createTextKeys(id: string, label: string, details: TrackDetails): TextKeys {
  const {
    squawk,
    icao_address,
    reported_label = "",
    merged_ids = [],
    conflicts = [],
    claims = [],
  } = details;
  const statedTexts = [{ label, squawk, icao_address }, ...conflicts, ...claims].flatMap(
    (values) => [values.label ?? "", values.squawk ?? "", values.icao_address ?? ""],
  );
  // A number is preceded by its digit count, before a separator between two numbers is removed.
  const numberedName = (label || id).replaceAll(
    /0*(\d+)/g,
    (_, digits: string) => String(digits.length).padStart(3, "0") + digits,
  );
  return {
    searchKeys: [id, ...statedTexts, reported_label, ...merged_ids]
      .filter(Boolean)
      .map(normalizeText),
    sortKey: normalizeText(numberedName),
  };
}
