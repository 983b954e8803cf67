import type { PostSession } from "../api/post-session";
import { LAG_LIMIT_MILLIS } from "../api/types";
import { discardToken, recordSignOut } from "./sign-in";

/**
 * Keeps the page reloadable after the session has left the post that served it. Usually a service
 * worker holds a copy of the files. Browsers allow none on an insecure origin, and a revoked post
 * must not supply the files again; in both cases the page moves to the session's post.
 */
export class PageOrigin {
  private hasFileCopy = false;
  private idleSinceMillis = performance.now();

  constructor(private readonly session: PostSession) {
    if (!("serviceWorker" in navigator)) return;
    navigator.serviceWorker.register("service-worker.js").catch(console.warn);
    void navigator.serviceWorker.ready.then(() => (this.hasFileCopy = true));
  }

  /** `isIdle` says that the picture is live and that the operator has no input or action open. */
  moveIfRequired(isIdle: boolean, getViewFragment: () => string): void {
    if (!isIdle || !this.isMoveRequired) this.idleSinceMillis = performance.now();
    // By then the new post has all that the page has shown, so no track goes back.
    if (performance.now() - this.idleSinceMillis < LAG_LIMIT_MILLIS) return;
    this.idleSinceMillis = Infinity;
    const { url, token } = this.session.client;
    discardToken();
    location.replace(new URL(`/${getViewFragment()}&token=${encodeURIComponent(token)}`, url));
  }

  /** Loads the page again, which discards the picture, and shows `message` on the sign-in form. */
  signOut(message: string): void {
    recordSignOut(message);
    if (this.isMoveRequired) location.replace(new URL("/#token=", this.session.client.url));
    else location.reload();
  }

  private get isMoveRequired(): boolean {
    const { client, directory } = this.session;
    return (
      new URL(client.url).origin !== location.origin &&
      (!this.hasFileCopy || directory.isRevokedUrl(location.origin))
    );
  }
}
