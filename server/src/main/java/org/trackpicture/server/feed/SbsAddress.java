package org.trackpicture.server.feed;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The aircraft that state one address in an SBS feed. Only their positions tell them apart, so a
 * line without one can be from any of them. The first holds the address's id.
 */
final class SbsAddress {
  /** An aircraft in range sends a position and answers a radar within this time. */
  static final long LIVE_MILLIS = 15_000;

  /** One of several aircraft can still send squawks for this time after its last position. */
  private static final long SEPARATE_MILLIS = 120_000;

  /** An owner moves a track after this many distant positions, too. */
  private static final int CONFIRMATION_COUNT = 3;

  private static final int MAX_AIRCRAFT_COUNT = 4;

  /** A further aircraft's id must not imply the address, by which tracks merge. */
  private static final String FURTHER_ID_PREFIX = "sbs:";

  record StoredAircraft(
      LastPosition position,
      long firstMillis,
      int positionCount,
      @Nullable String ownId,
      long signalSinceMillis,
      boolean isDisplaced) {}

  record StoredAddress(String addressId, List<StoredAircraft> aircraft) {}

  /** A run of positions of which each can be reached from the previous one. */
  static final class Aircraft {
    private final long firstMillis;
    private LastPosition position;
    private int positionCount;

    /** It is null until it is known to be one of several aircraft. */
    private @Nullable String ownId;

    /** Whether a later run has followed it, as after a wrong position. */
    private boolean isDisplaced;

    /** Since when it has sent a distress signal that no other aircraft can have sent, or 0. */
    long signalSinceMillis;

    private Aircraft(LastPosition position, long firstMillis) {
      this.position = position;
      this.firstMillis = firstMillis;
    }

    long getFirstMillis() {
      return firstMillis;
    }
  }

  private final String addressId;

  /** In the order of their first positions. */
  private final List<Aircraft> aircraft = new ArrayList<>(1);

  private List<String> sharedCallsigns = List.of();

  SbsAddress(String addressId) {
    this.addressId = addressId;
  }

  String getTrackId(Aircraft sender) {
    return Objects.requireNonNullElse(sender.ownId, addressId);
  }

  /** Returns the ids of {@code senders}, or the address's id if no position is known. */
  List<String> getTrackIds(List<Aircraft> senders) {
    return switch (senders.size()) {
      case 0 -> List.of(addressId);
      case 1 -> List.of(getTrackId(senders.get(0)));
      default -> senders.stream().map(this::getTrackId).distinct().toList();
    };
  }

  /** Returns the aircraft that can have sent a line without a position. */
  List<Aircraft> findSenders(long timeMillis, Predicate<String> hasSignal) {
    removeSilentAircraft(timeMillis, hasSignal);
    return aircraft.size() <= 1
        ? List.copyOf(aircraft)
        : aircraft.stream().filter(sender -> !sender.isDisplaced).toList();
  }

  /**
   * Returns the aircraft at {@code position}. While that can be a wrong position of the holder, the
   * list has both.
   */
  List<Aircraft> addPosition(LastPosition position, Predicate<String> hasSignal) {
    removeSilentAircraft(position.timeMillis(), hasSignal);
    Aircraft sender = findNearest(position);
    if (sender == null) {
      sender = new Aircraft(position, position.timeMillis());
      if (aircraft.size() == MAX_AIRCRAFT_COUNT) {
        aircraft.remove(selectEviction());
      }
      aircraft.add(sender);
    }
    boolean canBeCopy =
        sender.positionCount > 0
            && position.latitude() == sender.position.latitude()
            && position.longitude() == sender.position.longitude()
            && Math.abs(position.timeMillis() - sender.firstMillis)
                < DistressSignals.COPY_SPREAD_MILLIS;
    sender.position = position;
    sender.positionCount = Math.min(sender.positionCount + (canBeCopy ? 0 : 1), CONFIRMATION_COUNT);
    sender.isDisplaced = false;
    Aircraft holder = findHolder();
    if (holder == null || holder == sender || !getTrackId(sender).equals(addressId)) {
      return List.of(sender);
    }
    if (sender.positionCount < CONFIRMATION_COUNT) {
      return List.of(holder, sender);
    }
    // An aircraft in distress that has fallen silent keeps its track, which shows where it was.
    if (holder.positionCount > 1
        && (holder.position.timeMillis() >= sender.firstMillis || hasSignal.test(addressId))) {
      holder.ownId = addressId;
      sender.ownId = selectFurtherId();
    } else {
      holder.isDisplaced = true;
    }
    return List.of(sender);
  }

