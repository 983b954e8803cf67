package org.trackpicture.core.facts;

/**
 * The cluster in which a fact was stated, and the id for which it was. An empty text means the
 * cluster or the track that holds the fact.
 */
public record Scope(String cluster, String trackId) implements Comparable<Scope> {
  public static final Scope OWN = new Scope("", "");

  @Override
  public int compareTo(Scope other) {
    int order = cluster.compareTo(other.cluster);
    return order != 0 ? order : trackId.compareTo(other.trackId);
  }
}
