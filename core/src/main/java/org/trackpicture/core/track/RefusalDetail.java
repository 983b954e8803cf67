package org.trackpicture.core.track;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.trackpicture.core.wire.Signed;

/**
 * The explanation of a refusal. A frequent one is a template with numbers, so that it costs a few
 * bytes on a link and is formatted only for a client.
 *
 * @param text the whole explanation if {@code template} is {@link Template#TEXT}, otherwise empty
 */
public record RefusalDetail(Template template, List<@Signed Long> values, String text) {
  public RefusalDetail {
    if (values.size() != template.valueCount) {
      throw new IllegalArgumentException("values " + values + " do not match " + template);
    }
  }

  /** Ordinals are part of the wire format. */
  public enum Template {
    TEXT(0, ""),
    FUTURE_OBSERVATION(3, "observed_at %1$d (%4$s) is more than %2$d ms after cluster time %3$d"),
    OLD_OBSERVATION(3, "observed_at %1$d (%4$s) is more than %2$d ms before cluster time %3$d"),
    OLD_DECISION(3, "decided_at %1$d (%4$s) is more than %2$d ms before cluster time %3$d"),
    IMPLAUSIBLE_POSITION(
        3, "the position is %d km from that of %d ms earlier; %d consecutive reports must agree"),
    SHARD_FULL(0, "the shard of the track_id holds its limit of max_tracks_per_shard tracks"),
    PICTURE_FULL(
        0, "the picture holds as many tracks and tombstones as the smallest heap of a post allows"),
    SOURCE_SHARE(0, "the source holds nearly all of the remaining capacity for tracks"),
    SINGLE_REPORT_TRACKS(0, "the source has created too many tracks that it reported only once"),
    UNSAVED_BACKLOG(2, "shard %d has %d unsaved updates"),
    NO_OWNER(2, "shard %d has no reachable owner in epoch %d"),
    NO_STANDBY(2, "shard %d has no reachable standby in epoch %d"),
    LINK_CAPACITY(1, "requests for shard %d exceed the capacity of a link"),
    FUTURE_DECISION(3, "decided_at %1$d (%4$s) is more than %2$d ms after cluster time %3$d"),
    FUTURE_WITHDRAWAL(3, "withdrawn_at %1$d (%4$s) is more than %2$d ms after cluster time %3$d"),
    AMBIGUOUS_ORDER(
        1,
        "the time of the request is uncertain by %d ms, and the track changed in that time; send it again with a new key if it still applies"),
    OPERATION_LIMIT(
        2, "the shard of the track_id remembers %d requests of the last %d ms, which is its limit"),
    ENDED_TRACK(
        2, "observed_at %1$d (%3$s) is not after the end of an earlier track at cluster time %2$d"),
    LOST_KEYS(
        1,
        "a recovery lost idempotency keys up to %2$s, so the request can be a repetition; send it with Trackpicture-Decided-At, or without a key"),
    /**
     * The text is the id that takes the request, or empty for the id that its client has stated.
     */
    REDIRECTION(0, "the track_id is being merged or separated"),
    /** A {@link #REDIRECTION} of a repetition, with the time of the request's first attempt. */
    DATED_REDIRECTION(1, "the track_id is being merged or separated");

    private final int valueCount;
    private final String format;

    Template(int valueCount, String format) {
      this.valueCount = valueCount;
      this.format = format;
    }

    public Result.Refused createRefusal(RefusalReason reason, long... values) {
      return new Result.Refused(
          reason, new RefusalDetail(this, Arrays.stream(values).boxed().toList(), ""));
    }

    public boolean isTrackLimit() {
      return this == SHARD_FULL
          || this == PICTURE_FULL
          || this == SOURCE_SHARE
          || this == SINGLE_REPORT_TRACKS;
    }
  }

  /** A format gets the values, followed by the first one as a time. */
  String formatText() {
    if (template == Template.TEXT) {
      return text;
    }
    if (values.isEmpty()) {
      return template.format;
    }
    List<Object> arguments = new ArrayList<>(values);
    arguments.add(Instant.ofEpochMilli(values.get(0)));
    return String.format(Locale.ROOT, template.format, arguments.toArray());
  }
}
