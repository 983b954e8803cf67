package org.trackpicture.lab.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Bearer;

/**
 * One post of a lab.
 *
 * @param link null for a post on loopback
 * @param backupLink a second bearer, which reaches every post; or null
 * @param site empty for none
 */
public record LabPost(
    String name,
    @Nullable LinkProfile link,
    String failureDomain,
    List<String> preferredStandbys,
    boolean voter,
    @Nullable LinkProfile backupLink,
    String site) {
  public static final String BACKUP_BEARER_NAME = "backup";

  private static final int LOOPBACK_KBPS = 1_000_000;
  private static final List<String> DEFAULT_NAMES =
      List.of(
          "kestrel", "osprey", "merlin", "harrier", "falcon", "goshawk", "buzzard", "condor",
          "eagle", "kite", "hobby", "saker", "raven", "heron", "petrel", "gannet", "wren", "finch",
          "robin", "swift", "lark", "pipit", "siskin", "linnet");

  public LabPost {
    preferredStandbys = List.copyOf(preferredStandbys);
  }

  /** Creates a post with one bearer and no site. */
  public LabPost(
      String name,
      @Nullable LinkProfile link,
      String failureDomain,
      List<String> preferredStandbys,
      boolean voter) {
    this(name, link, failureDomain, preferredStandbys, voter, null, "");
  }

  /** Returns the roster's entries for {@code backupLink}, which has {@code address}. */
  public List<Bearer> createBackupBearers(String address) {
    return backupLink == null
        ? List.of()
        : List.of(new Bearer(BACKUP_BEARER_NAME, address, backupLink.kbps(), ""));
  }

  /** Returns the name of the post at {@code postIndex} if the scenario gives none. */
  public static String getDefaultName(int postIndex) {
    return postIndex < DEFAULT_NAMES.size()
        ? DEFAULT_NAMES.get(postIndex)
        : "post" + (postIndex + 1);
  }

  public int getLinkKbps() {
    return link == null ? LOOPBACK_KBPS : link.kbps();
  }

  public boolean hasRadioLink() {
    return link != null && link.hasRadioRate();
  }
}
