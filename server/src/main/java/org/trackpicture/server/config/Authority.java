package org.trackpicture.server.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.server.config.Certificates.Identity;

/**
 * The cluster's signing keys, in {@code authority/} of the directory that {@code init} wrote. They
 * stay with the administrator; no post has them.
 */
public final class Authority {
  public static final String ADMINISTRATOR = "administrator";
  public static final List<String> ROLES = List.of("viewer", "sensor", "operator", ADMINISTRATOR);
  public static final String CA_FILE_NAME = "ca.pem";

  /** Exists from a restore of the roster until a command has learned the later revocations. */
  public static final String RESTORE_MARKER_FILE_NAME = "cluster.toml.restored";

  static final String DIRECTORY_NAME = "authority";
  private static final Pattern CLIENT_NAME = Pattern.compile("[A-Za-z0-9][\\w-]{0,63}");

  private final Path clusterDirectory;
  private final PrivateKey tokenKey;

  private Authority(Path clusterDirectory, PrivateKey tokenKey) {
    this.clusterDirectory = clusterDirectory;
    this.tokenKey = tokenKey;
  }

  static Authority create(Path clusterDirectory, String clusterId, PrivateKey tokenKey)
      throws IOException, GeneralSecurityException {
    Path directory = SecretFiles.createDirectory(clusterDirectory.resolve(DIRECTORY_NAME));
    Identity ca = Certificates.createCa(clusterId);
    ca.write(clusterDirectory.resolve(CA_FILE_NAME), directory.resolve("ca.key"));
    SecretFiles.writeFile(directory.resolve("token.key"), Tokens.encodeKey(tokenKey) + "\n");
    return new Authority(clusterDirectory, tokenKey);
  }

  public static Authority loadDirectory(Path clusterDirectory)
      throws IOException, GeneralSecurityException {
    Path directory = clusterDirectory.resolve(DIRECTORY_NAME);
    if (!Files.isDirectory(directory)) {
      throw new ConfigException(
          clusterDirectory
              + " has no authority directory; expected the --dir of `trackpicture init`, or a directory that holds its restored backup");
    }
    AuthorityCopies.restoreMissingFiles(clusterDirectory);
    AuthorityCopies.saveCopies(clusterDirectory);
    return new Authority(
        clusterDirectory,
        Tokens.decodePrivateKey(Files.readString(directory.resolve("token.key")).strip()));
  }

  /** Returns the path of a client's credential; {@code extension} is token, pem or key. */
  public static Path getClientFile(Path clusterDirectory, String name, String extension) {
    return clusterDirectory.resolve("clients").resolve(name + "." + extension);
  }

  public X509Certificate getCaCertificate() throws IOException {
    return loadCa().certificate();
  }

  /** Writes {@code clients/NAME.token} and returns the token. */
  public String issueToken(String name, String role) throws IOException, GeneralSecurityException {
    Path file = prepareClientFile(name, role, "token");
    String token = Tokens.issueToken(tokenKey, name, role);
    SecretFiles.writeFile(file, token + "\n");
    return token;
  }

  /** Writes {@code clients/NAME.pem} and {@code clients/NAME.key}, or renews the former. */
  public Identity issueClientCertificate(String name, String role)
      throws IOException, GeneralSecurityException {
    Path keyFile = prepareClientFile(name, role, "key");
    Path certificateFile = getClientFile(clusterDirectory, name, "pem");
    if (!Files.exists(keyFile)) {
      Identity identity = Certificates.issueClient(loadCa(), name, role);
      identity.write(certificateFile, keyFile);
      return identity;
    }
    X509Certificate previous = PemFiles.readCertificates(certificateFile).get(0);
    Identity renewed =
        Certificates.issueClient(
            loadCa(),
            name,
            role,
            new KeyPair(previous.getPublicKey(), PemFiles.readPrivateKey(keyFile)));
    if (!renewed
        .certificate()
        .getSubjectX500Principal()
        .equals(previous.getSubjectX500Principal())) {
      throw new ConfigException(
          certificateFile
              + " has another role than "
              + role
              + ", and stays valid until it is revoked; choose a new name");
    }
    Files.writeString(certificateFile, Certificates.formatCertificate(renewed.certificate()));
    return renewed;
  }

  public SignedRevocation signRevocation(String name) throws GeneralSecurityException {
    return SignedRevocation.signRevocation(tokenKey, name);
  }

  Identity issueServerCertificate(String postName, Collection<String> hosts)
      throws IOException, GeneralSecurityException {
    return Certificates.issueServer(loadCa(), postName, hosts);
  }

  KeyCertificate issueKeyCertificate(String clusterId, int rosterVersion, RosterPost post)
      throws GeneralSecurityException {
    return KeyCertificate.issueCertificate(tokenKey, clusterId, rosterVersion, post);
  }

  private Identity loadCa() throws IOException {
    Path caFile = clusterDirectory.resolve(CA_FILE_NAME);
    if (!Files.exists(caFile)) {
      throw new ConfigException(caFile + " does not exist; copy it from any post's bundle");
    }
    return new Identity(
        PemFiles.readCertificates(caFile).get(0),
        PemFiles.readPrivateKey(clusterDirectory.resolve(DIRECTORY_NAME).resolve("ca.key")));
  }

  private Path prepareClientFile(String name, String role, String extension) throws IOException {
    if (!CLIENT_NAME.matcher(name).matches()) {
      throw new ConfigException(
          "name \"" + name + "\": expected 1 to 64 letters, digits, '-' or '_'");
    }
    if (!ROLES.contains(role)) {
      throw new ConfigException(
          "role \"" + role + "\": expected one of " + String.join(", ", ROLES));
    }
    Path file = getClientFile(clusterDirectory, name, extension);
    SecretFiles.createDirectory(clusterDirectory.resolve("clients"));
    return file;
  }
}
