package org.trackpicture.core.facts;

import static org.trackpicture.core.wire.MalformedDataException.checkLimit;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.ShardRecord.StoredKey;
import org.trackpicture.core.ownership.LogBatch;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Conflict;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;

/**
 * Reads the tracks of data formats 1 to 3, and derives facts that give the stored view. Every post
 * converts a version to the same state. No other class knows those formats.
 */
public final class LegacyTracks {
  /** The stated time and the receipt of a stale mark that has none. It precedes every alert. */
  private static final long UNDATED_MILLIS = 1;

  // The times at which the shown values and a contradiction became known, which were not stored.
  private static final long SENIOR_MILLIS = 1;
  private static final long JUNIOR_MILLIS = 2;

  // The flags of a track. In format 1 their first byte is the domain's ordinal.
  private static final int HAS_COT_TYPE = 1;
  private static final int HAS_SOURCES = 2;
  private static final int HAS_CONFLICT = 4;
  private static final int HAS_DECISIONS = 8;
  private static final int HAS_QUALITY = 16;
  private static final int IS_WITHDRAWN = 32;
  private static final int HAS_SECOND_BYTE = 64;
  private static final int FORMAT_2 = 0x80;
  private static final int HAS_TIMES = 0x100;
  private static final int HAS_ALERT = 0x200;
  private static final int HAS_SUPPORT = 0x400;
  private static final int HAS_EARLIER_EXPIRY = 0x800;
  private static final int HAS_EXPIRED_AT = 0x1000;

  private static final List<Field> FIELDS =
      List.of(Field.DOMAIN, Field.AFFILIATION, Field.LABEL, Field.COT_TYPE);

  private final ClusterSettings settings;
  private final Observation observation;
  private final long observedAtMillis;
  private Description values = Description.NONE;

  /** The source of each of {@link #FIELDS}. */
  private List<String> sources = List.of("", "", "", "");

  private boolean isShared;
  private @Nullable Conflict conflict;
  private Decisions decisions = Decisions.NONE;
  private Quality quality = Quality.NONE;
  private boolean isWithdrawn;
  private boolean hasTimes;
  private long enteredAtMillis;
  private long namedAtMillis;
  private boolean isLabelNamed;
  private long alertedAtMillis;
  private Origin drop = Origin.NONE;
  private Origin withdrawal = Origin.NONE;
  private String baseCotType = "";
  private String baseSource = "";
  private int baseValiditySeconds;
  private long validUntilMillis;
  private boolean isStandalone;
  private long earlierExpiryMillis;
  private long expiredAtMillis;

  private LegacyTracks(ClusterSettings settings, Observation observation) {
    this.settings = settings;
    this.observation = observation;
    observedAtMillis = settings.precision().toMillis(observation.time());
  }

  public static TrackState readState(ByteReader reader, ClusterSettings settings) {
    String id = reader.readString();
    long version = reader.readUnsigned();
    int epoch = reader.readUnsignedInt();
    int ownerId = reader.readUnsignedInt();
    LegacyTracks track = new LegacyTracks(settings, Observation.readFrom(reader));
    track.readAttributes(reader);
    boolean isDropped = reader.readBoolean();
    Attributes attributes = track.createAttributes(id, isDropped);
    return new TrackState(id, version, epoch, ownerId, track.observation, attributes, isDropped);
  }

  public static LogBatch readBatch(ByteReader reader, ClusterSettings settings) {
    List<TrackState> states = reader.readList(input -> readState(input, settings));
    long index = reader.readUnsigned();
    long versionFloor = reader.readUnsigned();
    List<ShardRecord> records = new ArrayList<>();
    for (int count = reader.readUnsignedInt(); count > 0; count--) {
      readOperation(reader, records);
    }
    return new LogBatch(
        index, versionFloor, states, records, reader.readList(ByteReader::readString));
  }

  /** A version of 0 marks a superseded operation in format 2, and two of them mark format 3. */
  private static void readOperation(ByteReader reader, List<ShardRecord> records) {
    long id = reader.readUnsigned();
    boolean isSourceDrop = reader.readString().isEmpty();
    long version = reader.readUnsigned();
    boolean isSuperseded = version == 0;
    version = isSuperseded ? reader.readUnsigned() : version;
    boolean isFormat3 = version == 0;
    version = isFormat3 ? reader.readUnsigned() : version;
    int epoch = reader.readUnsignedInt();
    int ownerId = reader.readUnsignedInt();
    isSuperseded = isFormat3 ? reader.readBoolean() : isSuperseded;
    long timeMillis = isFormat3 ? reader.readSigned() : 0;
    if (!isSourceDrop) {
      records.add(new StoredKey(id, timeMillis, version, epoch, ownerId, isSuperseded, false));
    }
  }

