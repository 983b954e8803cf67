package org.trackpicture.server.duplicates;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Kinematics;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;

/** What the detector knows of one live track. */
final class Candidate {
  /** A pressure altitude and a geometric one can differ by this much. */
  private static final double MAX_ALTITUDE_DIFFERENCE_METRES = 600;

  private static final double MAX_COURSE_DIFFERENCE_DEGREES = 12;

  /** Only satellite navigation is this accurate, and it has no bias of its own. */
  private static final double MAX_UNBIASED_ERROR_METRES = 10;

  private static final double RECEIVER_ERROR_METRES = 5;

  private static final int MAX_SOURCE_COUNT = 32;
  private static final int MAX_DISTINCT_ID_COUNT = 16;

  /** Exceeds the tracks that four sensors have of a formation of twelve. */
  private static final int MAX_COMPARISON_COUNT = 48;

  private final Precision precision;

  /** The sources that have been seen to move this track or its aliases. */
  private final List<String> sources = new ArrayList<>(1);

  /** The tracks that have been seen apart from this one, so that a later encounter is no merge. */
  private final List<String> distinctIds = new ArrayList<>();

  private TrackState track;
  private String source;
  private Trail trail;
  private int comparisonCount;
  private boolean isOnlyTrackOfSource;

  // Copies of the track's values, which spare most comparisons their cache misses.
  private Domain domain = Domain.UNKNOWN;
  private Affiliation affiliation = Affiliation.UNKNOWN;
  private double altitudeMetres;

  Candidate(Precision precision, TrackState track) {
    this.precision = precision;
    this.track = track;
    source = Scope.getSourceName(track.attributes().source());
    sources.add(source);
    trail = new Trail(precision, track);
  }

  void addVersion(TrackState version) {
    if (!version.attributes().source().equals(track.attributes().source())) {
      source = Scope.getSourceName(version.attributes().source());
      addSource(source);
      trail = new Trail(precision, version);
    }
    track = version;
    comparisonCount = 0;
    domain = version.attributes().domain();
    affiliation = getBaseAffiliation(version.attributes().getShownAffiliation());
    altitudeMetres = precision.toMetres(version.observation().altitude());
    trail.addPosition(version);
  }

  /** Returns false if this scan has skipped a neighbour, which can be a rival of any match. */
  boolean isFullyCompared() {
    return comparisonCount <= MAX_COMPARISON_COUNT;
  }

  void countComparison() {
    comparisonCount++;
  }

  void skipComparison() {
    comparisonCount = MAX_COMPARISON_COUNT + 1;
  }

  void addSourcesOf(Candidate alias) {
    alias.sources.forEach(this::addSource);
  }

  void markDistinct(Candidate other) {
    distinctIds.add(other.getId());
    if (distinctIds.size() > MAX_DISTINCT_ID_COUNT) {
      distinctIds.remove(0);
    }
  }

  private void addSource(String name) {
    if (sources.size() < MAX_SOURCE_COUNT && !sources.contains(name)) {
      sources.add(name);
    }
  }

  String getId() {
    return track.id();
  }

  String getSource() {
    return source;
  }

  Trail getTrail() {
    return trail;
  }

  /** One source never has two tracks of one object, and one object never has two identities. */
  boolean canBeSameObject(Candidate other) {
    return !contradicts(domain, other.domain, Domain.UNKNOWN)
        && !contradicts(affiliation, other.affiliation, Affiliation.UNKNOWN)
        && !(Math.abs(altitudeMetres - other.altitudeMetres) > MAX_ALTITUDE_DIFFERENCE_METRES)
        && !distinctIds.contains(other.getId())
        && !other.distinctIds.contains(getId())
        && Collections.disjoint(sources, other.sources)
        && !contradicts(getValues().icaoAddress(), other.getValues().icaoAddress(), "")
        && Boolean.TRUE.equals(getValues().exercise())
            == Boolean.TRUE.equals(other.getValues().exercise());
  }

  private Description getValues() {
    return track.attributes().values();
  }

  /**
   * Two devices that travel together differ only in these, so they need an operator's judgement.
   */
  boolean hasOtherNameThan(Candidate other) {
    Attributes own = track.attributes();
    Attributes others = other.track.attributes();
    return contradicts(own.getShownLabel(), others.getShownLabel(), "")
        || contradicts(own.values().squawk(), others.values().squawk(), "")
        || contradicts(
            own.getShownAffiliation(), others.getShownAffiliation(), Affiliation.UNKNOWN);
  }

  /** An aircraft has one transponder, so it never has two call signs and two squawks. */
  boolean hasOtherTransponderThan(Candidate other) {
    return contradicts(getValues().squawk(), other.getValues().squawk(), "")
        && contradicts(getValues().label(), other.getValues().label(), "");
  }

  /**
   * Returns whether two receivers of satellite navigation are too far apart to be on one vehicle.
   * An aircraft covers that distance within the error of a report's time.
   */
  boolean isNavigatingApartFrom(Candidate other, double distanceMetres) {
    return isApartFrom(other, distanceMetres, getStatedErrorMetres(), other.getStatedErrorMetres());
  }

  /**
   * As {@link #isNavigatingApartFrom}, but a source that has a single track and states no accuracy
   * counts as such a receiver. It can also be a radar that sees one object.
   */
  boolean isProbablyApartFrom(Candidate other, double distanceMetres) {
    return isApartFrom(other, distanceMetres, getLikelyErrorMetres(), other.getLikelyErrorMetres());
  }

  void setOnlyTrackOfSource(boolean isOnlyTrack) {
    isOnlyTrackOfSource = isOnlyTrack;
  }

  private double getStatedErrorMetres() {
    return track.attributes().getAccuracy().horizontalMetres();
  }

  private double getLikelyErrorMetres() {
    return isOnlyTrackOfSource && Double.isNaN(getStatedErrorMetres())
        ? RECEIVER_ERROR_METRES
        : getStatedErrorMetres();
  }

  private boolean isApartFrom(
      Candidate other, double distanceMetres, double ownMetres, double otherMetres) {
    return domain != Domain.AIR
        && other.domain != Domain.AIR
        && Math.max(ownMetres, otherMetres) <= MAX_UNBIASED_ERROR_METRES
        && distanceMetres
            > MAX_UNBIASED_ERROR_METRES
                + Kinematics.MAX_DEVIATIONS * Math.hypot(ownMetres, otherMetres);
  }

  private static Affiliation getBaseAffiliation(Affiliation affiliation) {
    return switch (affiliation) {
      case SUSPECT -> Affiliation.HOSTILE;
      case ASSUMED_FRIEND -> Affiliation.FRIEND;
      default -> affiliation;
    };
  }

  /** Slow objects that cross stay within the noise of their positions for a minute. */
  boolean statesOtherCourseThan(Candidate other) {
    Observation own = track.observation();
    Observation others = other.track.observation();
    return own.course() != Observation.UNKNOWN
        && others.course() != Observation.UNKNOWN
        && Kinematics.isMoving(own, precision)
        && Math.abs(
                Math.IEEEremainder(precision.toCourseDegrees(own.course() - others.course()), 360))
            > MAX_COURSE_DIFFERENCE_DEGREES;
  }

  private static boolean contradicts(
      @Nullable Object first, @Nullable Object second, Object unknown) {
    return first != null
        && second != null
        && !first.equals(unknown)
        && !second.equals(unknown)
        && !first.equals(second);
  }
}
