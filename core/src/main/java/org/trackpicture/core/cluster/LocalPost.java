package org.trackpicture.core.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** This process's identity, its roster, and the newest incarnation that it knows of each post. */
public final class LocalPost {
  private static final int RANDOM_BITS = 16;

  /** The start of 2025. Counting from it keeps a number within 7 bytes. */
  private static final long NUMBER_ORIGIN_MILLIS = 1_735_689_600_000L;

  /** Shorter than any run, so that a restart with a correct clock guesses a higher number. */
  private static final long NUMBER_UNIT_MILLIS = 50;

  private final int postId;
  private final RandomGenerator random;
  private final List<Long> incarnationNumbers = new ArrayList<>();
  private Roster roster;
  private List<Integer> peerIds;
  private long ownNumber;
  private boolean active;
  private boolean hasMergedState;
  private boolean superseded;
  private boolean replaced;
  private boolean defersRenumbering;

  /**
   * The highest number of another incarnation of this post, while renumbering is deferred; or 0.
   */
  private long conflictingNumber;

  /**
   * The wall clock only makes the first incarnation number a good guess. If a voter knows a higher
   * one, the post takes a new number before it becomes active.
   */
  public LocalPost(int postId, Roster roster, long wallMillis, RandomGenerator random) {
    this.postId = postId;
    this.random = random;
    setRoster(roster);
    ownNumber =
        (Math.max(1, (wallMillis - NUMBER_ORIGIN_MILLIS) / NUMBER_UNIT_MILLIS) << RANDOM_BITS)
            + random.nextInt(1 << RANDOM_BITS);
  }

  public int getPostId() {
    return postId;
  }

  public Incarnation getIncarnation() {
    return new Incarnation(postId, ownNumber);
  }

  public Roster getRoster() {
    return roster;
  }

  public List<Integer> getPeerIds() {
    return peerIds;
  }

  public void setRoster(Roster roster) {
    this.roster = roster;
    peerIds = roster.selectMembers(id -> id != postId).stream().boxed().toList();
  }

  /** Returns whether this incarnation has merged the voters' state, and can vote and hold roles. */
  public boolean isActive() {
    return active;
  }

  /**
   * Returns whether the post has the voters' state, which suffices to read and forward even if it
   * is not durable.
   */
  public boolean hasMergedState() {
    return active || hasMergedState;
  }

  public void markStateMerged() {
    hasMergedState = true;
  }

  public void activateIncarnation() {
    active = true;
  }

  /** Returns whether a peer knows a higher number than this active incarnation has. */
  public boolean isSuperseded() {
    return superseded;
  }

  /** Returns whether a process that started after this one is running as this post. */
  public boolean isReplaced() {
    return replaced;
  }

  void markReplaced() {
    replaced = true;
  }

  /** Returns whether this process must take a higher number before it can become active. */
  public boolean hasConflictingNumber() {
    return conflictingNumber > 0;
  }

  /** From now on, only {@link #resolveNumberConflict} raises this process's number. */
  void deferRenumbering() {
    defersRenumbering = true;
  }

  /** Lowers the own number below that of any other process, until the conflict is resolved. */
  void resetNumber(long previousNumber) {
    conflictingNumber = Math.max(ownNumber, previousNumber);
    ownNumber = 1L + random.nextInt((1 << RANDOM_BITS) - 1);
    deferRenumbering();
  }

  void resolveNumberConflict() {
    ownNumber = conflictingNumber + 1 + random.nextInt(1 << RANDOM_BITS);
    conflictingNumber = 0;
  }

  public long getIncarnationNumber(int id) {
    return id == postId
        ? ownNumber
        : id < incarnationNumbers.size() ? incarnationNumbers.get(id) : 0;
  }

  /** False for this process too, from the moment it learns that it is superseded. */
  public boolean isNewest(Incarnation incarnation) {
    return !(superseded && incarnation.postId() == postId)
        && incarnation.number() >= getIncarnationNumber(incarnation.postId());
  }

  /** Returns the incarnation vector, indexed by post id. */
  public List<Long> getIncarnationNumbers() {
    return IntStream.range(0, Math.max(roster.posts().size(), incarnationNumbers.size()))
        .mapToObj(this::getIncarnationNumber)
        .toList();
  }

  public void mergeIncarnations(List<Long> numbers) {
    for (int id = 0; id < numbers.size(); id++) {
      mergeIncarnation(new Incarnation(id, numbers.get(id)));
    }
  }

  public void mergeIncarnation(Incarnation incarnation) {
    if (incarnation.number() <= getIncarnationNumber(incarnation.postId())) {
      return;
    }
    if (incarnation.postId() != postId) {
      while (incarnationNumbers.size() <= incarnation.postId()) {
        incarnationNumbers.add(0L);
      }
      incarnationNumbers.set(incarnation.postId(), incarnation.number());
    } else if (active) {
      superseded = true;
    } else {
      conflictingNumber = Math.max(conflictingNumber, incarnation.number());
      if (!defersRenumbering) {
        resolveNumberConflict();
      }
    }
  }
}
