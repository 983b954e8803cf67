package org.trackpicture.server.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** Writes small files so that a crash leaves either the old or the new contents. */
public final class AtomicFiles {
  private AtomicFiles() {}

  /** Returns once {@code contents} are durable under the name {@code file}. */
  public static void replaceFile(Path file, byte[] contents) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.write(
        temporaryFile,
        contents,
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.SYNC);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    DataDirectory.syncDirectory(file.resolveSibling("."));
  }
}
