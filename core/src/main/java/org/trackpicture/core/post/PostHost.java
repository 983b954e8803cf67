package org.trackpicture.core.post;

import java.util.random.RandomGenerator;
import org.trackpicture.core.host.Background;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Network;
import org.trackpicture.core.host.Storage;

/** Everything that a {@link Post} needs from its process or from the simulator. */
public record PostHost(
    Clock clock,
    RandomGenerator random,
    Network network,
    Storage storage,
    Background background,
    PostListener listener) {}
