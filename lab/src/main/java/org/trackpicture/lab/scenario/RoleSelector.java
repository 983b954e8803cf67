package org.trackpicture.lab.scenario;

import java.util.Arrays;
import java.util.Optional;

/** Names a post by the role that it has when a fault starts, such as {@code relay-of:wren}. */
public enum RoleSelector {
  /** The owner of the post's first home shard. */
  OWNER("owner-of:"),
  /** The first standby of the post's first home shard. */
  STANDBY("standby-of:"),
  RELAY("relay-of:"),
  /**
   * Each shard that a post owns or is a standby of counts as a role, and each radio that it relays
   * for.
   */
  MOST_ROLES("most:roles"),
  /** The post whose sensors have sent the most reports. */
  MOST_REPORTS("most:reports"),
  /** Two random members of a random shard among the tenth that have had the most reports. */
  TWO_MEMBERS("two:members");

  private final String prefix;

  RoleSelector(String prefix) {
    this.prefix = prefix;
  }

  /** Returns the selector that {@code name} uses, or nothing for a plain post name. */
  public static Optional<RoleSelector> findSelector(String name) {
    return Arrays.stream(values())
        .filter(
            selector ->
                selector.hasPostName()
                    ? name.startsWith(selector.prefix)
                    : name.equals(selector.prefix))
        .findFirst();
  }

  boolean hasPostName() {
    return prefix.endsWith(":");
  }

  public String getPostName(String name) {
    return name.substring(prefix.length());
  }
}
