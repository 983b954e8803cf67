package org.trackpicture.lab.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A lab's namespaces and links without its posts, so that another system can run on them. */
public final class LabLinks implements AutoCloseable {
  public static final String INTERFACE_NAME = NamespaceNetwork.WAN_INTERFACE;

  private final LabSpec spec;
  private final NetworkLease lease;
  private final NetworkState state;
  private final NamespaceNetwork network;
  private boolean isClosed;

  public LabLinks(Path directory, LabSpec spec) throws IOException {
    Prerequisites.requireNamespaces();
    this.spec = spec;
    state = NetworkState.create(spec);
    lease = NetworkLease.acquireLease(directory.toRealPath());
    try {
      network = NamespaceNetwork.create(lease, state);
    } catch (RuntimeException failure) {
      NamespaceNetwork.deleteNetwork(lease);
      throw failure;
    }
  }

  public static String getAddress(int postIndex) {
    return NetworkLease.getWanAddress(postIndex, false);
  }

  /** Returns the words that, before a command, run it in the post's namespace. */
  public List<String> getCommandPrefix(int postIndex) {
    return List.of("ip", "netns", "exec", lease.getPostNamespace(postIndex));
  }

  /** Runs {@code commandLine}, which is split at spaces, in the post's namespace. */
  public void runProgram(int postIndex, String commandLine, String input) {
    SystemCommand.runCommand(
        String.join(" ", getCommandPrefix(postIndex)) + " " + commandLine, input);
  }

  /** Returns once {@code fault}, which must be a network fault, is in force. */
  public void applyFault(Fault fault) {
    state.applyFault(fault, spec);
    network.applyChange(
        fault.action(), fault.getPosts().stream().map(spec::getPostIndex).toList(), state);
  }

  /** Kills every process in the namespaces, and deletes them. */
  @Override
  public synchronized void close() throws IOException {
    if (!isClosed) {
      isClosed = true;
      NamespaceNetwork.deleteNetwork(lease);
    }
  }
}
