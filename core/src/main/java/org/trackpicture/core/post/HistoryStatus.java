package org.trackpicture.core.post;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.History;

/**
 * What keeps a post from the other posts' history.
 *
 * @param foreignPeerIds the running peers whose data is of another history
 * @param isolatedHistory the history of this post's data, if that is not its roster's
 */
public record HistoryStatus(
    Command awaitedCommand, List<Integer> foreignPeerIds, @Nullable History isolatedHistory) {
  public static final HistoryStatus NORMAL = new HistoryStatus(Command.NONE, List.of(), null);

  /** The administrator's command for which a post waits. */
  public enum Command {
    NONE,
    BOOTSTRAP,
    RESTORE,
    SET_ASIDE_DATA
  }
}