  /**
   * Dates what the old formats stored without a time at {@code clusterTimeMillis}, which is an
   * upper bound. The caller gives the result a new version.
   */
  public static TrackState dateState(
      TrackState state, ClusterSettings settings, long clusterTimeMillis) {
    TrackState dated =
        dateRemoval(dateCancellation(state, clusterTimeMillis), settings, clusterTimeMillis);
    return dateLabel(dated, settings, clusterTimeMillis);
  }

  private static TrackState dateCancellation(TrackState state, long clusterTimeMillis) {
    TrackFacts facts = state.attributes().facts().facts();
    for (Event event : state.attributes().getEvents()) {
      if (event.key().type() == Event.Type.CANCELLATION
          && event.getStatedAtMillis() == UNDATED_MILLIS) {
        facts =
            facts
                .selectEvents(other -> !other.equals(event))
                .joinFacts(createCancellation(clusterTimeMillis, event.receipts().firstMillis()));
      }
    }
    return replaceFacts(state, facts);
  }

  private static TrackState replaceFacts(TrackState state, TrackFacts facts) {
    Attributes attributes = state.attributes();
    StoredFacts stored = StoredFacts.of(facts, attributes.facts().observationTime());
    return stored.equals(attributes.facts())
        ? state
        : state.withAttributes(attributes.withFacts(stored));
  }

  /** Makes the copy of a label lapse with the first report after {@code clusterTimeMillis}. */
  private static TrackState dateLabel(
      TrackState state, ClusterSettings settings, long clusterTimeMillis) {
    TrackFacts facts = state.attributes().facts().facts();
    Claim copy = facts.findClaim("", Field.LABEL);
    long timeoutMillis = settings.getSupportTimeoutMillis();
    if (copy == null
        || facts.sources().stream()
            .map(source -> source.findClaim(Field.LABEL))
            .filter(label -> label != null && label.firstKnownAtMillis() == SENIOR_MILLIS)
            .noneMatch(label -> label.statedAtMillis() - timeoutMillis == copy.statedAtMillis())) {
      return state;
    }
    long timeMillis =
        Math.min(copy.statedAtMillis() + timeoutMillis, clusterTimeMillis - timeoutMillis);
    return replaceFacts(state, facts.joinFacts(createLabelCopy(copy.value(), timeMillis)));
  }

  /** Dates a drop of format 1 or a stale mark of format 2. */
  private static TrackState dateRemoval(
      TrackState state, ClusterSettings settings, long clusterTimeMillis) {
    Attributes attributes = state.attributes();
    boolean isUndatedDrop = state.isExpired() && attributes.expiredAtMillis() == 0;
    if (!(isUndatedDrop || attributes.isWithdrawn())
        || settings.isExpired(state, clusterTimeMillis)) {
      return state;
    }
    TrackFacts facts = TrackFacts.deriveFacts(state, settings);
    if (isUndatedDrop) {
      long droppedAtMillis = Math.max(clusterTimeMillis, facts.getLastReportMillis());
      facts = facts.expireAlerts(Long.MAX_VALUE).joinFacts(createDrop(droppedAtMillis));
    } else if (facts.events().stream()
        .anyMatch(event -> event.getStatedAtMillis() == UNDATED_MILLIS)) {
      long untilMillis = Math.max(clusterTimeMillis, facts.getLastRemovalMillis());
      facts = facts.selectEvents(event -> event.getStatedAtMillis() != UNDATED_MILLIS);
      facts = facts.joinFacts(createStaleMark(UNDATED_MILLIS + 1, untilMillis));
    } else {
      return state;
    }
    return state.withAttributes(
        Objects.requireNonNull(TrackVersions.createState(state.id(), facts, settings))
            .attributes()
            .withLineage(attributes.lineage()));
  }

