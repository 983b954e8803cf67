package org.trackpicture.lab.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The names and addresses of one lab's network. A lab owns a lease through a directory under {@code
 * /run}, so labs on one machine never share a namespace or a subnet.
 */
record NetworkLease(int index) {
  private static final Path LEASE_ROOT = Path.of("/run/trackpicture-lab");
  private static final int LEASE_COUNT = 256;
  private static final int BACKUP_NUMBER_OFFSET = 1000;

  static NetworkLease acquireLease(Path labDirectory) throws IOException {
    Files.createDirectories(LEASE_ROOT);
    for (int index = 0; index < LEASE_COUNT; index++) {
      NetworkLease lease = new NetworkLease(index);
      if (NetworkInterface.getByInetAddress(InetAddress.getByName(lease.getCallerAddress())) == null
          && lease.getDirectory().toFile().mkdir()) {
        Files.writeString(lease.getOwnerFile(), labDirectory.toString());
        return lease;
      }
    }
    throw new LabException(
        "all "
            + LEASE_COUNT
            + " network leases are in use; "
            + LEASE_ROOT
            + "/*/owner names the labs to stop");
  }

  /** False once the lease was released, for example by a reboot. */
  boolean isOwnedBy(Path labDirectory) throws IOException {
    return Files.exists(getOwnerFile())
        && Files.readString(getOwnerFile()).equals(labDirectory.toString());
  }

  /** Holds the delay processes' sockets, whose paths must be short. */
  Path getDirectory() {
    return LEASE_ROOT.resolve(Integer.toString(index));
  }

  /** Returns the prefix of the namespaces, which is also the name of the caller's interface. */
  String getName() {
    return "tplab" + index;
  }

  String getCoreNamespace() {
    return getName() + "-core";
  }

  String getLanNamespace() {
    return getName() + "-lan";
  }

  String getPostNamespace(int postIndex) {
    return getName() + "-p" + postIndex;
  }

  /** Client addresses lie in 198.18.0.0/15, which RFC 2544 reserves for benchmarks. */
  String getLanAddress(int postIndex) {
    return "198.18." + index + "." + (postIndex + 1);
  }

  String getCallerAddress() {
    return "198.18." + index + ".254";
  }

  static String getWanAddress(int postIndex, boolean relocated) {
    return "10.201." + (relocated ? 1 : 0) + "." + (postIndex + 1);
  }

  static String getBackupAddress(int postIndex) {
    return "10.201.2." + (postIndex + 1);
  }

  /** A link's number names its devices. That of a post's first link is the post's index. */
  static int getBackupNumber(int postIndex) {
    return BACKUP_NUMBER_OFFSET + postIndex;
  }

  static int getPostIndex(int linkNumber) {
    return linkNumber % BACKUP_NUMBER_OFFSET;
  }

  static String getMacAddress(int linkNumber) {
    return String.format(
        "02:77:00:00:%02x:%02x", linkNumber / BACKUP_NUMBER_OFFSET, getPostIndex(linkNumber) + 1);
  }

  private Path getOwnerFile() {
    return getDirectory().resolve("owner");
  }
}
