package org.trackpicture.core.post;

import java.util.List;

/**
 * What keeps a post from the other posts' history.
 *
 * @param foreignPeerIds the running peers whose data is of another history
 */
public record HistoryStatus(Command awaitedCommand, List<Integer> foreignPeerIds) {
  public static final HistoryStatus NORMAL = new HistoryStatus(Command.NONE, List.of());

  /** The administrator's command for which a post waits. */
  public enum Command {
    NONE,
    BOOTSTRAP,
    RESTORE,
    SET_ASIDE_DATA
  }
}
