package org.trackpicture.server.storage;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.server.config.SecretFiles;

/** A post's data directory, locked against other processes and checked against its identity. */
public final class DataDirectory implements Closeable {
  static final int FORMAT_VERSION = 4;

  /** Their records are a subset of the current format's, so a migration changes only the number. */
  private static final Set<String> PREVIOUS_FORMAT_VERSIONS = Set.of("1", "2", "3");

  private static final String IDENTITY_FILE_NAME = "identity.properties";
  private static final String VERSION_KEY = "format_version";
  private static final String CHECKSUM_KEY = "checksum";
  private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);

  private final Path path;
  private final FileChannel lockChannel;
  private boolean hasQuarantined;
  private @Nullable Map<String, String> unwrittenIdentity;

  private DataDirectory(Path path, FileChannel lockChannel) {
    this.path = path;
    this.lockChannel = lockChannel;
  }

  /**
   * Creates the directory if it is missing.
   *
   * @param identity the settings under which the stored state is meaningful; the first use records
   *     them, and a later use with other values fails
   */
  public static DataDirectory openDirectory(Path path, Map<String, String> identity)
      throws IOException {
    return openDirectory(path, identity, List.of(), path.resolve("unused.position"));
  }

  /**
   * A migration deletes {@code derivedFiles}, which earlier releases do not update. After a
   * downgrade, they describe a history that was abandoned. They stay if {@code positionCopyFile}
   * shows that no earlier release has continued the state.
   */
  public static DataDirectory openDirectory(
      Path path, Map<String, String> identity, List<Path> derivedFiles, Path positionCopyFile)
      throws IOException {
    SecretFiles.createDirectory(path);
    FileChannel lockChannel =
        FileChannel.open(path.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    DataDirectory directory = new DataDirectory(path.toAbsolutePath(), lockChannel);
    try {
      directory.acquireLock();
      if (Files.exists(path.resolve(IDENTITY_FILE_NAME))) {
        directory.checkIdentity(identity, derivedFiles, positionCopyFile);
      } else {
        directory.createIdentity(identity);
      }
      return directory;
    } catch (IOException exception) {
      directory.close();
      throw exception;
    }
  }

  public Path getPeerFile() {
    return path.resolve("peers.json");
  }

  public Path getAuditLogFile() {
    return path.resolve("audit.log");
  }

  Path getStateDirectory() {
    return path.resolve("state");
  }

  /** Renames the state directory in one atomic step, and returns its new path. */
  Path quarantineState() throws IOException {
    Path target = path.resolve("corrupt-" + System.currentTimeMillis());
    Files.move(getStateDirectory(), target, StandardCopyOption.ATOMIC_MOVE);
    syncDirectory(path);
    hasQuarantined = true;
    return target;
  }

  /**
   * Moves the state and {@code rosterCopyFiles} to a new directory, and returns its path. No
   * storage may be open. The state moves last, so a crash leaves a post that can repeat this.
   */
  public Path setAsideState(List<Path> rosterCopyFiles) throws IOException {
    Path target = Files.createDirectory(path.resolve("set-aside-" + System.currentTimeMillis()));
    Files.copy(path.resolve(IDENTITY_FILE_NAME), target.resolve(IDENTITY_FILE_NAME));
    for (Path file : rosterCopyFiles) {
      if (Files.exists(file)) {
        Files.move(file, target.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
        syncDirectory(file.resolveSibling("."));
      }
    }
    Files.move(getStateDirectory(), target.resolve("state"), StandardCopyOption.ATOMIC_MOVE);
    syncDirectory(target);
    syncDirectory(path);
    return target;
  }

  boolean hasQuarantinedState() {
    return hasQuarantined;
  }

  void createStateDirectory() throws IOException {
    Files.createDirectories(getStateDirectory());
    syncDirectory(path);
  }

  static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  private void acquireLock() throws IOException {
    FileLock lock;
    try {
      lock = lockChannel.tryLock();
    } catch (OverlappingFileLockException heldByThisProcess) {
      lock = null;
    }
    if (lock == null) {
      throw createError("is locked by another running post");
    }
  }

  private void checkIdentity(
      Map<String, String> identity, List<Path> derivedFiles, Path positionCopyFile)
      throws IOException {
    Properties stored = new Properties();
    try (InputStream input = Files.newInputStream(path.resolve(IDENTITY_FILE_NAME))) {
      stored.load(input);
    } catch (IllegalArgumentException malformedEscape) {
      stored.remove(VERSION_KEY);
    }
    if (isDamaged(stored, identity)) {
      repairIdentity(stored, identity);
      return;
    }
    String version = stored.getProperty(VERSION_KEY);
    boolean needsMigration = version != null && PREVIOUS_FORMAT_VERSIONS.contains(version);
    if (!needsMigration && !String.valueOf(FORMAT_VERSION).equals(version)) {
      throw createError(
          "has format_version "
              + version
              + " in "
              + IDENTITY_FILE_NAME
              + ", but this release reads versions 1 to "
              + FORMAT_VERSION);
    }
    for (Map.Entry<String, String> entry : new TreeMap<>(identity).entrySet()) {
      String storedValue = stored.getProperty(entry.getKey());
      if (!entry.getValue().equals(storedValue)) {
        throw createError(
            "was written with "
                + entry.getKey()
                + " = "
                + storedValue
                + ", but the configuration has "
                + entry.getValue()
                + "; correct the configuration or use an empty directory");
      }
    }
    if (needsMigration) {
      for (Path file : derivedFiles) {
        // Format 3 updates the roster copies itself, but writes none with a history id.
        if (Files.exists(file)
            && (!"3".equals(version) || RosterCopy.hasHistory(file))
            && !RollbackDetector.isOldCopy(getStateDirectory(), positionCopyFile)) {
          Files.delete(file);
          syncDirectory(file.resolveSibling("."));
        }
      }
      unwrittenIdentity = identity;
      try {
        finishMigration();
      } catch (IOException exception) {
        LOGGER.warn("cannot migrate {} yet: {}", path, exception.getMessage());
      }
    }
  }

  /** Must succeed before any record is written. A full disk delays it. */
  void finishMigration() throws IOException {
    if (unwrittenIdentity != null) {
      writeIdentity(unwrittenIdentity);
      unwrittenIdentity = null;
    }
  }

  /** Formats 1 and 2 have no checksum, so only a missing key shows their damage. */
  private static boolean isDamaged(Properties stored, Map<String, String> identity) {
    if (stored.containsKey(CHECKSUM_KEY)) {
      return !computeChecksum(stored).equals(stored.getProperty(CHECKSUM_KEY));
    }
    String version = stored.getProperty(VERSION_KEY, "");
    return !version.matches("[1-9][0-9]?")
        || Integer.parseInt(version) == FORMAT_VERSION
        || (Integer.parseInt(version) < FORMAT_VERSION
            && !stored.keySet().containsAll(identity.keySet()));
  }

  /** Keeps the state if either the checksum or all other values prove that it is this post's. */
  private void repairIdentity(Properties stored, Map<String, String> identity) throws IOException {
    Properties expected = createProperties(identity);
    boolean isOwnState =
        computeChecksum(expected).equals(stored.getProperty(CHECKSUM_KEY))
            || stored.entrySet().containsAll(expected.entrySet());
    if (!isOwnState && Files.exists(getStateDirectory())) {
      LOGGER.error(
          "{} is corrupt; moved the state to {} and starting as from an empty disk",
          path.resolve(IDENTITY_FILE_NAME),
          quarantineState());
    } else {
      LOGGER.warn("{} is corrupt; rewriting it", path.resolve(IDENTITY_FILE_NAME));
    }
    writeIdentity(identity);
  }

  private static String computeChecksum(Properties properties) {
    CRC32C checksum = new CRC32C();
    properties.stringPropertyNames().stream()
        .filter(key -> !key.equals(CHECKSUM_KEY))
        .sorted()
        .forEach(
            key ->
                checksum.update(
                    (key + "=" + properties.getProperty(key) + "\n")
                        .getBytes(StandardCharsets.UTF_8)));
    return Long.toHexString(checksum.getValue());
  }

  private static Properties createProperties(Map<String, String> identity) {
    Properties values = new Properties();
    values.putAll(identity);
    values.setProperty(VERSION_KEY, String.valueOf(FORMAT_VERSION));
    return values;
  }

  private void createIdentity(Map<String, String> identity) throws IOException {
    if (Files.exists(getStateDirectory())) {
      throw createError(
          "has state but no "
              + IDENTITY_FILE_NAME
              + "; restore that file or use an empty directory");
    }
    writeIdentity(identity);
  }

  private void writeIdentity(Map<String, String> identity) throws IOException {
    Properties properties = createProperties(identity);
    properties.setProperty(CHECKSUM_KEY, computeChecksum(properties));
    Path temporaryFile = path.resolve(IDENTITY_FILE_NAME + ".tmp");
    try (OutputStream output =
        Files.newOutputStream(
            temporaryFile,
            StandardOpenOption.CREATE,
            StandardOpenOption.TRUNCATE_EXISTING,
            StandardOpenOption.SYNC)) {
      properties.store(output, "The post that this directory belongs to. Do not edit.");
    }
    Files.move(temporaryFile, path.resolve(IDENTITY_FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
    syncDirectory(path);
    syncDirectory(Objects.requireNonNullElse(path.getParent(), path));
  }

  private IOException createError(String problem) {
    return new IOException("data_dir " + path + " " + problem);
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }
}
