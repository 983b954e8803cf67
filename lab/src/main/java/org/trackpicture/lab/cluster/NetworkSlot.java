package org.trackpicture.lab.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The names and addresses of one lab's network. A lab owns a slot through a directory under {@code
 * /run}, so labs on one machine never share a namespace or a subnet.
 */
record NetworkSlot(int index) {
  private static final Path SLOT_ROOT = Path.of("/run/trackpicture-lab");
  private static final int SLOT_COUNT = 256;

  static NetworkSlot allocateSlot(Path labDirectory) throws IOException {
    Files.createDirectories(SLOT_ROOT);
    for (int index = 0; index < SLOT_COUNT; index++) {
      NetworkSlot slot = new NetworkSlot(index);
      if (NetworkInterface.getByInetAddress(InetAddress.getByName(slot.getCallerAddress())) == null
          && slot.getDirectory().toFile().mkdir()) {
        Files.writeString(slot.getOwnerFile(), labDirectory.toString());
        return slot;
      }
    }
    throw new LabException(
        "all "
            + SLOT_COUNT
            + " network slots are in use; "
            + SLOT_ROOT
            + "/*/owner names the labs to stop");
  }

  /** False once the slot was released, for example by a reboot. */
  boolean isOwnedBy(Path labDirectory) throws IOException {
    return Files.exists(getOwnerFile())
        && Files.readString(getOwnerFile()).equals(labDirectory.toString());
  }

  /** Holds the delay processes' sockets, whose paths must be short. */
  Path getDirectory() {
    return SLOT_ROOT.resolve(Integer.toString(index));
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

  static String getMacAddress(int postIndex) {
    return String.format("02:77:00:00:00:%02x", postIndex + 1);
  }

  private Path getOwnerFile() {
    return getDirectory().resolve("owner");
  }
}
