package org.trackpicture.lab.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Checks for the programs and privileges that a lab needs. Each failure says what to do. */
public final class Prerequisites {
  private static final long NET_ADMIN_AND_SYS_ADMIN_CAPABILITIES = (1L << 12) | (1L << 21);
  private static final List<Path> LIBRARY_ROOTS =
      List.of(Path.of("/usr/lib"), Path.of("/usr/lib64"), Path.of("/usr/local/lib"));

  private Prerequisites() {}

  /** Throws a {@link LabException} unless this process can create network namespaces. */
  public static void requireNamespaces() throws IOException {
    Path statusFile = Path.of("/proc/self/status");
    Matcher capabilities =
        Pattern.compile("CapEff:\\s*(\\p{XDigit}+)")
            .matcher(Files.exists(statusFile) ? Files.readString(statusFile) : "");
    if (!capabilities.find()
        || (~Long.parseUnsignedLong(capabilities.group(1), 16)
                & NET_ADMIN_AND_SYS_ADMIN_CAPABILITIES)
            != 0) {
      throw new LabException(
          "a scenario with links needs Linux network namespaces: run the command as root (with sudo; in a container, with CAP_NET_ADMIN and CAP_SYS_ADMIN), or use 'lab up --posts N', which runs on loopback");
    }
    requirePrograms(
        "a scenario with links needs",
        Map.of(
            "ip",
            "iproute2",
            "tc",
            "iproute2",
            "bridge",
            "iproute2",
            "nsenter",
            "util-linux",
            "nft",
            "nftables",
            "ethtool",
            "ethtool"));
  }

  static void requirePrograms(String reason, Map<String, String> packagesByProgram) {
    Map<String, String> missing = new TreeMap<>(packagesByProgram);
    missing.keySet().removeIf(program -> SystemCommand.findProgram(program).isPresent());
    if (!missing.isEmpty()) {
      throw new LabException(
          reason
              + " "
              + String.join(", ", missing.keySet())
              + "; on Debian or Ubuntu run: apt-get install "
              + String.join(" ", new TreeSet<>(missing.values())));
    }
  }

  static Path findFaketimeLibrary() {
    return LIBRARY_ROOTS.stream()
        .flatMap(
            root ->
                Stream.of(
                    root, root.resolve("x86_64-linux-gnu"), root.resolve("aarch64-linux-gnu")))
        .map(directory -> directory.resolve("faketime/libfaketimeMT.so.1"))
        .filter(Files::exists)
        .findFirst()
        .orElseThrow(
            () ->
                new LabException(
                    "adjustable_clocks needs libfaketime; on Debian or Ubuntu run: apt-get install libfaketime"));
  }
}
