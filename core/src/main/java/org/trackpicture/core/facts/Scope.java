package org.trackpicture.core.facts;

import org.trackpicture.core.wire.Interned;

/**
 * The cluster in which a fact was stated, and the id for which it was. An empty text means the
 * cluster or the track that holds the fact.
 */
public record Scope(@Interned String cluster, @Interned String trackId)
    implements Comparable<Scope> {
  public static final Scope OWN = new Scope("", "");

  /** Precedes a federate's name in the name of its source. No credential's name has a colon. */
  public static final String FEDERATE_PREFIX = "federate:";

  /** No name or id has a control character. */
  private static final char ALIAS_SEPARATOR = 0x1F;

  public static boolean isFederateSource(String source) {
    return source.startsWith(FEDERATE_PREFIX);
  }

  /** Returns the scope of the reports of {@code source}. */
  public static Scope ofSource(String source) {
    String aliasId = getAliasId(source);
    if (isFederateSource(source)) {
      return new Scope(getSourceName(source).substring(FEDERATE_PREFIX.length()), aliasId);
    }
    return aliasId.isEmpty() ? OWN : new Scope("", aliasId);
  }

  /**
   * Returns {@code source} as the source of {@code aliasId} at its primary. One sensor's two ids
   * are thus two sources, of which one moves the track.
   */
  public static String qualifySource(String source, String aliasId) {
    return aliasId.isEmpty()
        ? getSourceName(source)
        : getSourceName(source) + ALIAS_SEPARATOR + aliasId;
  }

  /** Returns {@code source} without an alias, as clients know it. */
  public static String getSourceName(String source) {
    int index = source.indexOf(ALIAS_SEPARATOR);
    return index < 0 ? source : source.substring(0, index);
  }

  /** Returns the alias for which {@code source} has stated something, or an empty text. */
  public static String getAliasId(String source) {
    int index = source.indexOf(ALIAS_SEPARATOR);
    return index < 0 ? "" : source.substring(index + 1);
  }

  public boolean isFederated() {
    return !cluster.isEmpty();
  }

  @Override
  public int compareTo(Scope other) {
    int order = cluster.compareTo(other.cluster);
    return order != 0 ? order : trackId.compareTo(other.trackId);
  }
}
