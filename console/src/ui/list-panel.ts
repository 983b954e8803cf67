import {
  SORT_KEYS,
  type ListPage,
  type RowTarget,
  type Scene,
  type SceneRequest,
  type Subset,
  type TrackView,
  type WorkerAnswers,
} from "../picture/messages";
import { AGE_CLASS_NAMES } from "../picture/track-age";
import { isFilterActive, NO_FILTER } from "../picture/track-filter";
import {
  createElement,
  getElement,
  setChildCount,
  setSymbolIcon,
  setText,
  setTextById,
} from "./dom";
import { formatCount, formatDuration, formatInteger } from "./format";
import { describeType, getMarks, getStyleKind } from "./track-text";
import type { ViewStore } from "./view-store";

/** The height of `.track-row` in list.css. */
const ROW_PIXELS = 38;
/** The order is held for this long after a key has moved the selection. */
const KEYBOARD_HOLD_MILLIS = 5000;
const OVERSCAN_ROW_COUNT = 4;
const SUBSET_NAMES: Record<Subset, string> = {
  ownerless: "No owner",
  local: "Local",
  alerts: "Alerts",
};

export interface ListListener {
  onSelect(trackId: string | null): void;
  onScroll(): void;
  findRow(target: RowTarget): Promise<WorkerAnswers["row"]>;
}

/**
 * The sortable track list, a list box with one tab stop. Only the rows in view exist in the
 * document. The order is held while the pointer or the keyboard is in the list, so that a row does
 * not change its track between the operator's look and her click.
 */
export class ListPanel {
  private readonly scroller = getElement("list-scroller", HTMLElement);
  private isPointerInside = false;
  /** The list scrolls to each selection once, and then stays where the operator puts it. */
  private revealedId: string | null = null;
  private lastKeyMillis = -Infinity;
  private lastKeyboardStep = Promise.resolve();

  constructor(
    private readonly store: ViewStore,
    private readonly listener: ListListener,
  ) {
    this.scroller.onscroll = () => listener.onScroll();
    this.scroller.onkeydown = (event) => this.onKeyDown(event);
    // Unlike :hover, this stays true after a touch, until the next one.
    const list = getElement("list", HTMLElement);
    addEventListener(
      "pointerover",
      ({ target }) => (this.isPointerInside = list.contains(target as Node)),
    );
    document.documentElement.onmouseleave = () => (this.isPointerInside = false);
    for (const sortKey of SORT_KEYS) {
      getElement(`sort-${sortKey}`, HTMLElement).onclick = () => {
        const { query } = store.state;
        this.scroller.scrollTop = 0;
        store.updateQuery({ sortKey, descending: query.sortKey === sortKey && !query.descending });
      };
    }
    getElement("subset-reset", HTMLElement).onclick = () => store.updateQuery({ subset: null });
    getElement("list-filter-reset", HTMLElement).onclick = () => {
      store.updateFilter(NO_FILTER);
      store.updateQuery({ subset: null });
    };
    getElement("search", HTMLElement).onkeydown = (event) => {
      if (event.isComposing) return;
      if (event.key !== "Enter" && event.key !== "ArrowDown") return;
      event.preventDefault();
      this.scroller.focus();
      this.moveSelection(event.key === "Enter" ? "certain" : "best");
    };
    getElement("search", HTMLElement).addEventListener("input", () => {
      this.scroller.scrollTop = 0;
      this.revealedId = store.state.selectedId;
    });
  }

  getListRequest(): Pick<SceneRequest, "firstRowIndex" | "rowCount" | "isOrderHeld"> {
    return {
      firstRowIndex: Math.max(
        0,
        Math.floor(this.scroller.scrollTop / ROW_PIXELS) - OVERSCAN_ROW_COUNT,
      ),
      rowCount: Math.ceil(this.scroller.clientHeight / ROW_PIXELS) + 2 * OVERSCAN_ROW_COUNT,
      isOrderHeld: this.isOrderHeld,
    };
  }

  selectBestMatch(): void {
    this.moveSelection("best");
  }

  /** Each step starts from the last one's result. */
  private moveSelection(target: RowTarget): void {
    this.lastKeyMillis = performance.now();
    this.lastKeyboardStep = this.lastKeyboardStep.then(async () => {
      const row = await this.listener.findRow(target);
      // The previous track's panel must not pass for the result of a search.
      if (!row && typeof target !== "number") this.listener.onSelect(null);
      if (!row) return;
      this.scrollToRow(row.rowIndex);
      this.listener.onSelect(row.trackId);
    });
  }

  private scrollToRow(rowIndex: number): void {
    const { scrollTop, clientHeight } = this.scroller;
    const top = rowIndex * ROW_PIXELS;
    this.scroller.scrollTop = Math.min(top, Math.max(scrollTop, top + ROW_PIXELS - clientHeight));
  }

