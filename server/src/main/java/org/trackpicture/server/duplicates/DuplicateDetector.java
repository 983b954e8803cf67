package org.trackpicture.server.duplicates;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;

/**
 * Finds the tracks that different sources have of one object, because they move together. It reads
 * successive copies of the picture, and is deterministic. Not thread-safe.
 */
public final class DuplicateDetector {
  public static final int SCAN_INTERVAL_MILLIS = 3_000;

  /** The memory of a track's trail, and of its share of the matches. */
  public static final int BYTES_PER_TRACK = 1_200;

  private static final int MATCHES_PER_TRACK = 3;
  private static final int EXTRA_MATCH_COUNT = 10_000;

  /** A cost is a squared distance in standard deviations. 0.1% of true pairs exceed this one. */
  private static final double MAX_COST = 14;

  /** A rival is ruled out if its cost is higher by this, which makes it 400 times less likely. */
  private static final double RIVAL_MARGIN = 12;

  /** Tracks with this cost are two objects, whatever they do later. */
  private static final double DISTINCT_COST = 24;

  private static final int MIN_SAMPLE_COUNT = 2;
  private static final double MAX_BIAS_ERROR_METRES = 150;

  // A certain pair has moved together for two scans of a slow radar, which would show a rival.
  private static final double CERTAIN_SPAN_SECONDS = 24;
  private static final int CERTAIN_SAMPLE_COUNT = 3;

  /** A true pair falls below this cost in one of the next scans, and most false ones never do. */
  private static final double CERTAIN_COST = 3.5;

  /**
   * Two tracks that are likely one object. {@code trackId} is the smaller id.
   *
   * @param distanceMetres their mean distance at equal times
   * @param isCertain whether the evidence suffices to merge them without an operator
   */
  public record Duplicate(
      String trackId, String otherId, double distanceMetres, boolean isCertain) {}

  private record Match(Candidate first, Candidate second, Trail.Fit fit, double cost) {
    Candidate getPartner(Candidate candidate) {
      return candidate.equals(first) ? second : first;
    }

    /** Returns the displacement from {@code candidate} to its partner. */
    Offset getOffset(Candidate candidate) {
      return candidate.equals(first) ? fit.offset() : fit.offset().reverseOffset();
    }
  }

  private final Precision precision;
  private final SourceBiases biases = new SourceBiases();
  private Map<String, Candidate> candidatesById = new HashMap<>();

  public DuplicateDetector(Precision precision) {
    this.precision = precision;
  }

  /**
   * Returns the duplicates among {@code liveTracks}, the most likely first. Call it every {@link
   * #SCAN_INTERVAL_MILLIS}, with the cluster time.
   */
  public List<Duplicate> scanPicture(Collection<TrackState> liveTracks, long nowMillis) {
    updateCandidates(liveTracks);
    List<Match> matches = new ArrayList<>();
    Set<Candidate> crowdedCandidates = new HashSet<>();
    NeighbourGrid grid = new NeighbourGrid();
    for (TrackState track : liveTracks) {
      Candidate candidate = Objects.requireNonNull(candidatesById.get(track.id()));
      long ageMillis = nowMillis - precision.toMillis(track.observation().time());
      if (candidate.getTrail().getSampleCount() > 1
          && ageMillis < 2 * track.attributes().getStaleAfterMillis()) {
        if (!grid.addCandidate(
            candidate,
            candidate.getTrail().predictPosition(nowMillis / 1000.0),
            (first, second) -> addMatch(first, second, matches))) {
          crowdedCandidates.add(candidate);
        }
      }
    }
    matches.sort(Comparator.comparingDouble(Match::cost));
    List<Duplicate> duplicates = selectDuplicates(matches, crowdedCandidates);
    biases.updateEstimates();
    return duplicates;
  }

  private void updateCandidates(Collection<TrackState> liveTracks) {
    Map<String, Candidate> previous = candidatesById;
    candidatesById = new HashMap<>(2 * liveTracks.size());
    Map<String, Candidate> firstCandidatesBySource = new HashMap<>();
    for (TrackState track : liveTracks) {
      Candidate candidate =
          previous.computeIfAbsent(track.id(), id -> new Candidate(precision, track));
      candidate.addVersion(track);
      for (String aliasId : track.attributes().getMergedIds()) {
        Candidate alias = previous.get(aliasId);
        if (alias != null) {
          candidate.addSourcesOf(alias);
        }
      }
      candidatesById.put(track.id(), candidate);
      Candidate first = firstCandidatesBySource.putIfAbsent(candidate.getSource(), candidate);
      candidate.setOnlyTrackOfSource(first == null);
      if (first != null) {
        first.setOnlyTrackOfSource(false);
      }
    }
  }

  private void addMatch(Candidate first, Candidate second, List<Match> matches) {
    if ((!first.isFullyCompared() && !second.isFullyCompared()) || !first.canBeSameObject(second)) {
      return;
    }
    first.countComparison();
    second.countComparison();
    if (!first.isFullyCompared()
        || !second.isFullyCompared()
        || matches.size() >= EXTRA_MATCH_COUNT + MATCHES_PER_TRACK * candidatesById.size()) {
      first.skipComparison();
      second.skipComparison();
      return;
    }
    Trail.Fit fit = first.getTrail().fitTrail(second.getTrail());
    if (fit != null) {
      double cost =
          fit.offset()
              .computeCost(
                  Objects.requireNonNullElse(biases.findBias(first, second), SourceBiases.PRIOR));
      if (Math.max(cost, fit.driftCost()) > DISTINCT_COST) {
        first.markDistinct(second);
      } else if (fit.driftCost() < MAX_COST) {
        matches.add(new Match(first, second, fit, cost));
      }
    }
  }

