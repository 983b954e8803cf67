package org.trackpicture.server.config;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.net.URI;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bouncycastle.util.IPAddress;

/** An unresolved {@code host:port} address. The host of an IPv6 address has no brackets. */
public record HostPort(String host, int port) {
  private static final Pattern SYNTAX =
      Pattern.compile("(?:([A-Za-z0-9._-]+)|\\[([0-9A-Fa-f:.]+)]):([0-9]{1,5})");
  private static final int MAX_HOST_LENGTH = 253;
  private static final Pattern LOOPBACK_HOST = Pattern.compile("localhost|::1|127(\\.[0-9]+){3}");

  public static HostPort parse(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    int port = matcher.matches() ? Integer.parseInt(matcher.group(3)) : 0;
    if (port < 1 || port > 65_535) {
      throw new IllegalArgumentException(
          "expected host:port or [IPv6]:port with a port from 1 to 65535");
    }
    return new HostPort(matcher.group(1) != null ? matcher.group(1) : matcher.group(2), port);
  }

  /** Parses an address to which packets are sent. */
  public static HostPort parseDestination(String text) {
    HostPort address = parse(text);
    if (address.isWildcard() || validatePostHost(address.host).length() > MAX_HOST_LENGTH) {
      throw new IllegalArgumentException(
          "expected a host that is no wildcard and has at most " + MAX_HOST_LENGTH + " characters");
    }
    return address;
  }

  /** Keeps the host name, if {@code address} was created with one. */
  public static HostPort fromSocketAddress(InetSocketAddress address) {
    HostPort named = new HostPort(address.getHostString(), address.getPort());
    return named.isLiteral()
        ? new HostPort(NetUtil.toAddressString(address.getAddress()), address.getPort())
        : named;
  }

  /** Returns {@code host}, or throws an {@link IllegalArgumentException}. */
  public static String validateHost(String host) {
    boolean valid =
        host.contains(":") ? IPAddress.isValidIPv6(host) : SYNTAX.matcher(host + ":1").matches();
    if (!valid) {
      throw new IllegalArgumentException(
          "expected a host name or an IP address without a port, not '" + host + "'");
    }
    return host;
  }

  /** Like {@link #validateHost}, for the host of a post's URL. */
  static String validatePostHost(String host) {
    if (URI.create(new HostPort(validateHost(host), 1).formatUrl(false)).getHost() == null) {
      throw new IllegalArgumentException(
          "expected an IP address, or a host name of letters, digits and inner hyphens whose last label starts with a letter, not '"
              + host
              + "'");
    }
    return host;
  }

  /** Decides from the text alone, because {@code init} runs on another machine than the post. */
  public boolean isLoopback() {
    return LOOPBACK_HOST.matcher(host).matches();
  }

  public boolean isWildcard() {
    return host.equals("0.0.0.0") || host.equals("::");
  }

  /** Replaces a wildcard host by {@code defaultHost}. */
  public HostPort withDefaultHost(String defaultHost) {
    return isWildcard() ? new HostPort(defaultHost, port) : this;
  }

  public String formatUrl(boolean tls) {
    return (tls ? "https://" : "http://") + this;
  }

  /** Returns whether the host is an IP address. */
  public boolean isLiteral() {
    return NetUtil.createByteArrayFromIpAddressString(host) != null;
  }

  /** Returns whether the host is the IP address of a local interface. */
  public boolean isOfThisMachine() {
    InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
    try {
      return address != null
          && (address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null);
    } catch (SocketException exception) {
      return false;
    }
  }

  /** Resolves the host, or throws an {@link IllegalArgumentException}. */
  public InetSocketAddress resolveAddress() {
    InetSocketAddress address = new InetSocketAddress(host, port);
    if (address.isUnresolved()) {
      throw new IllegalArgumentException("cannot resolve host " + host);
    }
    return address;
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
