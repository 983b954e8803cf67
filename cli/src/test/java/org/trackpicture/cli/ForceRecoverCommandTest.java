package org.trackpicture.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class ForceRecoverCommandTest {
  @Test
  void dryRunDoesNotStateZeroTracksForAWithheldShard() throws IOException {
    JsonNode shards =
        new ObjectMapper()
            .readTree(
                """
        [{"shard":3,"owner":"a","standby":"b","stopped":true,"withheld":true,"track_count":0},
         {"shard":4,"owner":"a","standby":"b","stopped":true,"withheld":false,"track_count":57}]""");
    assertThat(new ForceRecoverCommand().formatStoppedShards(shards).toString())
        .contains("withheld", "57")
        .doesNotContain("0");
  }
}
