import type { PostSession } from "../api/post-session";
import { AFFILIATIONS, DOMAINS } from "../api/types";
import type { Scene } from "../picture/messages";
import { AGE_CLASS_NAMES, AGEING_FRACTION } from "../picture/track-age";
import type { Condition } from "./conditions";
import { createSymbolIcon, getElement, setTextById } from "./dom";
import { capitalizeText, formatDuration, formatInteger, formatLag, formatTime } from "./format";

const RATE_WINDOW_MILLIS = 2000;

/** The header: the post, its state, the tracks by age, the update rate and cluster time. */
export class StatusBar {
  private windowStart = { millis: performance.now(), recordCount: 0 };

  constructor() {
    AGE_CLASS_NAMES.forEach((name, ageClass) => {
      getElement(`count-${name}`, HTMLElement).before(
        createSymbolIcon(AFFILIATIONS.indexOf("friend"), DOMAINS.indexOf("land"), ageClass),
      );
    });
  }

  showScene(
    scene: Scene,
    { status, isAnswering }: PostSession,
    condition: Condition | null,
    timeMillis: number,
  ): void {
    const post = capitalizeText(status.post);
    const state = scene.playback ? "Playback" : (condition?.title ?? "Live");
    const title = `${scene.realAlerts.alertCount > 0 ? "ALERT · " : ""}${state} · ${post} · trackpicture`;
    if (document.title !== title) document.title = title;
    document.body.dataset.severity = condition?.severity ?? "normal";
    setTextById("post-name", post);
    setTextById("post-state", state);
    setTextById("lag", condition?.severity === "critical" ? "–" : formatLag(status.lag_ms));
    const lostNames = status.posts
      .filter((entry) => !entry.reachable && !entry.self)
      .map(({ name }) => name);
    const postCount = status.posts.length;
    setTextById("post-count", `${isAnswering ? postCount - lostNames.length : "?"}/${postCount}`);
    const isOnePostLost = isAnswering && status.state === "connected" && lostNames.length === 1;
    setTextById("lost-post", isOnePostLost ? ` · ${capitalizeText(lostNames[0])} lost` : "");
    getElement("cluster-toggle", HTMLElement).classList.toggle(
      "danger",
      !isAnswering || lostNames.length > 0,
    );
    setTextById("clock", formatTime(timeMillis));
    getElement("sign-out", HTMLElement).title =
      `Signed in as ${status.credential} (${status.role})`;
    const fractions = [AGEING_FRACTION, AGEING_FRACTION, 1];
    AGE_CLASS_NAMES.forEach((name, ageClass) => {
      const count = getElement(`count-${name}`, HTMLElement);
      const thresholds = DOMAINS.map(
        (domain) =>
          `${domain} ${formatDuration(status.stale_after_ms[domain] * fractions[ageClass])}`,
      );
      setTextById(count.id, formatInteger(scene.countByAgeClass[ageClass]));
      count.title = `Age ${name === "fresh" ? "up to" : "over"}: ${thresholds.join(", ")}`;
    });
    this.showRate(scene.health.recordCount);
  }

  private showRate(recordCount: number): void {
    const millis = performance.now();
    const elapsedMillis = millis - this.windowStart.millis;
    if (elapsedMillis < RATE_WINDOW_MILLIS) return;
    setTextById(
      "update-rate",
      formatInteger(((recordCount - this.windowStart.recordCount) * 1000) / elapsedMillis),
    );
    this.windowStart = { millis, recordCount };
  }
}
