package org.trackpicture.lab.simulator;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Observation;

/**
 * The rules of docs/tracks.md for a few ids. Each id keeps its own history, and a decision is
 * written into that of every id which it concerns. The model knows no shards, scopes or transfers.
 */
final class TrackModel {
  record RaisedAlert(AlertKind kind, String source) {}

  /** An operator's value, or null for a clearing. */
  record Amendment(Object value, long timeMillis) {}

  record FormerMerge(History primary, long startMillis, long endMillis) {}

  static final class History {
    final String id;
    final List<RaisedAlert> alerts = new ArrayList<>();
    final Map<Field, Amendment> amendments = new EnumMap<>(Field.class);
    History primary;
    long mergedAtMillis;
    long startedAtMillis;
    long reportedAtMillis;
    long droppedAtMillis;
    long namedAtMillis;
    boolean isExpired;

    /** It is null if the product need not know it. */
    Observation position;

    final List<FormerMerge> formerMerges = new ArrayList<>();

    History(String id) {
      this.id = id;
    }

    History getRoot() {
      return primary == null ? this : primary.getRoot();
    }
  }

  private final Map<String, History> historiesById = new TreeMap<>();

  TrackModel(List<String> trackIds) {
    trackIds.forEach(id -> historiesById.put(id, new History(id)));
  }

  History getHistory(String trackId) {
    return historiesById.get(trackId);
  }

  Collection<History> getHistories() {
    return historiesById.values();
  }

  /** Returns the ids that are one track with {@code history}. */
  List<History> getTrack(History history) {
    return getTrackAt(history, Long.MAX_VALUE);
  }

  /** Returns the ids that were one track with {@code history} at {@code timeMillis}. */
  private List<History> getTrackAt(History history, long timeMillis) {
    return getHistories().stream()
        .filter(other -> getRootAt(other, timeMillis) == getRootAt(history, timeMillis))
        .toList();
  }

  private static History getRootAt(History history, long timeMillis) {
    if (history.primary != null && history.mergedAtMillis <= timeMillis)
      return getRootAt(history.primary, timeMillis);
    for (FormerMerge merge : history.formerMerges) {
      if (merge.startMillis() <= timeMillis && timeMillis < merge.endMillis())
        return getRootAt(merge.primary(), timeMillis);
    }
    return history;
  }

  boolean isLive(History history) {
    return getTrack(history).stream()
        .anyMatch(
            id ->
                !id.isExpired
                    && (id.reportedAtMillis > id.droppedAtMillis || !id.alerts.isEmpty()));
  }

  Set<AlertKind> getAlertKinds(History history) {
    Set<AlertKind> kinds = new TreeSet<>();
    getTrack(history).forEach(id -> id.alerts.forEach(alert -> kinds.add(alert.kind())));
    return kinds;
  }

  /** Returns the latest value that nobody has cleared, or null. */
  Amendment findAmendment(History history, Field field) {
    return getTrack(history).stream()
        .map(id -> id.amendments.get(field))
        .filter(amendment -> amendment != null && amendment.value() != null)
        .max(Comparator.comparingLong(Amendment::timeMillis))
        .orElse(null);
  }

  void addReport(History history, Observation position, long timeMillis, boolean statesLabel) {
    addPosition(history, position);
    history.reportedAtMillis = timeMillis;
    history.namedAtMillis = statesLabel ? timeMillis : history.namedAtMillis;
  }

  void addAlert(History history, Observation position, RaisedAlert alert) {
    addPosition(history, position);
    history.alerts.add(alert);
  }

  private static void addPosition(History history, Observation position) {
    if (history.isExpired) {
      history.isExpired = false;
      history.droppedAtMillis = Math.max(history.droppedAtMillis, history.reportedAtMillis);
    }
    history.position = position;
  }

  void endAlerts(History history, Predicate<RaisedAlert> filter) {
    getTrack(history).forEach(id -> id.alerts.removeIf(filter));
  }

  void dropTrack(History history, long timeMillis) {
    endAlerts(history, alert -> true);
    getTrack(history).forEach(id -> id.droppedAtMillis = timeMillis);
  }

  void amendTrack(History history, Field field, Amendment amendment) {
    for (History id : getTrackAt(history, amendment.timeMillis())) {
      Amendment held = id.amendments.get(field);
      if (amendment.timeMillis() > id.startedAtMillis
          && (held == null || held.timeMillis() < amendment.timeMillis())) {
        id.amendments.put(field, amendment);
      }
    }
  }

  /** The greater id becomes the alias. If it is one already, its primary takes its place. */
  void mergeTracks(History first, History second, long timeMillis) {
    History alias = first.id.compareTo(second.id) > 0 ? first : second;
    History primary = alias == first ? second : first;
    if (alias.primary == null) {
      alias.primary = primary;
      alias.mergedAtMillis = timeMillis;

    } else if (alias.primary != primary) {
      mergeTracks(alias.primary, primary, timeMillis);
    }
  }

  void separateAlias(History alias, long timeMillis) {
    if (alias.primary != null)
      alias.formerMerges.add(new FormerMerge(alias.primary, alias.mergedAtMillis, timeMillis));
    alias.primary = null;
  }

  /** The id names another object from now on. */
  void reuseId(History history, long timeMillis) {
    releaseId(history, timeMillis);

    history.alerts.clear();
    history.amendments.clear();
    history.namedAtMillis = 0;
    history.startedAtMillis = timeMillis;
  }

  /** Expires each id without an alert that is not {@code isReported}, and that no live id needs. */
  void expireIds(Predicate<History> isReported) {
    Predicate<History> isIdle = id -> !isReported.test(id) && id.alerts.isEmpty();
    List<History> histories = new ArrayList<>(getHistories());
    histories.sort(Comparator.comparing((History id) -> id.id).reversed());
    for (History history : histories) {
      if (isIdle.test(history) && getHistories().stream().noneMatch(id -> id.primary == history)) {
        releaseId(history, 0);
        history.isExpired = true;
      }
    }
  }

  /** Each part of the track keeps the amendments. An inherited one counts as later than the own. */
  private void releaseId(History history, long endMillis) {
    List<History> track = getTrack(history);
    Map<Field, Amendment> shown = new EnumMap<>(Field.class);
    Field.ALL.forEach(
        field -> shown.compute(field, (key, unused) -> findAmendment(history, field)));
    track.stream()
        .filter(id -> id == history || id.primary == history)
        .toList()
        .forEach(id -> separateAlias(id, endMillis));
    track.forEach(id -> id.position = null);
    shown.forEach(
        (field, amendment) -> {
          for (History heir :
              track.stream().filter(id -> !showsValue(id, field, amendment.value())).toList()) {
            Amendment own =
                heir.amendments.getOrDefault(field, new Amendment(null, heir.startedAtMillis));
            long timeMillis = Math.max(amendment.timeMillis(), own.timeMillis() + 1);
            heir.amendments.put(field, new Amendment(amendment.value(), timeMillis));
          }
        });
  }

  private boolean showsValue(History history, Field field, Object value) {
    Amendment amendment = findAmendment(history, field);
    return amendment != null && amendment.value().equals(value);
  }
}
