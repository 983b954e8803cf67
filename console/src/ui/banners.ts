import type { BannerAction, Condition } from "./conditions";
import { createElement, getElement, setChildCount, setText } from "./dom";
import { formatDuration, formatTime } from "./format";

const NOTICE_MILLIS = 15_000;
/** A condition that appears this soon after the picture has loaded can be older than it looks. */
const LOADING_MARGIN_MILLIS = 2000;
const ACTION_TEXTS: Record<BannerAction, string> = {
  ownerless: "List tracks",
  local: "Show contacts",
  alerts: "Show",
  show_outbox: "Show outbox",
  acknowledge: "Acknowledge",
  show_cluster: "Show posts",
};

/** Shows conditions above the map, each with the time at which it began. */
export class Banners {
  private firstSeenByKey = new Map<string, { timeMillis: number; canBeOlder: boolean }>();
  private liveSinceMillis: number | null = null;
  private notice: (Condition & { sinceMillis: number }) | null = null;

  constructor(private readonly onAction: (action: BannerAction, trackId?: string) => void) {}

  /** Shows a past event for a short time. */
  showNotice(title: string, detail: string, timeMillis: number): void {
    this.notice = { key: "notice", severity: "notice", title, detail, sinceMillis: timeMillis };
  }

  showConditions(current: Condition[], timeMillis: number, isStreamLive: boolean): void {
    const conditions =
      this.notice && timeMillis - this.notice.sinceMillis < NOTICE_MILLIS
        ? [...current, this.notice]
        : current;
    this.liveSinceMillis = isStreamLive ? (this.liveSinceMillis ?? timeMillis) : null;
    const now = {
      timeMillis,
      canBeOlder: timeMillis - (this.liveSinceMillis ?? timeMillis) < LOADING_MARGIN_MILLIS,
    };
    this.firstSeenByKey = new Map(
      conditions.map(({ key }) => [key, this.firstSeenByKey.get(key) ?? now]),
    );
    setChildCount(getElement("banners", HTMLElement), conditions.length, createBanner).forEach(
      (banner, index) => {
        const { key, severity, title, detail, action, trackId } = conditions[index];
        const { sinceMillis: startMillis } = conditions[index];
        const firstSeen = this.firstSeenByKey.get(key) ?? now;
        const sinceMillis = startMillis ?? firstSeen.timeMillis;
        const qualifier = startMillis === undefined && firstSeen.canBeOlder ? " or earlier" : "";
        const [titleElement, detailElement, sinceElement, button] = [
          ...banner.querySelectorAll("strong, span, button"),
        ] as HTMLElement[];
        banner.className = `banner ${severity}`;
        banner.dataset.condition = key;
        setText(titleElement, title);
        setText(detailElement, detail);
        setText(
          sinceElement,
          severity === "notice"
            ? `at ${formatTime(sinceMillis)}`
            : `since ${formatTime(sinceMillis)}${qualifier} · ${formatDuration(timeMillis - sinceMillis)}`,
        );
        button.hidden = !action;
        if (!action) return;
        setText(button, ACTION_TEXTS[action]);
        button.onclick = () => this.onAction(action, trackId);
      },
    );
  }
}

function createBanner(): HTMLElement {
  const title = createElement("strong", "");
  title.role = "alert";
  return createElement(
    "div",
    "",
    createElement(
      "p",
      "",
      title,
      " ",
      createElement("span", "detail"),
      " ",
      createElement("span", "since"),
    ),
    createElement("button", ""),
  );
}