  /** {@code matches} are in order of cost. */
  private List<Duplicate> selectDuplicates(List<Match> matches, Set<Candidate> crowdedCandidates) {
    Map<Candidate, List<Match>> matchesByCandidate = new HashMap<>();
    for (Match match : matches) {
      matchesByCandidate.computeIfAbsent(match.first(), unused -> new ArrayList<>()).add(match);
      matchesByCandidate.computeIfAbsent(match.second(), unused -> new ArrayList<>()).add(match);
    }
    List<Duplicate> duplicates = new ArrayList<>();
    for (Match match : matches) {
      Candidate first = match.first();
      Candidate second = match.second();
      List<Match> ofFirst = Objects.requireNonNull(matchesByCandidate.get(first));
      List<Match> ofSecond = Objects.requireNonNull(matchesByCandidate.get(second));
      if (match.fit().sampleCount() < MIN_SAMPLE_COUNT
          || !first.isFullyCompared()
          || !second.isFullyCompared()
          || hasRival(match, first, ofFirst)
          || hasRival(match, second, ofSecond)) {
        continue;
      }
      Offset offset = match.fit().offset();
      biases.addSample(first, second, offset);
      double distanceMetres = Math.hypot(offset.northMetres(), offset.eastMetres());
      if (match.cost() < MAX_COST
          && (showsMotion(match) || !isChanceLikely(match))
          && !first.hasOtherTransponderThan(second)
          && (biases.findBias(first, second) != null
              || !first.isNavigatingApartFrom(second, distanceMetres))) {
        boolean isOrdered = first.getId().compareTo(second.getId()) < 0;
        duplicates.add(
            new Duplicate(
                (isOrdered ? first : second).getId(),
                (isOrdered ? second : first).getId(),
                distanceMetres,
                isCertain(match)
                    && !crowdedCandidates.contains(first)
                    && !crowdedCandidates.contains(second)));
      }
    }
    duplicates.sort(Comparator.comparing(duplicate -> !duplicate.isCertain()));
    return duplicates;
  }

  /**
   * Returns whether {@code candidate} has a match that excludes {@code match}, or two others that
   * exclude each other, and neither is clearly the better one.
   */
  private boolean hasRival(Match match, Candidate candidate, List<Match> ownMatches) {
    for (Match chosen : ownMatches) {
      for (Match rival : ownMatches) {
        if (!rival.equals(chosen)
            && (chosen.equals(match) || (chosen.cost() < MAX_COST && chosen.cost() <= rival.cost()))
            && rival.cost() < chosen.cost() + RIVAL_MARGIN
            && (areTwoObjects(rival.getPartner(candidate), chosen.getPartner(candidate))
                || (chosen.equals(match) && isInConvoy(match, rival, candidate)))) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean areTwoObjects(Candidate first, Candidate second) {
    return !first.canBeSameObject(second) || first.hasOtherNameThan(second);
  }

  /**
   * Three devices that keep their distances are a convoy, rather than three radars that each see
   * nothing but one vehicle. Two devices that coincide are one vehicle's, even in a convoy.
   */
  private boolean isInConvoy(Match match, Match other, Candidate candidate) {
    Offset toFirst = match.getOffset(candidate);
    Offset toSecond = other.getOffset(candidate);
    return areProbablyApart(match)
        && areProbablyApart(
            match.getPartner(candidate),
            other.getPartner(candidate),
            Math.hypot(
                toFirst.northMetres() - toSecond.northMetres(),
                toFirst.eastMetres() - toSecond.eastMetres()));
  }

  private boolean areProbablyApart(Match match) {
    Offset offset = match.fit().offset();
    return areProbablyApart(
        match.first(), match.second(), Math.hypot(offset.northMetres(), offset.eastMetres()));
  }

  private boolean areProbablyApart(Candidate first, Candidate second, double distanceMetres) {
    return first.isProbablyApartFrom(second, distanceMetres)
        && biases.findBias(first, second) == null;
  }

  /** Until the bias is learned, two objects at rest look like one object with a bias. */
  private boolean isCertain(Match match) {
    return match.fit().spanSeconds() >= CERTAIN_SPAN_SECONDS
        && match.fit().sampleCount() >= CERTAIN_SAMPLE_COUNT
        && match.cost() + match.fit().driftCost() < CERTAIN_COST
        && !match.first().statesOtherCourseThan(match.second())
        && !match.first().hasOtherNameThan(match.second())
        && !areProbablyApart(match)
        && !isChanceLikely(match)
        && (showsMotion(match) || biases.findBias(match.first(), match.second()) != null);
  }

  /**
   * The offsets of two sources' tracks scatter widely if most of their matches are coincidences.
   */
  private boolean isChanceLikely(Match match) {
    Offset bias = biases.findBias(match.first(), match.second());
    return bias != null && bias.variance() > MAX_BIAS_ERROR_METRES * MAX_BIAS_ERROR_METRES;
  }

  private static boolean showsMotion(Match match) {
    return match.first().getTrail().showsMotion() && match.second().getTrail().showsMotion();
  }
}
