package org.trackpicture.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InstallationRecipeTest {
  @Test
  void manualsCommandsReplaceAnEarlierInstallation(@TempDir Path directory) throws Exception {
    String commands =
        Files.readAllLines(Path.of("../docs/operations.md")).stream()
            .filter(line -> line.matches("ln .*|cp .* kestrel\\b.*"))
            .map(line -> line.replace(" /", " ./"))
            .collect(Collectors.joining("\n"));
    Path installed = Files.createDirectories(directory.resolve("var/lib/trackpicture"));
    Files.writeString(installed.resolve("cluster.toml"), "old");
    Files.writeString(
        Files.createDirectory(directory.resolve("kestrel")).resolve("cluster.toml"), "new");
    Path commandLink =
        Files.createDirectories(directory.resolve("usr/local/bin")).resolve("trackpicture");
    Path link =
        Files.createSymbolicLink(
            directory.resolve("opt/trackpicture"),
            Files.createDirectories(directory.resolve("opt/old")));

    Process shell = new ProcessBuilder("sh", "-ec", commands).directory(directory.toFile()).start();

    assertThat(shell.waitFor()).isZero();
    assertThat(installed.resolve("cluster.toml")).hasContent("new");
    assertThat(Files.readSymbolicLink(link).toString()).startsWith("trackpicture-");
    assertThat(Files.readSymbolicLink(commandLink).toString())
        .endsWith("/opt/trackpicture/bin/trackpicture");
  }
}
