// Starts the operator's moves to another post, and announces every move.

import type { PostSession } from "../api/post-session";
import { capitalizeText } from "./format";

export type NoticeListener = (title: string, detail: string) => void;

export function requestMove(session: PostSession, name: string, showNotice: NoticeListener): void {
  const url = session.directory.findUrl(name);
  if (!url) return;
  showNotice("Moving", `Waiting for ${capitalizeText(name)} to answer.`);
  session.moveToPost(url).catch(() => {
    const hint = url.startsWith("https:") ? ", or this browser does not trust its certificate" : "";
    showNotice("Not moved", `${capitalizeText(name)} does not answer this console${hint}.`);
  });
}

export function describeMove(
  session: PostSession,
  previousPost: string,
  automatic: boolean,
): string {
  const failure = session.directory.isRevoked(previousPost) ? "was revoked" : "stopped answering";
  const cause = automatic ? `${capitalizeText(previousPost)} ${failure}. ` : "";
  return `${cause}This console now uses ${capitalizeText(session.status.post)}.`;
}
