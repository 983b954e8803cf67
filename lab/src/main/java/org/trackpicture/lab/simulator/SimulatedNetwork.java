package org.trackpicture.lab.simulator;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.trackpicture.core.host.BearerPair;
import org.trackpicture.core.host.Network;

/** A star of access links around a core that can cut any directed path. */
final class SimulatedNetwork {
  /** Drops the datagrams of the directed paths that it selects. */
  interface Cut {
    boolean blocksPath(int senderId, int receiverId);

    /** Separates {@code postIds} from all other posts. */
    static Cut createPartition(Collection<Integer> postIds) {
      return (senderId, receiverId) -> postIds.contains(senderId) != postIds.contains(receiverId);
    }

    static Cut oneWay(int fromId, int toId) {
      return (senderId, receiverId) -> senderId == fromId && receiverId == toId;
    }

    static Cut createBetween(int firstId, int secondId) {
      return (senderId, receiverId) ->
          (senderId == firstId && receiverId == secondId)
              || (senderId == secondId && receiverId == firstId);
    }
  }

  private final List<Cut> cuts = new ArrayList<>();

  void addCut(Cut cut) {
    cuts.add(cut);
  }

  void removeCut(Cut cut) {
    cuts.remove(cut);
  }

  void removeAllCuts() {
    cuts.clear();
  }

  void sendDatagram(SimulatedProcess sender, Machine receiver, BearerPair pair, byte[] datagram) {
    if (datagram.length > Network.MAX_DATAGRAM_BYTES) {
      throw new IllegalArgumentException(
          "datagram length " + datagram.length + " exceeds " + Network.MAX_DATAGRAM_BYTES);
    }
    sender
        .machine
        .getUplink(pair.local())
        .transmitPacket(
            datagram.length,
            () -> {
              if (!isBlocked(sender.machine.postId, receiver.postId)
                  && !(pair.local() == 0 && sender.machine.isUplinkJammed)) {
                receiver
                    .getDownlink(pair.remote())
                    .transmitPacket(
                        datagram.length,
                        () ->
                            receiver.deliverDatagram(sender.machine, pair.reverseEnds(), datagram));
              }
            });
  }

  boolean isBlocked(int senderId, int receiverId) {
    for (Cut cut : cuts) {
      if (cut.blocksPath(senderId, receiverId)) return true;
    }
    return false;
  }
}
