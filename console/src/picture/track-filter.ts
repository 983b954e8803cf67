import { AFFILIATIONS, BASE_AFFILIATIONS, DOMAINS } from "../api/types";
import type { Bounds } from "../map/viewport";
import { ALERT_TRAIT, type TrackTable } from "./track-table";

/** Each mask has one bit per accepted domain or base affiliation. */
export interface TrackFilter {
  area: Bounds | null;
  domainMask: number;
  affiliationMask: number;
}

export const ANY_VALUE_MASK = 0xf;
export const NO_FILTER: TrackFilter = {
  area: null,
  domainMask: ANY_VALUE_MASK,
  affiliationMask: ANY_VALUE_MASK,
};

export function isFilterActive(filter: TrackFilter): boolean {
  return Object.keys(formatFilter(filter)).length > 0;
}

export function matchesFilter(filter: TrackFilter, table: TrackTable, slot: number): boolean {
  if (table.traits[slot] & ALERT_TRAIT) return true;
  if (!((filter.domainMask >> table.domain[slot]) & 1)) return false;
  if (!((filter.affiliationMask >> BASE_AFFILIATIONS[table.affiliation[slot]]) & 1)) return false;
  if (!filter.area) return true;
  const { west, south, east, north } = filter.area;
  const longitude = table.longitude[slot];
  return (
    table.latitude[slot] >= south &&
    table.latitude[slot] <= north &&
    (west <= east ? longitude >= west && longitude <= east : longitude >= west || longitude <= east)
  );
}

/** Returns the filter as the API's query parameters, without those that select everything. */
export function formatFilter(filter: TrackFilter): Record<string, string> {
  const { area, domainMask, affiliationMask } = filter;
  const formatMask = (names: readonly string[], mask: number) =>
    names.filter((_, code) => (mask >> code) & 1).join(",");
  return {
    ...(area && { bbox: [area.west, area.south, area.east, area.north].join(",") }),
    ...(domainMask !== ANY_VALUE_MASK && { domain: formatMask(DOMAINS, domainMask) }),
    ...(affiliationMask !== ANY_VALUE_MASK && {
      affiliation: formatMask(AFFILIATIONS, affiliationMask),
    }),
  };
}

/** The inverse of `formatFilter`. An invalid parameter selects everything, so it hides no track. */
export function parseFilter(parameters: URLSearchParams): TrackFilter {
  const parseMask = (names: readonly string[], key: string, getBit = (code: number) => code) => {
    const values = parameters.get(key)?.split(",") ?? [];
    return (
      names.reduce(
        (mask, name, code) => mask | (values.includes(name) ? 1 << getBit(code) : 0),
        0,
      ) || ANY_VALUE_MASK
    );
  };
  const [west, south, east, north] = (parameters.get("bbox") ?? "").split(",").map(Number);
  const isValid =
    Math.abs(west) <= 180 && Math.abs(east) <= 180 && south >= -90 && south <= north && north <= 90;
  return {
    area: isValid ? { west, south, east, north } : null,
    domainMask: parseMask(DOMAINS, "domain"),
    affiliationMask: parseMask(AFFILIATIONS, "affiliation", (code) => BASE_AFFILIATIONS[code]),
  };
}
