import { AFFILIATIONS, DOMAINS } from "../api/types";
import type { MapView } from "../map/map-view";
import { getBounds, getCorners } from "../map/viewport";
import { FRESH } from "../picture/track-age";
import { ANY_VALUE_MASK, isFilterActive, NO_FILTER } from "../picture/track-filter";
import { createButton, createSymbolIcon, getElement } from "./dom";
import { capitalizeText } from "./format";
import type { ViewStore } from "./view-store";

type MaskKey = "domainMask" | "affiliationMask";
/** Codes in display order, with unknown last. */
const DISPLAY_CODES = [1, 2, 3, 0];
const TOGGLE_TITLES: Partial<Record<string, string>> = {
  hostile: "Hostile and suspect tracks",
  friend: "Friends and assumed friends",
};

/** The search field and the filters by domain, affiliation and area. */
export class FilterPanel {
  private readonly search = getElement("search", HTMLInputElement);
  private readonly toggles: { button: HTMLElement; key: MaskKey; bit: number }[] = [];

  constructor(
    private readonly store: ViewStore,
    private readonly map: MapView,
  ) {
    const friend = AFFILIATIONS.indexOf("friend");
    const land = DOMAINS.indexOf("land");
    for (const code of DISPLAY_CODES) {
      this.addToggle(
        "domain-filter",
        "domainMask",
        code,
        DOMAINS[code],
        createSymbolIcon(friend, code, FRESH),
      );
      this.addToggle(
        "affiliation-filter",
        "affiliationMask",
        code,
        AFFILIATIONS[code],
        createSymbolIcon(code, land, FRESH),
      );
    }
    this.search.oninput = () => store.updateQuery({ search: this.search.value });
    getElement("area-draw", HTMLElement).onclick = () => map.setDrawingArea(!map.isDrawingArea);
    getElement("area-view", HTMLElement).onclick = () =>
      store.updateFilter({ area: getBounds(...getCorners(map.viewport)) });
    getElement("area-clear", HTMLElement).onclick = () => store.updateFilter({ area: null });
    getElement("filter-reset", HTMLElement).onclick = () => store.updateFilter(NO_FILTER);
  }

  showState(): void {
    const { filter, query } = this.store.state;
    if (this.search.value !== query.search) this.search.value = query.search;
    for (const { button, key, bit } of this.toggles)
      button.ariaPressed = String(filter[key] !== ANY_VALUE_MASK && (filter[key] & bit) !== 0);
    getElement("area-draw", HTMLElement).ariaPressed = String(this.map.isDrawingArea);
    getElement("area-clear", HTMLButtonElement).disabled = !filter.area;
    getElement("filter-reset", HTMLElement).hidden = !isFilterActive(filter);
  }

  /** A group with no pressed button selects every value. */
  private addToggle(
    groupId: string,
    key: MaskKey,
    code: number,
    name: string,
    icon: HTMLElement,
  ): void {
    const bit = 1 << code;
    const button = createButton(capitalizeText(name), () => {
      const mask = this.store.state.filter[key];
      this.store.updateFilter({
        [key]: mask === ANY_VALUE_MASK ? bit : mask ^ bit || ANY_VALUE_MASK,
      });
    });
    button.title = TOGGLE_TITLES[name] ?? "";
    button.prepend(icon);
    getElement(groupId, HTMLElement).append(button);
    this.toggles.push({ button, key, bit });
  }
}
