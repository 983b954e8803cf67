package org.trackpicture.cli;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "set-aside-data",
    description = {
      "Make a post whose data is of another history join the other posts.",
      "It moves that data to set-aside-TIME in its data directory, and deletes nothing."
    })
final class SetAsideDataCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection;

  @Parameters(paramLabel = "POST", description = "The post, which must be running.")
  private String postName = "";

  @Override
  public Integer call() throws IOException {
    connection.setDefaultPost(postName);
    System.out.println(
        connection.createClient().executeAdminCommand("set-aside-data", Map.of("post", postName)));
    return 0;
  }
}
