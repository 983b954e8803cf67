package org.trackpicture.server.transport;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.trackpicture.server.config.SignedRevocation;

/**
 * Carries the authority's undo of a forced roster between posts that have retired each other. It is
 * sent only in answer to a post's own packet, so it reveals no new address.
 */
final class UndoExchange {
  private Supplier<List<SignedRevocation>> source = List::of;
  private Consumer<SignedRevocation> receiver = undo -> {};

  void setEndpoints(
      Supplier<List<SignedRevocation>> newSource, Consumer<SignedRevocation> newReceiver) {
    source = newSource;
    receiver = newReceiver;
  }

  void sendUndos(SecureChannel channel, long nowMillis) {
    for (SignedRevocation undo : source.get()) {
      channel.sendControl(new ControlMessage.Undo(undo), nowMillis);
    }
  }

  void receiveUndo(SignedRevocation undo) {
    if (SignedRevocation.namesHistory(undo.credential())) {
      receiver.accept(undo);
    }
  }
}
