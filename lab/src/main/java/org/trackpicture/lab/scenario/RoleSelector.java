package org.trackpicture.lab.scenario;

import java.util.Arrays;
import java.util.Optional;

/** Names a post by the role that it has when a fault starts, such as {@code relay-of:wren}. */
public enum RoleSelector {
  /** The standby of the post's first home shard. */
  STANDBY("standby-of:"),
  RELAY("relay-of:");

  private final String prefix;

  RoleSelector(String prefix) {
    this.prefix = prefix;
  }

  /** Returns the selector that {@code name} uses, or nothing for a plain post name. */
  public static Optional<RoleSelector> findSelector(String name) {
    return Arrays.stream(values()).filter(selector -> name.startsWith(selector.prefix)).findFirst();
  }

  public String getPostName(String name) {
    return name.substring(prefix.length());
  }
}
