package org.trackpicture.server.report;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.CotAtoms;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Field;

/** What a Cursor on Target type of the form {@code a-AFFILIATION-DIMENSION-...} implies. */
public final class CotTypes {
  private static final Pattern TYPE = Pattern.compile("[ab]-\\p{Graph}+");

  private CotTypes() {}

  /** Returns whether the affiliation is joker or faker. */
  public static boolean isExercise(String type) {
    return type.startsWith("a-j-") || type.startsWith("a-k-");
  }

  /** Adds what the type implies. Throws {@link InvalidReportException} for a contradiction. */
  static Description completeDescription(Description stated) {
    String type = stated.cotType();
    if (type != null && !TYPE.matcher(type).matches()) {
      throw new InvalidReportException("cot_type", type, "is not a CoT type such as a-f-G-U-C");
    }
    if (type == null || !type.startsWith("a-")) {
      return stated;
    }
    Description completed =
        stated
            .withValue(
                Field.DOMAIN,
                selectValue(type, stated.domain(), CotAtoms.getDomain(type), Domain.UNKNOWN))
            .withValue(
                Field.AFFILIATION,
                selectValue(
                    type,
                    stated.affiliation(),
                    CotAtoms.getAffiliation(type),
                    Affiliation.UNKNOWN));
    return isExercise(type) && stated.exercise() == null
        ? completed.withValue(Field.EXERCISE, true)
        : completed;
  }

  private static <E extends Enum<E>> E selectValue(
      String type, @Nullable E stated, E implied, E unknown) {
    if (stated == null || stated == unknown) {
      return implied;
    }
    if (implied != unknown && implied != stated) {
      throw new InvalidReportException(
          "cot_type",
          type,
          "means %s, but the report says %s"
              .formatted(ReportFields.getPublicName(implied), ReportFields.getPublicName(stated)));
    }
    return stated;
  }
}
