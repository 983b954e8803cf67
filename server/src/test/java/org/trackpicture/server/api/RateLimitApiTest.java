package org.trackpicture.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RateLimitApiTest extends ApiFixture {
  @Override
  int getMaxRequestsPerSecond() {
    return 1;
  }

  @Test
  void credentialAboveItsRateDoesNotAffectAnother() throws Exception {
    Response refusal = requestUntilStatusChanges(200);
    assertThat(refusal.status()).isEqualTo(429);
    assertThat(refusal.headers().firstValue("Retry-After")).hasValue("1");
    token = "secret-viewer";
    assertThat(sendGet("/v1/status").status()).isEqualTo(200);
  }

  @Test
  void invalidTokensDoNotAffectAVerifiedOne() throws Exception {
    assertThat(sendGet("/v1/status").status()).isEqualTo(200);
    token = "wrong";
    assertThat(requestUntilStatusChanges(401).status()).isEqualTo(429);
    token = "secret-administrator";
    assertThat(sendGet("/v1/status").status()).isEqualTo(200);
  }

  private Response requestUntilStatusChanges(int status) throws Exception {
    Response response = sendGet("/v1/status");
    assertThat(response.status()).isEqualTo(status);
    while (response.status() == status) {
      response = sendGet("/v1/status");
    }
    return response;
  }
}
