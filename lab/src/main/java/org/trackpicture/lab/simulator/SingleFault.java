package org.trackpicture.lab.simulator;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/** The ways in which one post fails, cleanly or while others still hear it. */
enum SingleFault {
  CRASH,
  PAUSE,
  ISOLATION,
  FLAPPING,
  REACHES_ONLY_RADIOS,
  RECEIVES_ONLY,
  SENDS_ONLY,
  HEAVY_LOSS,
  LONG_DELAY,
  SLOW_PROCESSOR;

  /** Starts the fault. {@link Machine#clearFaults} and the removal of all cuts end it. */
  void injectFault(SimulatedCluster cluster, Machine target, RandomGenerator random) {
    LinkClass link = target.configuredLinkClass;
    switch (this) {
      case CRASH -> target.crashProcess();
      case PAUSE -> target.setPaused(true);
      case ISOLATION ->
          cluster.network.addCut(SimulatedNetwork.Cut.createPartition(List.of(target.postId)));
      case FLAPPING ->
          target.setFlapPeriodMillis((int) (500 * StrictMath.pow(10, random.nextDouble())));
      case REACHES_ONLY_RADIOS ->
          cluster.network.addCut(createCutFromFastPosts(cluster, target, random));
      case RECEIVES_ONLY ->
          cluster.network.addCut((senderId, receiverId) -> senderId == target.postId);
      case SENDS_ONLY ->
          cluster.network.addCut((senderId, receiverId) -> receiverId == target.postId);
      case HEAVY_LOSS ->
          target.setLinkClass(new LinkClass(name(), link.kbps, link.delayMillis, 0.3));
      case LONG_DELAY ->
          target.setLinkClass(new LinkClass(name(), link.kbps, 3000, link.lossProbability));
      case SLOW_PROCESSOR -> target.processor.setCores(drawScarceCores(random));
    }
  }

  /** Cuts {@code target} from the posts that are no radios, in one direction or in both. */
  static SimulatedNetwork.Cut createCutFromFastPosts(
      SimulatedCluster cluster, Machine target, RandomGenerator random) {
    int directionMask = random.nextInt(1, 4);
    IntPredicate isFast =
        postId -> cluster.getMachine(postId).configuredLinkClass != LinkClass.RADIO;
    return (senderId, receiverId) ->
        ((directionMask & 1) != 0 && senderId == target.postId && isFast.test(receiverId))
            || ((directionMask & 2) != 0 && receiverId == target.postId && isFast.test(senderId));
  }

  /** Draws from about what a post of a small, nearly idle cluster needs, to a sixteenth of that. */
  static double drawScarceCores(RandomGenerator random) {
    return 0.01 / (1 << random.nextInt(5));
  }
}
