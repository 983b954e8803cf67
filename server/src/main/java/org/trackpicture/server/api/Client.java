package org.trackpicture.server.api;

import java.net.InetAddress;

/**
 * The unit of rate and memory limits. {@code credentialId} is empty on a path that needs no token.
 */
record Client(String credentialId, InetAddress address) {}
