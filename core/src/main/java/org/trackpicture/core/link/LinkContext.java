package org.trackpicture.core.link;

import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.trackpicture.core.host.Clock;

/**
 * What all peers of one {@link LinkLayer} share.
 *
 * @param intermediateSelector maps a peer id to a post through which to probe it, or to {@link
 *     Route#DIRECT}
 */
record LinkContext(
    Clock clock,
    RandomGenerator random,
    TrafficCounters counters,
    LocalBearers bearers,
    LocalHealth localHealth,
    LossRecovery lossRecovery,
    IntSupplier postCount,
    Supplier<ClockReading> ownClockReading,
    IntUnaryOperator intermediateSelector,
    IntFunction<Peer> peersById,
    IntSupplier maxMessageBytes,
    IntPredicate isSessionIrreplaceable) {}
