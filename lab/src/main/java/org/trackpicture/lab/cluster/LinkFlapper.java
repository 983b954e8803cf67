package org.trackpicture.lab.cluster;

import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Takes a post's link down for the first half of each period, silently. A shell loop in the core
 * namespace does it, so the fault outlives the command that injected it and ends with the lab.
 */
record LinkFlapper(NetworkLease lease, int postIndex) {
  private static final int DISABLED_STATE = 0;
  private static final int FORWARDING_STATE = 3;

  void startFlapping(int periodMillis) {
    stopFlapping();
    String sleep = "sleep " + periodMillis / 2000.0;
    runScript(
        """
        %1$s
        setsid sh -c 'while %3$s && %2$s && %3$s && %1$s; do :; done' </dev/null >/dev/null 2>&1 &
        echo $! >%4$s
        """
            .formatted(
                formatPortCommand(DISABLED_STATE),
                formatPortCommand(FORWARDING_STATE),
                sleep,
                getPidFile()));
  }

  void stopFlapping() {
    if (Files.exists(getPidFile())) {
      runScript(
          "kill -s KILL -- -$(cat %1$s); rm %1$s; %2$s"
              .formatted(getPidFile(), formatPortCommand(FORWARDING_STATE)));
    }
  }

  private String formatPortCommand(int state) {
    return "bridge link set dev post" + postIndex + " state " + state;
  }

  private void runScript(String script) {
    SystemCommand.runCommand("ip netns exec " + lease.getCoreNamespace() + " sh", script);
  }

  private Path getPidFile() {
    return lease.getDirectory().resolve("flap" + postIndex);
  }
}
