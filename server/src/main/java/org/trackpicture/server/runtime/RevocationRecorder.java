package org.trackpicture.server.runtime;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.post.AdminResult;
import org.trackpicture.server.config.SignedRevocation;
import org.trackpicture.server.post.ForwardingPostHandle;
import org.trackpicture.server.post.PostHandle;

/** Applies and stores a credential's revocation at this post before it asks a quorum. */
record RevocationRecorder(PostHandle post, RevocationHistory history, RevocationFiles files)
    implements ForwardingPostHandle {
  @Override
  public CompletableFuture<AdminResult> executeAdminCommand(AdminCommand command) {
    if (!(command instanceof AdminCommand.RevokeCredential revoke)) {
      return post.executeAdminCommand(command);
    }
    String credential = revoke.credentialId();
    String signature = revoke.signature();
    if (signature != null && !history.addSigned(new SignedRevocation(credential, signature))) {
      return refuseCommand("signature is not the authority's for credential " + credential);
    }
    if (signature == null
        && !history.addRequest(
            new RevocationHistory.Request(
                credential, Objects.requireNonNull(revoke.requesterId())))) {
      return refuseCommand(
          RevocationHistory.MAX_REQUEST_COUNT + " revocations already wait for a quorum");
    }
    return post.executeAdminCommand(
            signature == null ? revoke : new AdminCommand.RevokeCredential(credential))
        .thenCombine(
            files.writeNow(),
            (result, isStored) ->
                result.succeeded() ? result : describeUndecided(revoke, result.detail(), isStored));
  }

  private AdminResult describeUndecided(
      AdminCommand.RevokeCredential revoke, String cause, boolean isStored) {
    if (!history.getRevokedCredentials().contains(revoke.credentialId())) {
      return new AdminResult(false, cause);
    }
    return new AdminResult(
        isStored,
        revoke.credentialId()
            + (revoke.signature() == null
                ? " is revoked at this post alone until a quorum accepts that"
                : " is revoked at this post and at every post that it reaches, now or later")
            + (isStored ? "" : ", but the disk took no write, so a restart would undo it")
            + "; the roster is unchanged: "
            + cause,
        true);
  }

  private static CompletableFuture<AdminResult> refuseCommand(String detail) {
    return CompletableFuture.completedFuture(new AdminResult(false, detail));
  }
}
