package org.trackpicture.server.feed;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.SecureRandom;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.bouncycastle.jce.provider.BouncyCastleProvider;
import org.trackpicture.server.config.Certificates;
import org.trackpicture.server.config.HostPort;
import org.trackpicture.server.report.CotXml;

/** Builds the ZIP file that ATAK and WinTAK import to connect to a post. */
public final class TakPackage {
  private TakPackage() {}

  /** The package holds the client's private key and its password, so it is a secret. */
  public static byte[] createPackage(
      String clientName, HostPort server, Certificates.Identity client, X509Certificate ca)
      throws IOException, GeneralSecurityException {
    String password = HexFormat.of().toHexDigits(new SecureRandom().nextLong());
    String prefix = "trackpicture-" + clientName;
    KeyStore clientStore = createKeyStore();
    clientStore.setKeyEntry(
        clientName,
        client.privateKey(),
        password.toCharArray(),
        new Certificate[] {client.certificate(), ca});
    KeyStore trustStore = createKeyStore();
    trustStore.setCertificateEntry("ca", ca);
    Map<String, byte[]> files = new LinkedHashMap<>();
    files.put(
        prefix + ".pref",
        createPreferences(prefix, server, password).getBytes(StandardCharsets.UTF_8));
    files.put(prefix + ".p12", encodeKeyStore(clientStore, password));
    files.put(prefix + "-ca.p12", encodeKeyStore(trustStore, password));
    files.put(
        "MANIFEST/manifest.xml",
        createManifest(prefix, files.keySet()).getBytes(StandardCharsets.UTF_8));
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream zip = new ZipOutputStream(bytes)) {
      for (Map.Entry<String, byte[]> file : files.entrySet()) {
        zip.putNextEntry(new ZipEntry(file.getKey()));
        zip.write(file.getValue());
      }
    }
    return bytes.toByteArray();
  }

  /** TAK clients read only the legacy PKCS#12 algorithms. */
  private static KeyStore createKeyStore() throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance("PKCS12-3DES-3DES", new BouncyCastleProvider());
    store.load(null, null);
    return store;
  }

  private static byte[] encodeKeyStore(KeyStore store, String password)
      throws IOException, GeneralSecurityException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    store.store(bytes, password.toCharArray());
    return bytes.toByteArray();
  }

  private static String createPreferences(String prefix, HostPort server, String password) {
    return """
        <?xml version="1.0" encoding="UTF-8" standalone="yes"?>
        <preferences>
          <preference version="1" name="cot_streams">
            <entry key="count" class="class java.lang.Integer">1</entry>
            <entry key="description0" class="class java.lang.String">trackpicture</entry>
            <entry key="enabled0" class="class java.lang.Boolean">true</entry>
            <entry key="connectString0" class="class java.lang.String">%2$s:ssl</entry>
          </preference>
          <preference version="1" name="com.atakmap.app_preferences">
            <entry key="caLocation" class="class java.lang.String">cert/%1$s-ca.p12</entry>
            <entry key="caPassword" class="class java.lang.String">%3$s</entry>
            <entry key="certificateLocation" class="class java.lang.String">cert/%1$s.p12</entry>
            <entry key="clientPassword" class="class java.lang.String">%3$s</entry>
          </preference>
        </preferences>
        """
        .formatted(CotXml.escapeText(prefix), server, password);
  }

  private static String createManifest(String name, Set<String> fileNames) {
    return """
        <MissionPackageManifest version="2">
          <Configuration>
            <Parameter name="uid" value="%s"/>
            <Parameter name="name" value="%s"/>
            <Parameter name="onReceiveDelete" value="true"/>
          </Configuration>
          <Contents>%s</Contents>
        </MissionPackageManifest>
        """
        .formatted(
            UUID.randomUUID(),
            CotXml.escapeText(name),
            fileNames.stream()
                .map(
                    fileName ->
                        "<Content ignore=\"false\" zipEntry=\""
                            + CotXml.escapeText(fileName)
                            + "\"/>")
                .collect(Collectors.joining()));
  }
}
