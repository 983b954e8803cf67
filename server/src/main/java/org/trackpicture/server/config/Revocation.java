package org.trackpicture.server.config;

import java.util.ArrayList;
import java.util.List;
import org.trackpicture.core.cluster.Eras;
import org.trackpicture.core.cluster.Federate;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;

/** The revocation of the credential, post or federate {@code name}. */
public record Revocation(Kind kind, String name) {
  public enum Kind {
    POST("post:"),
    FEDERATE("federate:"),
    CREDENTIAL("");

    /** No token or certificate has a colon in its name. */
    private final String linePrefix;

    Kind(String linePrefix) {
      this.linePrefix = linePrefix;
    }
  }

  static Revocation parseLine(String line) {
    Kind kind =
        line.startsWith(Kind.POST.linePrefix)
            ? Kind.POST
            : line.startsWith(Kind.FEDERATE.linePrefix) ? Kind.FEDERATE : Kind.CREDENTIAL;
    return new Revocation(kind, line.substring(kind.linePrefix.length()));
  }

  String formatLine() {
    return kind.linePrefix + name;
  }

  /**
   * Returns the revocations of {@code recorded} that {@code current} lacks. Within one era, a
   * federate can have been admitted again on purpose.
   */
  static List<Revocation> findMissing(Roster recorded, Roster current) {
    List<Revocation> revocations = new ArrayList<>();
    for (RosterPost post : recorded.posts()) {
      if (post.retired()) {
        revocations.add(new Revocation(Kind.POST, post.name()));
      }
    }
    if (Eras.getEra(recorded.version()) != Eras.getEra(current.version())) {
      recorded.federates().stream()
          .filter(Federate::isRevoked)
          .forEach(federate -> revocations.add(new Revocation(Kind.FEDERATE, federate.name())));
    }
    recorded
        .revokedCredentials()
        .forEach(name -> revocations.add(new Revocation(Kind.CREDENTIAL, name)));
    revocations.removeIf(revocation -> revocation.holdsIn(current));
    return revocations;
  }

  boolean holdsIn(Roster roster) {
    return switch (kind) {
      case POST -> {
        RosterPost post = roster.findPost(name);
        yield post == null || post.retired();
      }
      case FEDERATE -> {
        Federate federate = roster.findFederate(name);
        yield federate == null || federate.isRevoked();
      }
      case CREDENTIAL -> roster.revokedCredentials().contains(name);
    };
  }
}
