package org.trackpicture.core.codec;

import static org.trackpicture.core.wire.MalformedDataException.checkLimit;

import java.util.ArrayList;
import java.util.List;
import org.trackpicture.core.facts.MergeState;
import org.trackpicture.core.facts.MergeState.Phase;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * Codes the ids, start times and phases of a track's merges against its previous ones. Each merge
 * makes four versions, which differ in nothing else unless an operator has decided it.
 */
final class MergeCoder {
  private static final int MAX_MERGE_COUNT = 64;
  private static final Phase[] PHASES = Phase.values();
  private static final MergeState NO_MERGE =
      new MergeState("", "", 0, Phase.SEPARATED, Origin.NONE, false, null);

  private enum Part {
    IS_UNCHANGED,
    COUNT,
    IS_KNOWN,
    HAS_ID,
    AGE,
    PHASE
  }

  private final ValueModel model;
  private final TextCoder idCoder;

  MergeCoder(StreamState stream, TextCoder idCoder) {
    model = stream.createModel();
    this.idCoder = idCoder;
  }

  /** Returns {@code merges}, except for what an operator has newly decided about them. */
  List<MergeState> codeMerges(List<MergeState> merges, List<MergeState> previous, long timeMillis) {
    if (model
        .selectField(Part.IS_UNCHANGED, Math.min(1, previous.size()))
        .codeFlag(merges.equals(previous))) {
      return previous;
    }
    int count = model.selectField(Part.COUNT, previous.size()).codeCount(merges.size());
    checkLimit("merge count", count, MAX_MERGE_COUNT);
    List<MergeState> coded = new ArrayList<>();
    int knownCount = 0;
    for (int index = 0; index < count; index++) {
      MergeState actual = index < merges.size() ? merges.get(index) : NO_MERGE;
      MergeState base = knownCount < previous.size() ? previous.get(knownCount) : null;
      boolean isKnown =
          base != null
              && model
                  .selectField(Part.IS_KNOWN, count - previous.size())
                  .codeFlag(actual.withPhase(base.phase()).equals(base));
      knownCount += Quantizers.toBit(isKnown);
      MergeState merge = base != null && isKnown ? base : codeNewMerge(actual, timeMillis);
      int phase =
          model
              .selectField(Part.PHASE, isKnown ? merge.phase().ordinal() : -1)
              .codeSymbol(actual.phase().ordinal(), 2);
      coded.add(merge.withPhase(PHASES[phase]));
    }
    return List.copyOf(coded);
  }

  private MergeState codeNewMerge(MergeState actual, long timeMillis) {
    String aliasId = codeId(actual.aliasId(), 0);
    String primaryId = codeId(actual.primaryId(), aliasId.isEmpty() ? 1 : 2);
    if (!aliasId.isEmpty() && aliasId.compareTo(primaryId) <= 0) {
      throw new MalformedDataException("an alias's id is not above that of its primary");
    }
    long ageMillis =
        model.selectField(Part.AGE, 0).codeSigned(timeMillis - actual.startedAtMillis());
    return new MergeState(
        aliasId, primaryId, timeMillis - ageMillis, Phase.MERGING, Origin.NONE, false, null);
  }

  private String codeId(String trackId, int context) {
    return model.selectField(Part.HAS_ID, context).codeFlag(!trackId.isEmpty())
        ? idCoder.codeText(trackId, -1)
        : "";
  }
}