  showPage({ list: page, selectedId, playback }: Scene): void {
    // A playback that is loading, or has failed, does not know that the picture was empty.
    this.showSummary(page, !playback || playback.phase === "shown" || page.matchCount > 0);
    getElement("list-extent", HTMLElement).style.height = `${page.rowCount * ROW_PIXELS}px`;
    if (selectedId !== this.revealedId && (page.selectedRowIndex >= 0 || selectedId === null)) {
      this.revealedId = selectedId;
      if (selectedId !== null) this.scrollToRow(page.selectedRowIndex);
    }
    const container = getElement("list-rows", HTMLElement);
    container.style.top = `${page.firstRowIndex * ROW_PIXELS}px`;
    const rows = setChildCount(container, page.rows.length, createRow);
    rows.forEach((row, index) => {
      row.id = `row-${page.firstRowIndex + index}`;
      this.showRow(row, page.rows[index]);
    });
    const selectedRow = rows.find((row) => row.ariaSelected === "true");
    this.scroller.setAttribute("aria-activedescendant", selectedRow?.id ?? "");
  }

  private get isOrderHeld(): boolean {
    return (
      this.isPointerInside ||
      (this.scroller.matches(":focus") &&
        performance.now() - this.lastKeyMillis < KEYBOARD_HOLD_MILLIS)
    );
  }

  private onKeyDown(event: KeyboardEvent): void {
    const pageRowCount = Math.max(1, Math.floor(this.scroller.clientHeight / ROW_PIXELS));
    const offset = {
      ArrowDown: 1,
      ArrowUp: -1,
      PageDown: pageRowCount,
      PageUp: -pageRowCount,
      End: Infinity,
      Home: -Infinity,
    }[event.key];
    if (offset === undefined) return;
    event.preventDefault();
    this.moveSelection(offset);
  }

  private showSummary(
    { matchCount, appendedCount, canHideExactMatch }: ListPage,
    isLoaded: boolean,
  ): void {
    const { query, filter } = this.store.state;
    for (const sortKey of SORT_KEYS) {
      getElement(`sort-${sortKey}`, HTMLElement).dataset.order =
        sortKey !== query.sortKey ? "" : query.descending ? "descending" : "ascending";
    }
    getElement("subset-reset", HTMLElement).hidden = !query.subset;
    if (query.subset) setTextById("subset-reset", `${SUBSET_NAMES[query.subset]} ×`);
    setTextById("list-count", formatCount(matchCount, "track"));
    const appended = appendedCount > 0 ? `, ${formatInteger(appendedCount)} new at the end` : "";
    setTextById("list-held", this.isOrderHeld && matchCount > 1 ? `order held${appended}` : "");
    const isRestricted = isFilterActive(filter) || query.subset !== null;
    getElement("list-empty", HTMLElement).hidden =
      !isLoaded || (matchCount > 0 && !(canHideExactMatch && isRestricted));
    getElement("list-filter-reset", HTMLElement).hidden = !isRestricted;
    const unrestrictedText = query.search.trim()
      ? "No track matches."
      : "The picture has no tracks.";
    setTextById(
      "list-empty-text",
      isRestricted
        ? `No ${matchCount > 0 ? "exact " : ""}match within the filter. The filter may hide the track.`
        : unrestrictedText,
    );
  }

  private showRow(row: HTMLElement, track: TrackView): void {
    const [icon, name, id, altitude, speed, age] = row.children;
    row.dataset.trackId = track.id;
    row.dataset.age = track.isIncluded ? AGE_CLASS_NAMES[track.ageClass] : "absent";
    row.dataset.kind = getStyleKind(track);
    row.ariaSelected = String(track.id === this.store.state.selectedId);
    // A mouse selects when it is pressed; a touch can still become a scroll.
    row.onpointerdown = (event) => {
      const selectTrack = () => this.listener.onSelect(track.id);
      row.onclick = event.pointerType === "mouse" ? null : selectTrack;
      if (event.pointerType === "mouse") selectTrack();
    };
    setSymbolIcon(icon as HTMLCanvasElement, track.symbolCell);
    setText(name, track.label || track.id);
    const marks = getMarks(track);
    setText(id, [...marks, track.label ? track.id : describeType(track)].join(" · "));
    id.classList.toggle("marked", marks.length > 0);
    setText(altitude, formatInteger(track.altitude));
    setText(speed, formatInteger(track.speed));
    setText(age, track.isIncluded ? formatDuration(track.ageMillis) : "gone");
  }
}

function createRow(): HTMLElement {
  const cells = ["name", "id", "altitude", "speed", "age"].map((name) =>
    createElement("span", name),
  );
  const row = createElement("div", "track-row", createElement("canvas", "symbol"), ...cells);
  row.role = "option";
  return row;
}
