package org.trackpicture.core.replication.stream;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.TrackFilter;

/** Keeps one stream's source informed of this post's watched filters. */
final class FilterSender {
  /** A new filter makes the source classify its whole backlog again. */
  private static final long MIN_INTERVAL_MILLIS = 1_000;

  private final Consumer<StreamMessage.Watch> sender;
  private List<TrackFilter> filters = List.of();

  /** Null until the first message, which replaces the filters that a backup has mirrored. */
  private @Nullable List<TrackFilter> sentFilters;

  /** For each unanswered message, whether it adds a filter. */
  private final ArrayDeque<Boolean> unansweredAdditions = new ArrayDeque<>();

  private boolean hasUnsentAddition;
  private long nextSendMillis = Long.MIN_VALUE;

  FilterSender(Consumer<StreamMessage.Watch> sender) {
    this.sender = sender;
  }

  /**
   * Returns the filters whose tracks need listing. If all tracks are watched, none can leave the
   * filters.
   */
  List<TrackFilter> getListedFilters() {
    return filters.contains(TrackFilter.ALL) ? List.of() : filters;
  }

  void setFilters(List<TrackFilter> newFilters) {
    filters = newFilters;
    hasUnsentAddition =
        !new HashSet<>(Objects.requireNonNullElse(sentFilters, List.of())).containsAll(filters);
  }

  /** Returns the new filters that it has sent, as far as their tracks need listing. */
  List<TrackFilter> sendIfDue(long nowMillis) {
    if (nowMillis < nextSendMillis || filters.equals(sentFilters)) {
      return List.of();
    }
    boolean isAddition = hasUnsentAddition;
    StreamMessage.Watch watch =
        StreamMessage.Watch.fromDifference(
            Objects.requireNonNullElse(sentFilters, List.of()), filters);
    sender.accept(watch);
    unansweredAdditions.add(isAddition);
    sentFilters = filters;
    hasUnsentAddition = false;
    nextSendMillis = nowMillis + (isAddition ? MIN_INTERVAL_MILLIS : 0);
    return getListedFilters().isEmpty() ? List.of() : watch.added();
  }

  void onApplied() {
    unansweredAdditions.poll();
  }

  /** Returns whether the source's next frames cover the tracks of every filter. */
  boolean isApplied() {
    return !hasUnsentAddition && !unansweredAdditions.contains(true);
  }
}
