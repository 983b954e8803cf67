package org.trackpicture.client;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Applies a {@link Filter}, which a post has accepted, to states that the post did not send. */
final class FilterMatcher {
  private final String idPrefix;
  private final double[] bounds;
  private final List<String> domains;
  private final List<String> affiliations;

  FilterMatcher(Filter filter) {
    idPrefix = Objects.requireNonNullElse(filter.idPrefix(), "");
    bounds = splitItems(filter.bbox()).stream().mapToDouble(Double::parseDouble).toArray();
    domains = splitItems(filter.domain());
    affiliations = splitItems(filter.affiliation());
  }

  /** Returns whether only a drop can take the track {@code trackId} out of the filter. */
  boolean matchesEveryState(String trackId) {
    return bounds.length == 0
        && domains.isEmpty()
        && affiliations.isEmpty()
        && trackId.startsWith(idPrefix);
  }

  boolean matchesTrack(Track track) {
    return track.alert()
        || (track.trackId().startsWith(idPrefix)
            && (bounds.length == 0 || containsPosition(track.lat(), track.lon()))
            && (domains.isEmpty() || domains.contains(track.domain()))
            && (affiliations.isEmpty() || matchesAffiliation(track.affiliation())));
  }

  private boolean matchesAffiliation(String affiliation) {
    return affiliations.contains(affiliation)
        || (affiliation.equals("suspect") && affiliations.contains("hostile"))
        || (affiliation.equals("assumed_friend") && affiliations.contains("friend"));
  }

  private boolean containsPosition(double latitude, double longitude) {
    double west = bounds[0];
    double east = bounds[2];
    return latitude >= bounds[1]
        && latitude <= bounds[3]
        && (west <= east
            ? longitude >= west && longitude <= east
            : longitude >= west || longitude <= east);
  }

  private static List<String> splitItems(@Nullable String items) {
    return Arrays.stream(Objects.requireNonNullElse(items, "").split(","))
        .map(item -> item.strip().toLowerCase(Locale.ROOT))
        .filter(item -> !item.isEmpty())
        .toList();
  }
}
