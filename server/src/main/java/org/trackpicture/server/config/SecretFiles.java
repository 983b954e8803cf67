package org.trackpicture.server.config;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** Creates files and directories that only their owner can read, from the moment they exist. */
public final class SecretFiles {
  private SecretFiles() {}

  /** Creates {@code file} with mode 0600. Fails if it exists. */
  public static void writeFile(Path file, byte[] contents) throws IOException {
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.write(file, contents);
  }

  public static void writeFile(Path file, String text) throws IOException {
    writeFile(file, text.getBytes(StandardCharsets.UTF_8));
  }

  /** Creates {@code directory} with mode 0700 if it is missing, and its parents with the umask. */
  public static Path createDirectory(Path directory) throws IOException {
    if (Files.isDirectory(directory)) {
      return directory;
    }
    Files.createDirectories(directory.toAbsolutePath().getParent());
    return Files.createDirectory(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }
}
