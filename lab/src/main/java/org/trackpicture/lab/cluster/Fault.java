package org.trackpicture.lab.cluster;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One change to a lab, in the syntax of {@code lab fault}.
 *
 * @param groups the sides of a partition, the two ends of a cut, or else one group of posts
 * @param amount the number after the posts: a rate, offset, period, MTU or percentage; otherwise 0
 * @param delayMillis the new delay of a link, or null to keep it
 * @param lossPercent the new loss of a link, or null to keep it
 */
public record Fault(
    Action action,
    List<List<String>> groups,
    boolean oneWay,
    long amount,
    @Nullable Integer delayMillis,
    @Nullable Double lossPercent) {
  /** The side of a partition that holds every post on no other side. */
  public static final String OTHERS = "others";

  /** The kinds of change. Some start a fault and some end one. */
  public enum Action {
    KILL(Syntax.POSTS),
    RESTART(Syntax.POSTS),
    WIPE_RESTART(Syntax.POSTS),
    PAUSE(Syntax.POSTS),
    RESUME(Syntax.POSTS),
    COPY_DISK(Syntax.POSTS),
    OLD_DISK_RESTART(Syntax.POSTS),
    TORN_LOG_RESTART(Syntax.POSTS),
    CORRUPT_CHECKPOINT_RESTART(Syntax.POSTS),
    UPGRADE_RESTART(Syntax.POSTS),
    DOWNGRADE_RESTART(Syntax.POSTS),
    FINALIZE_UPGRADE(Syntax.NONE),
    SKEW_CLOCK(Syntax.OFFSET),
    LIMIT_CPU(Syntax.CPU),
    RESET_CPU(Syntax.POSTS),
    ISOLATE(Syntax.POSTS),
    FLAP(Syntax.PERIOD),
    REACH_ONLY_RADIOS(Syntax.POSTS),
    RECEIVE_ONLY(Syntax.POSTS),
    PARTITION(Syntax.SIDES),
    CUT(Syntax.PAIR),
    HEAL(Syntax.OPTIONAL_POSTS),
    END_PARTITION(Syntax.NONE),
    END_CUT(Syntax.PAIR),
    SET_LINK(Syntax.LINK),
    DEGRADE_LINK(Syntax.QUALITY),
    SET_MTU(Syntax.MTU),
    RESET_LINK(Syntax.POSTS),
    RELOCATE(Syntax.POSTS),
    JAM(Syntax.POSTS),
    END_JAM(Syntax.POSTS);

    final Syntax syntax;

    Action(Syntax syntax) {
      this.syntax = syntax;
    }

    public String getKeyword() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    public boolean needsLinks() {
      return compareTo(ISOLATE) >= 0;
    }

    /** Returns whether the post hands off its roles, stops, and starts with another build. */
    public boolean changesBuild() {
      return this == UPGRADE_RESTART || this == DOWNGRADE_RESTART;
    }

    public boolean startsProcess() {
      return name().endsWith("RESTART");
    }
  }

  /** The number that follows the posts of an action, and its range. */
  record Amount(String name, long minimum, long maximum) {}

  enum Syntax {
    NONE("", 0, 0),
    POSTS("POST...", 1, Integer.MAX_VALUE),
    OPTIONAL_POSTS("[POST...]", 0, Integer.MAX_VALUE),
    SIDES("POST,... POST,...", 2, Integer.MAX_VALUE),
    PAIR("POST POST [--one-way]", 2, 2),
    QUALITY("POST [--delay-ms N] [--loss-percent N]", 1, 1),
    LINK(
        new Amount("KBPS", LinkProfile.MIN_KBPS, LinkProfile.MAX_KBPS),
        " [--delay-ms N] [--loss-percent N]"),
    OFFSET(new Amount("OFFSET_MS", -86_400_000, 86_400_000), ""),
    CPU(new Amount("PERCENT_OF_CORE", 1, 100_000), ""),
    PERIOD(new Amount("PERIOD_MS", 100, 3_600_000), ""),
    MTU(new Amount("BYTES", 68, LinkProfile.MTU_BYTES), "");

    final String usage;
    final int minArgumentCount;
    final int maxArgumentCount;

    @SuppressWarnings("ImmutableEnumChecker") // A record of a string and two numbers.
    final @Nullable Amount amount;

    Syntax(String usage, int minArgumentCount, int maxArgumentCount) {
      this.usage = usage;
      this.minArgumentCount = minArgumentCount;
      this.maxArgumentCount = maxArgumentCount;
      amount = null;
    }

    Syntax(Amount amount, String options) {
      usage = "POST " + amount.name() + options;
      minArgumentCount = 2;
      maxArgumentCount = 2;
      this.amount = amount;
    }
  }

  /** Throws an {@link IllegalArgumentException} that shows the expected syntax. */
  public static Fault parse(String text) {
    return new FaultParser(text).parseFault();
  }

  public static Fault create(Action action, List<String> posts) {
    return new Fault(action, List.of(posts), false, 0, null, null);
  }

  public List<String> getPosts() {
    return groups.stream().flatMap(List::stream).toList();
  }

  /** Replaces each post name by the names that {@code resolver} returns for it. */
  public Fault mapPosts(Function<String, List<String>> resolver) {
    List<List<String>> resolvedGroups =
        groups.stream()
            .map(group -> group.stream().map(resolver).flatMap(List::stream).toList())
            .toList();
    return new Fault(action, resolvedGroups, oneWay, amount, delayMillis, lossPercent);
  }

  /**
   * Expands {@link #OTHERS}, and throws a {@link LabException} if {@code spec} rules the fault out.
   */
  public Fault resolvePosts(LabSpec spec) {
    if (action.needsLinks() && action != Action.HEAL && !spec.hasLinks()) {
      throw new LabException(
          action.getKeyword()
              + " needs a lab with links: start it with --scenario and a file whose posts have links");
    }
    List<String> others =
        spec.getPostNames().stream().filter(name -> !getPosts().contains(name)).toList();
    Fault resolved =
        mapPosts(
            name -> action == Action.PARTITION && name.equals(OTHERS) ? others : List.of(name));
    List<String> posts = resolved.getPosts();
    posts.forEach(spec::getPostIndex);
    if (Set.copyOf(posts).size() != posts.size()) {
      throw new LabException("'" + this + "' names a post more than once");
    }
    return resolved;
  }

  /** Returns the change that ends this fault, or null if there is none. */
  public @Nullable Fault createUndo() {
    return switch (action) {
      case KILL -> create(Action.RESTART, getPosts());
      case PAUSE -> create(Action.RESUME, getPosts());
      case LIMIT_CPU -> create(Action.RESET_CPU, getPosts());
      case ISOLATE, FLAP, REACH_ONLY_RADIOS, RECEIVE_ONLY -> create(Action.HEAL, getPosts());
      case JAM -> create(Action.END_JAM, getPosts());
      case PARTITION -> create(Action.END_PARTITION, List.of());
      case CUT -> new Fault(Action.END_CUT, groups, oneWay, 0, null, null);
      case SET_LINK, DEGRADE_LINK, SET_MTU -> create(Action.RESET_LINK, getPosts());
      case SKEW_CLOCK -> create(Action.SKEW_CLOCK, getPosts());
      case RELOCATE -> this;
      default -> null;
    };
  }

  /** Returns the text that {@link #parse} reads. */
  @Override
  public String toString() {
    StringBuilder text = new StringBuilder(action.getKeyword());
    groups.forEach(group -> text.append(' ').append(String.join(",", group)));
    if (action.syntax.amount != null) {
      text.append(' ').append(amount);
    }
    text.append(oneWay ? " --one-way" : "");
    text.append(delayMillis != null ? " --delay-ms " + delayMillis : "");
    text.append(lossPercent != null ? " --loss-percent " + lossPercent : "");
    return text.toString().strip();
  }
}
