import type { PostSession } from "../api/post-session";
import { LAG_LIMIT_MILLIS } from "../api/types";
import { getElement } from "./dom";
import { discardToken, recordSignOut } from "./sign-in";

/** While the page can fail over to this many posts, another post's new URL is not worth a reload. */
const SUFFICIENT_FAILOVER_POST_COUNT = 3;

/**
 * Loads the page again, from the session's post, when the loaded one has become unusable:
 *
 * - The session has left the post that served it, and a reload would need that post. Usually a
 *   service worker holds a copy of the files, but browsers allow none on an insecure origin.
 * - That post is revoked, and must not supply the files again.
 * - Posts have new URLs, which the page's content security policy does not let it connect to.
 */
export class PageOrigin {
  /** The post that the previous page could not connect to, and that this one should move to. */
  readonly requestedPost = new URLSearchParams(location.hash.slice(1)).get("post");
  private hasFileCopy = false;
  /** Null while the policy is unknown. */
  private allowedOrigins: string[] | null = null;
  private idleSinceMillis = performance.now();

  constructor(
    private readonly session: PostSession,
    private readonly getViewFragment: () => string,
  ) {
    this.readPolicy().catch(console.warn);
    if (!("serviceWorker" in navigator)) return;
    navigator.serviceWorker.register("service-worker.js").catch(console.warn);
    void navigator.serviceWorker.ready.then(() => (this.hasFileCopy = true));
  }

  canConnectTo(url: string): boolean {
    return this.allowedOrigins?.includes(new URL(url).origin) ?? true;
  }

  /** The address bar names the post that served the page, which can be down. */
  showViewLink(): void {
    const link = getElement("view-link", HTMLAnchorElement);
    const url = new URL(`/${this.getViewFragment()}`, this.session.client.url);
    link.hidden = url.origin === location.origin;
    link.href = url.href;
  }

  /** `isIdle` says that the picture is live and that the operator has no input or action open. */
  replacePageIfRequired(isIdle: boolean): void {
    if (this.session.directory.isRevokedUrl(location.origin)) discardToken();
    if (!isIdle || !this.isReplacementRequired) this.idleSinceMillis = performance.now();
    // By then the session's post has all that the page has shown, so no track goes back.
    if (performance.now() - this.idleSinceMillis >= LAG_LIMIT_MILLIS) this.replacePage(null);
  }

  replacePage(requestedPost: string | null): void {
    const { url, token } = this.session.client;
    const parameters = new URLSearchParams({
      token,
      ...(requestedPost && { post: requestedPost }),
    });
    this.idleSinceMillis = Infinity;
    discardToken();
    location.replace(new URL(`/${this.getViewFragment()}&${parameters.toString()}`, url));
  }

  /** Loads the page again, which discards the picture, and shows `message` on the sign-in form. */
  signOut(message: string): void {
    recordSignOut(message);
    if (this.isReplacementRequired) location.replace(new URL("/#token=", this.session.client.url));
    else location.reload();
  }

  private async readPolicy(): Promise<void> {
    const policy = (await fetch("/")).headers.get("Content-Security-Policy");
    this.allowedOrigins =
      policy?.match(/https?:\/\/[^ ;]+/g)?.map((url) => new URL(url).origin) ?? null;
  }

  private get isReplacementRequired(): boolean {
    const { client, directory, status } = this.session;
    const hasLeftOrigin = new URL(client.url).origin !== location.origin;
    if (hasLeftOrigin && (!this.hasFileCopy || directory.isRevokedUrl(location.origin)))
      return true;
    const urls = status.posts.flatMap(({ name, self, reachable }) =>
      reachable && !self ? (directory.findUrl(name) ?? []) : [],
    );
    const allowedCount = urls.filter((url) => this.canConnectTo(url)).length;
    return allowedCount < Math.min(urls.length, SUFFICIENT_FAILOVER_POST_COUNT);
  }
}
