package org.trackpicture.server.feed;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.server.config.ClusterFile;
import org.trackpicture.server.config.ConnectionLimits;
import org.trackpicture.server.config.TlsFiles;

/**
 * The settings of one post's feeds and TAK server.
 *
 * @param cotAddress the address of CoT over TLS, or null for none
 * @param connectionLimits has the limit on the TCP connections of all listeners together
 * @param markerFiles the copies of what TAK clients have been sent
 */
public record FeedSettings(
    ClusterFile cluster,
    String postName,
    FeedsConfig feeds,
    @Nullable InetSocketAddress cotAddress,
    TlsFiles tlsFiles,
    ConnectionLimits connectionLimits,
    List<Path> markerFiles,
    Path dataDirectory) {}
