package org.trackpicture.core.facts;

/**
 * The cluster in which a fact was stated, and the id for which it was. An empty text means the
 * cluster or the track that holds the fact.
 */
public record Scope(String cluster, String trackId) implements Comparable<Scope> {
  public static final Scope OWN = new Scope("", "");

  /** Precedes a federate's name in the name of its source. No credential's name has a colon. */
  public static final String FEDERATE_PREFIX = "federate:";

  public static boolean isFederateSource(String source) {
    return source.startsWith(FEDERATE_PREFIX);
  }

  /** Returns the scope of the reports of {@code source}. */
  public static Scope ofSource(String source) {
    return isFederateSource(source)
        ? new Scope(source.substring(FEDERATE_PREFIX.length()), "")
        : OWN;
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