  private void readAttributes(ByteReader reader) {
    int flags = (reader.peekByte() & FORMAT_2) == 0 ? 0 : reader.readByte();
    flags |= (flags & HAS_SECOND_BYTE) == 0 ? 0 : reader.readByte() << Byte.SIZE;
    values =
        new Description(
            reader.readEnum(Domain.values()),
            reader.readEnum(Affiliation.values()),
            reader.readString(),
            (flags & HAS_COT_TYPE) == 0 ? "" : reader.readString());
    if (flags == 0) {
      Affiliation affiliation = reader.readNullable(input -> input.readEnum(Affiliation.values()));
      String label = reader.readNullable(ByteReader::readString);
      decisions = new Decisions(affiliation, Origin.NONE, label, Origin.NONE, Origin.NONE);
    }
    if ((flags & HAS_SOURCES) != 0) readSources(reader);
    if ((flags & HAS_CONFLICT) != 0)
      conflict = new Conflict(reader.readString(), readDescription(reader));
    if ((flags & HAS_DECISIONS) != 0) decisions = readDecisions(reader);
    if ((flags & HAS_QUALITY) != 0) quality = Quality.readFrom(reader);
    isWithdrawn = (flags & IS_WITHDRAWN) != 0;
    hasTimes = (flags & HAS_TIMES) != 0;
    if (hasTimes) readTimes(reader);
    if ((flags & HAS_ALERT) != 0) {
      baseCotType = reader.readString();
      baseSource = reader.readString();
      baseValiditySeconds = reader.readUnsignedInt();
      validUntilMillis = reader.readSigned();
      isStandalone = reader.readBoolean();
    }
    skipNumbers(reader, (flags & HAS_SUPPORT) == 0 ? 0 : FIELDS.size());
    if ((flags & HAS_EARLIER_EXPIRY) != 0) earlierExpiryMillis = reader.readSigned();
    if ((flags & HAS_EXPIRED_AT) != 0) expiredAtMillis = reader.readSigned();
  }

  /**
   * The distinct names are followed by a 2-bit index for each field after the first, and a flag.
   */
  private void readSources(ByteReader reader) {
    List<String> names = reader.readList(input -> input.readString().intern());
    int bits = reader.readByte();
    isShared = (bits & 64) != 0;
    sources = new ArrayList<>();
    for (int index : new int[] {0, bits & 3, bits >> 2 & 3, bits >> 4 & 3}) {
      sources.add(names.get(checkLimit("source index", index, names.size() - 1)));
    }
  }

  /**
   * The first byte holds two enum codes (0 for null, otherwise the ordinal plus 1) and two flags.
   */
  private static Description readDescription(ByteReader reader) {
    int header = reader.readByte();
    return new Description(
        (header & 7) == 0 ? null : (Domain) Field.DOMAIN.getChoice((header & 7) - 1),
        (header >> 3 & 7) == 0
            ? null
            : (Affiliation) Field.AFFILIATION.getChoice((header >> 3 & 7) - 1),
        (header & 0x40) == 0 ? null : reader.readString(),
        (header & 0x80) == 0 ? null : reader.readString());
  }

  private static Decisions readDecisions(ByteReader reader) {
    return new Decisions(
        reader.readNullable(input -> input.readEnum(Affiliation.values())),
        readOrigin(reader),
        reader.readNullable(ByteReader::readString),
        readOrigin(reader),
        readOrigin(reader));
  }

  private static Origin readOrigin(ByteReader reader) {
    return new Origin(reader.readString(), reader.readSigned());
  }

  private void readTimes(ByteReader reader) {
    BitSet flags = BitSet.valueOf(new long[] {reader.readUnsigned()});
    enteredAtMillis = flags.get(0) ? reader.readSigned() : 0;
    namedAtMillis = flags.get(1) ? reader.readSigned() : 0;
    isLabelNamed = flags.get(2);
    alertedAtMillis = flags.get(3) ? reader.readSigned() : 0;
    drop = flags.get(4) ? readOrigin(reader) : Origin.NONE;
    withdrawal = flags.get(5) ? readOrigin(reader) : Origin.NONE;
    // Reports without a position, times of changes, further removals, operation ids, clock
    // corrections and further alerts follow.
    if (flags.get(6)) reader.readList(LegacyTracks::readOrigin);
    skipNumbers(reader, flags.get(7) ? FIELDS.size() + 1 : 0);
    if (flags.get(8)) reader.readList(LegacyTracks::readOrigin);
    skipNumbers(reader, flags.get(9) ? 2 * reader.readUnsignedInt() : 0);
    skipNumbers(reader, flags.get(10) ? 4 * reader.readUnsignedInt() : 0);
    if (flags.get(11)) reader.readList(LegacyTracks::readOrigin);
  }

