package org.trackpicture.server.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;
import org.trackpicture.server.config.Certificates.Identity;

/**
 * The cluster's signing keys, in {@code authority/} of the directory that {@code init} wrote. They
 * stay with the administrator; no post has them.
 */
public final class Authority {
  public static final String ADMINISTRATOR = "administrator";
  public static final List<String> ROLES = List.of("viewer", "sensor", "operator", ADMINISTRATOR);
  public static final String CA_FILE_NAME = "ca.pem";
  private static final Pattern CLIENT_NAME = Pattern.compile("[A-Za-z0-9][\\w-]{0,63}");

  private final Path clusterDirectory;
  private final Identity ca;
  private final PrivateKey tokenKey;

  private Authority(Path clusterDirectory, Identity ca, PrivateKey tokenKey) {
    this.clusterDirectory = clusterDirectory;
    this.ca = ca;
    this.tokenKey = tokenKey;
  }

  static Authority create(Path clusterDirectory, String clusterId, PrivateKey tokenKey)
      throws IOException, GeneralSecurityException {
    Path directory = SecretFiles.createDirectory(clusterDirectory.resolve("authority"));
    Identity ca = Certificates.createCa(clusterId);
    ca.write(clusterDirectory.resolve(CA_FILE_NAME), directory.resolve("ca.key"));
    SecretFiles.writeFile(directory.resolve("token.key"), Tokens.encodeKey(tokenKey) + "\n");
    return new Authority(clusterDirectory, ca, tokenKey);
  }

  public static Authority loadDirectory(Path clusterDirectory)
      throws IOException, GeneralSecurityException {
    Path directory = clusterDirectory.resolve("authority");
    if (!Files.isDirectory(directory)) {
      throw new ConfigException(
          clusterDirectory
              + " has no authority directory; expected the --dir of `trackpicture init`");
    }
    Identity ca =
        new Identity(
            PemFiles.readCertificates(clusterDirectory.resolve(CA_FILE_NAME)).get(0),
            PemFiles.readPrivateKey(directory.resolve("ca.key")));
    return new Authority(
        clusterDirectory,
        ca,
        Tokens.decodePrivateKey(Files.readString(directory.resolve("token.key")).strip()));
  }

  /** Returns the path of a client's credential; {@code extension} is token, pem or key. */
  public static Path getClientFile(Path clusterDirectory, String name, String extension) {
    return clusterDirectory.resolve("clients").resolve(name + "." + extension);
  }

  public X509Certificate getCaCertificate() {
    return ca.certificate();
  }

  /** Writes {@code clients/NAME.token} and returns the token. */
  public String issueToken(String name, String role) throws IOException, GeneralSecurityException {
    Path file = prepareClientFile(name, role, "token");
    String token = Tokens.issueToken(tokenKey, name, role);
    SecretFiles.writeFile(file, token + "\n");
    return token;
  }

  /** Writes {@code clients/NAME.pem} and {@code clients/NAME.key}. */
  public Identity issueClientCertificate(String name, String role)
      throws IOException, GeneralSecurityException {
    Path keyFile = prepareClientFile(name, role, "key");
    Identity identity = Certificates.issueClient(ca, name, role);
    identity.write(getClientFile(clusterDirectory, name, "pem"), keyFile);
    return identity;
  }

  Identity issueServerCertificate(String postName, Collection<String> hosts)
      throws IOException, GeneralSecurityException {
    return Certificates.issueServer(ca, postName, hosts);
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
