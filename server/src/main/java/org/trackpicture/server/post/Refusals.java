package org.trackpicture.server.post;

import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Result;

/** Tells the results that a later attempt can change from the final ones. */
public final class Refusals {
  private Refusals() {}

  /** Returns whether {@code reason} says nothing against the request itself. */
  public static boolean isTransient(RefusalReason reason) {
    return switch (reason) {
      case OWNER_UNREACHABLE, STANDBY_UNREACHABLE, RECOVERING, OVERLOADED -> true;
      default -> false;
    };
  }

  /** Returns false if the post would itself refuse a request for {@code shard}. */
  public static boolean mayReachOwner(PostStatus status, int shard) {
    return status.state() == PostStatus.State.CONNECTED || status.shards().get(shard).ownerAlive();
  }

  /** Returns whether a request with {@code result} can be unsaved although it is valid. */
  public static boolean needsRetry(Result result) {
    return result instanceof Result.Unknown
        || (result instanceof Result.Refused refused && isTransient(refused.reason()));
  }
}