  private static void skipNumbers(ByteReader reader, int count) {
    for (int index = 0; index < count; index++) {
      reader.readUnsigned();
    }
  }

  private Attributes createAttributes(String trackId, boolean isDropped) {
    String cotType = Objects.requireNonNull(values.cotType());
    boolean hasAlertType = Attributes.isAlertType(cotType);
    boolean isUnknownId =
        isDropped
            && !observation.hasFix(quality)
            && !hasAlertType
            && !withdrawal.equals(Origin.NONE);
    long reportedAtMillis =
        isStandalone || isUnknownId ? 0 : Math.max(observedAtMillis, enteredAtMillis);
    Quality positionQuality =
        hasAlertType ? quality.withValidity(baseValiditySeconds).withCotDetail("") : quality;
    long entryMillis = enteredAtMillis >= observedAtMillis ? enteredAtMillis : 0;
    TrackFacts facts =
        createClaims(hasAlertType, reportedAtMillis)
            .withPosition(
                new Position(observation, positionQuality, sources.get(0), entryMillis, true))
            .withAmendments(Amendments.fromDecisions(decisions))
            .joinFacts(createRemovals(isDropped, hasAlertType, reportedAtMillis));
    if (hasAlertType || alertedAtMillis != 0) {
      boolean hasEnded =
          !hasAlertType || isWithdrawn || (isDropped && isDropDated(reportedAtMillis));
      facts = facts.joinFacts(createAlert(hasAlertType ? cotType : "b-a-o-tbl", hasEnded));
    }
    // Format 2 stores no time of a cancellation, and the next report leaves no trace of one.
    if (!hasTimes && hasAlertType && isWithdrawn) {
      facts = facts.joinFacts(createCancellation(UNDATED_MILLIS, observedAtMillis));
    } else if (!hasTimes && !cotType.isEmpty()) {
      facts = facts.joinFacts(createCancellation(observedAtMillis - 1, UNDATED_MILLIS));
    }
    return Objects.requireNonNull(TrackVersions.createState(trackId, facts, settings))
        .attributes()
        .withEarlierExpiry(earlierExpiryMillis)
        .withExpiredAt(expiredAtMillis);
  }

  /** The latest report counts as stating every value, except a name with a stored time. */
  private TrackFacts createClaims(boolean hasAlertType, long reportedAtMillis) {
    long statedAtMillis = Math.max(observedAtMillis, enteredAtMillis);
    TrackFacts facts = TrackFacts.ofSource(sources.get(0), reportedAtMillis, List.of());
    for (int index = 0; index < FIELDS.size(); index++) {
      Field field = FIELDS.get(index);
      boolean isHidden = field == Field.COT_TYPE && hasAlertType;
      Object value = isHidden ? baseCotType : Objects.requireNonNull(values.getValue(field));
      String source = isHidden ? baseSource : sources.get(index);
      boolean isName = field == Field.LABEL && isLabelNamed;
      if (Field.isKnown(value)) {
        long timeMillis =
            isName
                ? Math.max(
                    namedAtMillis, Math.min(getDrop().decidedAtMillis(), statedAtMillis - 1) + 1)
                : statedAtMillis;
        List<Claim> claims = List.of(new Claim(field, value, timeMillis, SENIOR_MILLIS));
        facts = facts.joinFacts(TrackFacts.ofSource(source, isName ? reportedAtMillis : 0, claims));

        if (field == Field.LABEL
            && namedAtMillis == 0
            && !source.isEmpty()
            && !source.equals(TrackFacts.MANUAL_ENTRY)) {
          facts =
              facts.joinFacts(
                  createLabelCopy(value, timeMillis - settings.getSupportTimeoutMillis()));
        }
      }
      Object disputed = conflict == null ? null : conflict.description().getValue(field);
      if (conflict != null && disputed != null) {
        Claim claim = new Claim(field, disputed, statedAtMillis, JUNIOR_MILLIS);
        facts = facts.joinFacts(TrackFacts.ofSource(conflict.source(), 0, List.of(claim)));
      }
    }
    return isShared
        ? facts.joinFacts(TrackFacts.ofSource("(another source)", reportedAtMillis, List.of()))
        : facts;
  }

