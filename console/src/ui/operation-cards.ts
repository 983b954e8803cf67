import { isOpen, isQueued, isUnresolved, type OperationTracker } from "../api/operation-tracker";
import { createElement, getElement, setButtonTarget, setChildCount, setText } from "./dom";
import { formatTime } from "./format";
import { describeOperation, describeResult } from "./operation-text";

/** Shows one card per action. A card whose result is open or queued cannot be dismissed. */
export function showOperationCards(tracker: OperationTracker): void {
  // The outbox lists the earlier queued reports.
  const entries = tracker.entries.filter((entry, index) => index === 0 || !isQueued(entry));
  setChildCount(getElement("actions", HTMLElement), entries.length, createCard).forEach(
    (card, index) => {
      const entry = entries[index];
      const [title, dismissButton, result, time, retryButton, cancelButton] = [
        ...card.children,
      ] as HTMLElement[];
      const { status, text } = describeResult(entry, tracker.entries);
      card.dataset.status = status;
      for (const button of [dismissButton, retryButton, cancelButton])
        setButtonTarget(button, entry.operation.idempotencyKey);
      setText(title, describeOperation(entry.operation));
      setText(result, text);
      setText(time, `decided ${formatTime(entry.operation.decidedAtMillis)}`);
      dismissButton.hidden = isUnresolved(entry);
      dismissButton.onclick = () => tracker.dismissEntries((other) => other === entry);
      time.hidden = retryButton.hidden = status !== "unknown";
      setText(retryButton, entry.isSending ? "Sending…" : "Send again");
      retryButton.onclick = () => void tracker.sendAttempt(entry);
      const { trackId, change } = entry.operation;
      cancelButton.hidden = !(status === "unknown" && change.method === "PUT" && change.isNewTrack);
      cancelButton.onclick = () => void tracker.cancelReport(trackId);
    },
  );
}

/** Warns before a sign-out discards an open action. */
export function listenForSignOut(tracker: OperationTracker, onSignOut: () => void): void {
  const signOut = () => {
    tracker.discardEntries();
    onSignOut();
  };
  getElement("sign-out-confirm", HTMLElement).onclick = signOut;
  getElement("sign-out", HTMLElement).onclick = () =>
    tracker.entries.some(isOpen)
      ? getElement("sign-out-dialog", HTMLDialogElement).showModal()
      : signOut();
}

function createCard(): HTMLElement {
  const dismissButton = createElement("button", "quiet", "×");
  dismissButton.ariaLabel = "Dismiss";
  return createElement(
    "div",
    "action card",
    createElement("b", "action-title"),
    dismissButton,
    createElement("p", "action-text"),
    createElement("time", ""),
    createElement("button", "action-retry"),
    createElement("button", "action-cancel", "Cancel the report"),
  );
}
