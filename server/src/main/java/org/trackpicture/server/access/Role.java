package org.trackpicture.server.access;

import java.util.Locale;

/** What the holder of a token or a certificate may do. The lower-case names are public. */
public enum Role {
  VIEWER,
  SENSOR,
  OPERATOR,
  ADMINISTRATOR;

  public boolean allowsPermission(Permission permission) {
    return switch (permission) {
      case READ_STATUS -> true;
      case READ_PICTURE -> this != SENSOR;
      case SUBMIT_REPORTS -> this != VIEWER;
      case AMEND_TRACKS -> this == OPERATOR || this == ADMINISTRATOR;
      case ADMINISTER -> this == ADMINISTRATOR;
    };
  }

  public String getPublicName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