  /**
   * Format 2 stores no time of a name, so a label that replaces it shows a conflict with this copy,
   * until that lapses.
   */
  private static TrackFacts createLabelCopy(Object label, long timeMillis) {
    return TrackFacts.ofSource("", 0, List.of(Claim.createClaim(Field.LABEL, label, timeMillis)));
  }

  private Origin getDrop() {
    return decisions.dropOrigin().isAfter(drop)
        ? new Origin("", decisions.dropOrigin().decidedAtMillis())
        : drop;
  }

  /** A tombstone by expiry can still hold the time of an earlier drop. */
  private boolean isDropDated(long reportedAtMillis) {
    return !decisions.dropOrigin().equals(Origin.NONE)
        || getDrop().decidedAtMillis() >= Math.max(reportedAtMillis, observedAtMillis);
  }

  private TrackFacts createRemovals(
      boolean isDropped, boolean hasAlertType, long reportedAtMillis) {
    long minMillis = Math.max(reportedAtMillis, observedAtMillis);
    long dropMillis = getDrop().decidedAtMillis();
    TrackFacts facts = TrackFacts.NONE;
    if (isDropped && isDropDated(reportedAtMillis)) {
      facts =
          RequestFacts.createDropFacts(
              getDrop().operator().isEmpty(),
              Math.max(dropMillis, minMillis),
              decisions.dropOrigin());
    } else if (isDropped && hasAlertType && isWithdrawn) {
      facts = createDrop(minMillis);
    } else if (dropMillis != 0) {
      facts = createDrop(Math.min(dropMillis, Math.max(observedAtMillis, enteredAtMillis) - 1));
    }
    long withdrawnAtMillis = withdrawal.decidedAtMillis();
    if (hasAlertType && !isWithdrawn) {
      // Format 2 does not say whether the track began as its alert, so it stays, marked as stale.
      return validUntilMillis == 0
          ? facts.joinFacts(createStaleMark(UNDATED_MILLIS + 1, minMillis))
          : facts;
    }
    if (isWithdrawn && !hasAlertType) {
      facts =
          facts.joinFacts(
              createStaleMark(
                  withdrawnAtMillis == 0 ? UNDATED_MILLIS : UNDATED_MILLIS + 1,
                  Math.max(withdrawnAtMillis, minMillis)));
    }
    Request cancellation =
        Request.Withdrawal.createCancellation("", withdrawal.operator(), withdrawnAtMillis, null);
    return withdrawnAtMillis == 0
        ? facts
        : facts.joinFacts(RequestFacts.createFacts(cancellation, settings));
  }

  private static TrackFacts createDrop(long droppedAtMillis) {
    return RequestFacts.createDropFacts(false, droppedAtMillis, Origin.NONE);
  }

  private static TrackFacts createStaleMark(long statedAtMillis, long untilMillis) {
    return createRemoval(Event.Type.STALE_MARK, statedAtMillis, statedAtMillis, untilMillis);
  }

  /**
   * Returns a cancellation of an unknown time up to {@code maxMillis}. It makes each alert
   * uncertain that states no later time and is first received after {@code minMillis}.
   */
  private static TrackFacts createCancellation(long maxMillis, long minMillis) {
    return createRemoval(Event.Type.CANCELLATION, maxMillis, minMillis, minMillis);
  }

  private static TrackFacts createRemoval(
      Event.Type type, long statedAtMillis, long receivedAtMillis, long untilMillis) {
    Event.Key key = new Event.Key(Scope.OWN, type, null, statedAtMillis, 0);
    Event.Receipts receipts = new Event.Receipts(receivedAtMillis, 0);
    return TrackFacts.NONE.withEvents(List.of(Event.createRemoval(key, "", receipts, untilMillis)));
  }

  private TrackFacts createAlert(String cotType, boolean hasEnded) {
    long statedAtMillis = alertedAtMillis != 0 ? alertedAtMillis : observedAtMillis;
    return TrackFacts.NONE.joinEvent(
        new Event(
            RequestFacts.createAlertKey(Scope.OWN, cotType, statedAtMillis, observation),
            List.of(sources.get(FIELDS.indexOf(Field.COT_TYPE))),
            new Event.Receipts(statedAtMillis, 0),
            validUntilMillis != 0
                ? validUntilMillis
                : observedAtMillis + settings.getLifetimeMillis(quality),
            hasEnded,
            new Event.Content(cotType, quality.cotDetail(), quality.validitySeconds())));
  }
}