  /**
   * Returns the label of each of several aircraft, which lists their callsigns, or "" while only
   * one is known.
   */
  String addSharedCallsign(String callsign) {
    List<String> callsigns = new ArrayList<>(sharedCallsigns);
    callsigns.remove(callsign);
    callsigns.add(0, callsign);
    sharedCallsigns =
        List.copyOf(callsigns.subList(0, Math.min(callsigns.size(), aircraft.size())));
    return sharedCallsigns.size() == 1
        ? ""
        : String.join("/", sharedCallsigns.stream().sorted().toList());
  }

  /** Returns null if it has no position since {@code minTimeMillis}. */
  @Nullable StoredAddress copyAddress(long minTimeMillis) {
    List<StoredAircraft> stored =
        aircraft.stream()
            .filter(each -> each.position.timeMillis() >= minTimeMillis)
            .map(
                each ->
                    new StoredAircraft(
                        each.position,
                        each.firstMillis,
                        each.positionCount,
                        each.ownId,
                        each.signalSinceMillis,
                        each.isDisplaced))
            .toList();
    return stored.isEmpty() ? null : new StoredAddress(addressId, stored);
  }

  void restoreAircraft(StoredAircraft stored) {
    Aircraft restored = new Aircraft(stored.position(), stored.firstMillis());
    restored.positionCount = stored.positionCount();
    restored.ownId = stored.ownId();
    restored.signalSinceMillis = stored.signalSinceMillis();
    restored.isDisplaced = stored.isDisplaced();
    aircraft.add(restored);
  }

  private void removeSilentAircraft(long timeMillis, Predicate<String> hasSignal) {
    Aircraft holder = findHolder();
    aircraft.removeIf(
        each -> {
          long silenceMillis = Math.abs(timeMillis - each.position.timeMillis());
          return silenceMillis > (each.ownId == null ? LIVE_MILLIS : SEPARATE_MILLIS)
              && !(silenceMillis < DistressSignals.SILENT_SIGNAL_MILLIS
                  && (each == holder || each.ownId != null)
                  && hasSignal.test(getTrackId(each)));
        });
  }

  private @Nullable Aircraft findNearest(LastPosition position) {
    Aircraft nearest = null;
    for (Aircraft each : aircraft) {
      if (!each.position.isFarFrom(position)
          && (nearest == null
              || each.position.measureDistanceMetres(position)
                  < nearest.position.measureDistanceMetres(position))) {
        nearest = each;
      }
    }
    return nearest;
  }

  private @Nullable Aircraft findHolder() {
    for (Aircraft each : aircraft) {
      if (!each.isDisplaced && getTrackId(each).equals(addressId)) {
        return each;
      }
    }
    return null;
  }

  /** That is the least confirmed run other than the holder's. */
  private Aircraft selectEviction() {
    Aircraft holder = findHolder();
    return aircraft.stream()
        .filter(each -> each != holder)
        .min(
            Comparator.comparing((Aircraft each) -> each.ownId != null)
                .thenComparingInt(each -> each.positionCount))
        .orElseThrow();
  }

  private String selectFurtherId() {
    List<String> usedIds = getTrackIds(aircraft);
    for (int suffix = 2; ; suffix++) {
      String trackId = FURTHER_ID_PREFIX + addressId.replace("icao:", "") + "-" + suffix;
      if (!usedIds.contains(trackId)) {
        return trackId;
      }
    }
  }
}
