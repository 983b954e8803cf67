package org.trackpicture.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RevokedPostTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CN=merlin",
        "O=Brigade,CN=merlin",
        "CN=merlin,O=Brigade",
        "CN=merlin+OU=Posts",
        "CN=host,CN=merlin"
      })
  void nameIsFoundInAnySubject(String subject) throws Exception {
    assertThat(PostTrustManager.getCommonNames(new X500Principal(subject)))
        .contains("merlin")
        .doesNotContain("Brigade", "Posts");
  }

  @ParameterizedTest
  @ValueSource(ints = {404, 503})
  void errorResponseRevealsRevocation(int statusCode) throws IOException {
    try (ScriptedPost member = new ScriptedPost();
        ScriptedPost revoked = new ScriptedPost()) {
      TrackPictureClient client = createBuilder(member, revoked).build();
      member.statusMembers = "'revoked_posts':[{'name':'merlin','url':'" + revoked.getUrl() + "'}]";
      member.addAnswer(statusCode, "{}");

      assertThatThrownBy(() -> client.readPicture(Filter.ALL)).isInstanceOf(ApiException.class);
      assertThatThrownBy(() -> client.readPicture(Filter.ALL)).isInstanceOf(ApiException.class);

      assertThat(revoked.tokenCount).hasValue(0);
    }
  }

  @Test
  void statusOfRevokedPostIsRejected() throws IOException {
    try (ScriptedPost member = new ScriptedPost();
        ScriptedPost revoked = new ScriptedPost()) {
      member.statusMembers = "'post':'kestrel'";
      revoked.statusMembers = "'post':'merlin'";
      TrackPictureClient client =
          createBuilder(revoked, member).revokedPosts(List.of("merlin")).build();

      assertThat(client.getStatus().path("post").asText()).isEqualTo("kestrel");
    }
  }

  @Test
  void runningClientRereadsRevocationFile() throws Exception {
    Path caFile = createCaFile();
    try (ScriptedPost member = new ScriptedPost();
        ScriptedPost revoked = new ScriptedPost()) {
      TrackPictureClient client =
          createBuilder(revoked)
              .urlsByPostName(Map.of("merlin", revoked.getUrl()))
              .caFile(caFile)
              .build();
      member.statusMembers = "'revoked_posts':[{'name':'merlin'}]";
      createBuilder(member).caFile(caFile).build().getStatus();

      assertThatThrownBy(client::getStatus).hasMessageContaining("revoked");
      assertThat(revoked.tokenCount).hasValue(0);
    }
  }

  private Path createCaFile() throws Exception {
    for (String arguments :
        List.of("-genkeypair -keyalg EC -dname CN=ca", "-exportcert -rfc -file ca.pem")) {
      List<String> command =
          new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/keytool"));
      command.addAll(List.of((arguments + " -keystore ca.p12 -storepass password").split(" ")));
      assertThat(new ProcessBuilder(command).directory(directory.toFile()).start().waitFor())
          .isZero();
    }
    return directory.resolve("ca.pem");
  }

  private static TrackPictureClient.Builder createBuilder(ScriptedPost... posts) {
    return TrackPictureClient.builder()
        .urls(Stream.of(posts).map(ScriptedPost::getUrl).toList())
        .token("token");
  }
}
