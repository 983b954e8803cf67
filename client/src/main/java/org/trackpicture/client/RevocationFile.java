package org.trackpicture.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.cert.X509Certificate;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The revoked posts that clients of one CA file have learned, in a file beside it. Each line is the
 * CA certificate's serial number and a post's name, so the lines of a replaced CA do not apply.
 * Lines are only appended, so several processes can share the file.
 */
final class RevocationFile {
  private final Path file;
  private final List<String> serialNumbers;
  private final Set<String> storedNames = new HashSet<>();

  RevocationFile(Path caFile, List<X509Certificate> caCertificates) throws IOException {
    file = caFile.resolveSibling(caFile.getFileName() + ".revoked");
    serialNumbers =
        caCertificates.stream()
            .map(certificate -> certificate.getSerialNumber().toString(16))
            .toList();
    for (String line : Files.exists(file) ? Files.readAllLines(file) : List.<String>of()) {
      String[] fields = line.strip().split(" ", 2);
      if (fields.length == 2 && serialNumbers.contains(fields[0])) {
        storedNames.add(fields[1]);
      }
    }
  }

  synchronized Set<String> getNames() {
    return Set.copyOf(storedNames);
  }

  synchronized void addName(String name) {
    try {
      if (storedNames.add(name)) {
        Files.writeString(
            file,
            serialNumbers.get(0) + " " + name + "\n",
            StandardOpenOption.CREATE,
            StandardOpenOption.APPEND);
      }
    } catch (IOException exception) {
      System.getLogger(RevocationFile.class.getName())
          .log(
              System.Logger.Level.WARNING,
              "cannot record in " + file + " that post " + name + " is revoked: " + exception);
    }
  }
}
