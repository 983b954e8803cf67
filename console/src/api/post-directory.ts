import { StoredValue } from "./stored-value";
import type { PostAddress, PostStatus } from "./types";

/** An older list of posts can name one that has since been revoked. */
const SHARED_POSTS_MAX_AGE_MILLIS = 5 * 60_000;

interface DirectoryState {
  currentUrl: string;
  posts: PostAddress[];
  revokedPosts: PostAddress[];
  /** The post that served the page, possibly under another URL than the one in `posts`. */
  originPost?: string;
}

/** The posts that this tab may send its token to. It never forgets a revocation. */
export class PostDirectory {
  private readonly storedState = new StoredValue<DirectoryState>("posts");
  /** Lets a new tab find a post while the one in its URL is down. `storedAt` is wall time. */
  private readonly sharedPosts = new StoredValue<{ posts: PostAddress[]; storedAt: number }>(
    "posts",
    localStorage,
  );
  private state: DirectoryState;

  constructor(private readonly originUrl: string) {
    const shared = this.sharedPosts.readValue();
    const isRecent = shared && Math.abs(Date.now() - shared.storedAt) < SHARED_POSTS_MAX_AGE_MILLIS;
    this.state = this.storedState.readValue() ?? {
      currentUrl: originUrl,
      posts: isRecent ? shared.posts : [],
      revokedPosts: [],
    };
  }

  /** The URL of the post that answered last. */
  get currentUrl(): string {
    return this.state.currentUrl;
  }

  addStatus(url: string, status: PostStatus): void {
    const revokedPosts = [...this.state.revokedPosts, ...status.revoked_posts];
    this.state = {
      currentUrl: url,
      posts: status.posts.map(({ name, url }) => ({ name, url })),
      revokedPosts: [...new Map(revokedPosts.map((post) => [post.name, post])).values()],
      originPost: url === this.originUrl ? status.post : this.state.originPost,
    };
    this.storedState.writeValue(this.state);
    this.sharedPosts.writeValue({
      posts: this.state.posts.map(({ name }) => ({ name, url: this.findUrl(name) })),
      storedAt: Date.now(),
    });
  }

  isRevoked(postName: string): boolean {
    return this.state.revokedPosts.some(({ name }) => name === postName);
  }

  isRevokedUrl(url: string): boolean {
    const { revokedPosts, originPost } = this.state;
    return revokedPosts.some(
      (post) =>
        post.url === url ||
        (url === this.originUrl && post.name === originPost && post.url !== null),
    );
  }

  /** Returns null for a post that is revoked or has no known URL. */
  findUrl(postName: string): string | null {
    const url = this.state.posts.find(({ name }) => name === postName)?.url ?? null;
    return url === null || this.isRevoked(postName) || this.isRevokedUrl(url) ? null : url;
  }

  getUrls(excludedPostName = ""): string[] {
    return this.state.posts
      .filter(({ name }) => name !== excludedPostName)
      .flatMap(({ name }) => this.findUrl(name) ?? []);
  }
}
