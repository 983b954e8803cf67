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
 * @param amount the rate of {@code set-link} in kbit/s, or the offset of {@code skew-clock} in ms
 * @param delayMillis the new delay of {@code set-link}, or null to keep it
 * @param lossPercent the new loss of {@code set-link}, or null to keep it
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
    SKEW_CLOCK(Syntax.OFFSET),
    ISOLATE(Syntax.POSTS),
    PARTITION(Syntax.SIDES),
    CUT(Syntax.PAIR),
    HEAL(Syntax.OPTIONAL_POSTS),
    END_PARTITION(Syntax.NONE),
    END_CUT(Syntax.PAIR),
    SET_LINK(Syntax.LINK),
    RESET_LINK(Syntax.POSTS),
    RELOCATE(Syntax.POSTS);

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

    public boolean startsProcess() {
      return name().endsWith("RESTART");
    }
  }

  enum Syntax {
    NONE("", 0, 0),
    POSTS("POST...", 1, Integer.MAX_VALUE),
    OPTIONAL_POSTS("[POST...]", 0, Integer.MAX_VALUE),
    SIDES("POST,... POST,...", 2, Integer.MAX_VALUE),
    PAIR("POST POST [--one-way]", 2, 2),
    LINK("POST KBPS [--delay-ms N] [--loss-percent N]", 2, 2),
    OFFSET("POST OFFSET_MS", 2, 2);

    final String usage;
    final int minArgumentCount;
    final int maxArgumentCount;

    Syntax(String usage, int minArgumentCount, int maxArgumentCount) {
      this.usage = usage;
      this.minArgumentCount = minArgumentCount;
      this.maxArgumentCount = maxArgumentCount;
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
      case ISOLATE -> create(Action.HEAL, getPosts());
      case PARTITION -> create(Action.END_PARTITION, List.of());
      case CUT -> new Fault(Action.END_CUT, groups, oneWay, 0, null, null);
      case SET_LINK -> create(Action.RESET_LINK, getPosts());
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
    if (action.syntax == Syntax.LINK || action.syntax == Syntax.OFFSET) {
      text.append(' ').append(amount);
    }
    text.append(oneWay ? " --one-way" : "");
    text.append(delayMillis != null ? " --delay-ms " + delayMillis : "");
    text.append(lossPercent != null ? " --loss-percent " + lossPercent : "");
    return text.toString().strip();
  }
}
