package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.trackpicture.core.cluster.History;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.consensus.Decree;
import org.trackpicture.core.host.RecordLog;
import org.trackpicture.core.host.RecordType;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.post.AdminResult;
import org.trackpicture.core.post.HistoryStatus;
import org.trackpicture.core.wire.ByteReader;

/** The steps that the tests of history ids share. */
final class Histories {
  private Histories() {}

  static History getHistory(Machine machine) {
    return machine.getProcess().getRoster().history();
  }

  static HistoryStatus.Command getAwaitedCommand(Machine machine) {
    return ScriptedCluster.getStatus(machine).history().awaitedCommand();
  }

  static void restoreCluster(ScriptedCluster script, Machine machine) {
    runCommand(script, machine, new AdminCommand.Restore(List.of(), false));
  }

  static void setAsideData(ScriptedCluster script, Machine machine) {
    runCommand(script, machine, new AdminCommand.SetAsideData(machine.toString()));
  }

  /** Returns {@code records} as a release without history ids would have left them. */
  static List<byte[]> removeHistory(List<byte[]> records) {
    List<byte[]> result = new ArrayList<>();
    for (byte[] record : records) {
      ByteReader reader = new ByteReader(record);
      Decree decree =
          reader.readEnum(RecordType.values()) == RecordType.DECISION
              ? Decree.readFrom(reader)
              : null;
      if (decree == null || decree.register() != Decree.ROSTER_REGISTER) {
        result.add(record);
      } else if (decree.instance() > 1) {
        Roster roster = decree.toRoster();
        Roster released = new Roster(roster.version(), roster.posts(), roster.revokedCredentials());
        result.add(
            RecordLog.encodeRecord(RecordType.DECISION, Decree.fromRoster(released)::writeTo));
      }
    }
    return result;
  }

  private static void runCommand(ScriptedCluster script, Machine machine, AdminCommand command) {
    AdminResult result = ForcedRosterTest.executeCommand(script, machine, command);
    assertThat(result.succeeded()).as(result.detail()).isTrue();
    script.runForMillis(15_000);
  }
}
