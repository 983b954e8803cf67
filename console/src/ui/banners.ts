import type { BannerAction, Condition } from "./conditions";
import { createElement, getElement, setChildCount, setText } from "./dom";
import { formatDuration, formatTime } from "./format";

const NOTICE_MILLIS = 15_000;
const ACTION_TEXTS: Record<BannerAction, string> = {
  show_stored: "Show stored picture",
  ownerless: "List tracks",
  local: "Show contacts",
  alerts: "Show",
  acknowledge: "Acknowledge",
  show_cluster: "Show posts",
};

/** Shows conditions above the map, each with the time at which it began. */
export class Banners {
  private firstSeenMillisByKey = new Map<string, number>();
  private notice: (Condition & { sinceMillis: number }) | null = null;

  constructor(private readonly onAction: (action: BannerAction, trackId?: string) => void) {}

  /** Shows a past event for a short time. */
  showNotice(title: string, detail: string, timeMillis: number): void {
    this.notice = { key: "notice", severity: "notice", title, detail, sinceMillis: timeMillis };
  }

  showConditions(current: Condition[], timeMillis: number): void {
    const conditions =
      this.notice && timeMillis - this.notice.sinceMillis < NOTICE_MILLIS
        ? [...current, this.notice]
        : current;
    this.firstSeenMillisByKey = new Map(
      conditions.map(({ key }) => [key, this.firstSeenMillisByKey.get(key) ?? timeMillis]),
    );
    setChildCount(getElement("banners", HTMLElement), conditions.length, createBanner).forEach(
      (banner, index) => {
        const { key, severity, title, detail, action, trackId } = conditions[index];
        const sinceMillis =
          conditions[index].sinceMillis ?? this.firstSeenMillisByKey.get(key) ?? timeMillis;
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
            : `since ${formatTime(sinceMillis)} · ${formatDuration(timeMillis - sinceMillis)}`,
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
