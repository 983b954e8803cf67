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

  /** The size and the modification time of the file when it was last read. */
  private List<Long> readFileVersion = List.of();

  RevocationFile(Path caFile, List<X509Certificate> caCertificates) throws IOException {
    file = caFile.resolveSibling(caFile.getFileName() + ".revoked");
    serialNumbers =
        caCertificates.stream()
            .map(certificate -> certificate.getSerialNumber().toString(16))
            .toList();
    readNewLines();
  }

  /** Returns the revoked names, including those that other processes have appended meanwhile. */
  synchronized Set<String> getNames() {
    try {
      readNewLines();
    } catch (IOException exception) {
      logWarning("cannot read " + file + ": " + exception);
    }
    return Set.copyOf(storedNames);
  }

  private void readNewLines() throws IOException {
    List<Long> fileVersion = List.of(file.toFile().length(), file.toFile().lastModified());
    if (fileVersion.equals(readFileVersion) || !Files.exists(file)) {
      return;
    }
    for (String line : Files.readAllLines(file)) {
      String[] fields = line.strip().split(" ", 2);
      if (fields.length == 2 && serialNumbers.contains(fields[0])) {
        storedNames.add(fields[1]);
      }
    }
    readFileVersion = fileVersion;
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
      logWarning("cannot record in " + file + " that post " + name + " is revoked: " + exception);
    }
  }

  private static void logWarning(String message) {
    System.getLogger(RevocationFile.class.getName()).log(System.Logger.Level.WARNING, message);
  }
}
