package org.trackpicture.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.trackpicture.core.cluster.Bearer;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.post.AdminResult;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.server.access.AuditLog;
import org.trackpicture.server.access.Credential;
import org.trackpicture.server.access.Permission;
import org.trackpicture.server.config.Bearers;
import org.trackpicture.server.config.HostPort;
import org.trackpicture.server.config.PostSpec;
import org.trackpicture.server.config.RosterFile;
import org.trackpicture.server.config.Tokens;
import org.trackpicture.server.config.TransportKeys;
import org.trackpicture.server.post.PostHandle;
import org.trackpicture.server.report.InvalidReportException;
import org.trackpicture.server.report.ReportFields;
import org.trackpicture.server.transport.PeerDirectory;

/** The commands under {@code /v1/admin}. Each is audited when it starts and when it ends. */
final class AdminEndpoints {

  private static final int MAX_CREDENTIAL_LENGTH = 128;

  /** A valid request that has not yet had any effect. */
  private interface Action {
    CompletableFuture<AdminResult> startAction();
  }

  private final PostHandle post;
  private final PeerDirectory peers;
  private final AuditLog auditLog;
  private final Precision precision;

  AdminEndpoints(PostHandle post, PeerDirectory peers, AuditLog auditLog, Precision precision) {
    this.precision = precision;
    this.post = post;
    this.peers = peers;
    this.auditLog = auditLog;
  }

  private List<String> findOlderPostNames() {
    int clusterVersion = post.getStatus().roster().clusterVersion();
    return peers.getOtherVersionsByPostName().entrySet().stream()
        .filter(entry -> entry.getValue() < clusterVersion)
        .map(Map.Entry::getKey)
        .toList();
  }

  List<Route> getRoutes() {
    return List.of(
        new Route(HttpMethod.GET, "/v1/admin/roster", Permission.ADMINISTER, this::sendRoster),
        createRoute("bootstrap", List.of(), body -> new AdminCommand.Bootstrap()),
        createRoute(
            "restore",
            List.of("absent_posts", "dry_run", "suspended_exports"),
            body ->
                new AdminCommand.Restore(
                    getStrings(body, "absent_posts"),
                    JsonBodies.getBoolean(body, "dry_run", false),
                    getStrings(body, "suspended_exports"))),
        createRoute(
            "set-aside-data",
            List.of("post"),
            body ->
                new AdminCommand.SetAsideData(
                    JsonBodies.getText(body, "post"), findOlderPostNames())),
        createRoute("force-recover", List.of("shards"), this::parseForceRecover),
        createRoute(
            "force-roster",
            List.of("lost_posts", "dry_run", "suspended_exports"),
            body ->
                new AdminCommand.ForceRoster(
                    getStrings(body, "lost_posts"),
                    JsonBodies.getBoolean(body, "dry_run", false),
                    getStrings(body, "suspended_exports"))),
        createRoute(
            "add-post",
            List.of(
                "id",
                "name",
                "address",
                "public_key",
                "link_kbps",
                "voter",
                "failure_domain",
                "site",
                "network",
                "preferred_standbys"),
            this::parseAddPost),
        createRoute(
            "finalize-upgrade",
            List.of("without"),
            body -> new AdminCommand.FinalizeUpgrade(getStrings(body, "without"))),
        createRoute(
            "federate",
            FederateJson.KEYS,
            body -> new AdminCommand.SetFederate(FederateJson.parseFederate(body, precision))),
        createRoute(
            "revoke-federate",
            List.of("name"),
            body -> new AdminCommand.RevokeFederate(JsonBodies.getText(body, "name"))),
        createRoute("retire-post", List.of("post"), this::parseRetirePost),
        createRoute(
            "drain-post",
            List.of("post", "cancel"),
            body ->
                new AdminCommand.DrainPost(
                    JsonBodies.getText(body, "post"),
                    !JsonBodies.getBoolean(body, "cancel", false))),
        createAuditedRoute(
            "set-address", List.of("post", "address"), (body, caller) -> parseSetAddress(body)),
        createRoute(
            "set-bearer",
            List.of("post", "name", "address", "link_kbps", "network", "remove"),
            this::parseSetBearer),
        createAuditedRoute(
            "revoke", List.of("credential", "signature", "post"), this::parseRevoke));
  }

  private Route createRoute(
      String name, List<String> keys, Function<JsonNode, AdminCommand> parser) {
    return createAuditedRoute(name, keys, (body, caller) -> createAction(parser.apply(body)));
  }

  private Action createAction(AdminCommand command) {
    return () -> post.executeAdminCommand(command);
  }

  private Route createAuditedRoute(
      String name, List<String> keys, BiFunction<JsonNode, Credential, Action> parser) {
    return new Route(
        HttpMethod.POST,
        "/v1/admin/" + name,
        Permission.ADMINISTER,
        exchange -> {
          JsonNode body = JsonBodies.parseObject(exchange.getBody(), keys);
          Action action = parser.apply(body, exchange.getCredential());
          String remoteAddress = exchange.getRemoteAddress();
          Consumer<String> audit =
              outcome ->
                  auditLog.appendEntry(
                      exchange.getCredential(), remoteAddress, name, body.toString(), outcome);

          exchange.continueWhenDone(
              auditLog
                  .appendRequest(exchange.getCredential(), remoteAddress, name, body.toString())
                  .thenCompose(unused -> action.startAction()),
              result -> {
                audit.accept((result.succeeded() ? "succeeded: " : "failed: ") + result.detail());
                if (!result.succeeded()) {
                  throw new ProblemException(HttpResponseStatus.CONFLICT, result.detail());
                }
                exchange.sendText(
                    result.awaitsQuorum() ? HttpResponseStatus.ACCEPTED : HttpResponseStatus.OK,
                    "application/json",
                    JsonNodeFactory.instance
                        .objectNode()
                        .put("succeeded", true)
                        .put("detail", result.detail())
                        .toString());
              });
        });
  }

  /** {@code admin add-post} builds the new post's bundle from the roster's binary form. */
  private void sendRoster(Exchange exchange) {
    Roster roster = post.getStatus().roster();
    ByteWriter writer = new ByteWriter();
    roster.writeTo(writer);
    ObjectNode document =
        JsonNodeFactory.instance
            .objectNode()
            .put("version", roster.version())
            .put("roster", writer.toByteArray());
    roster.revokedCredentials().forEach(document.putArray("revoked_credentials")::add);
    exchange.sendJson(document);
  }

  private AdminCommand parseForceRecover(JsonNode body) {
    List<Integer> shards =
        JsonBodies.getElements(body, "shards", JsonNode::isInt, "integers").stream()
            .map(JsonNode::asInt)
            .toList();
    shards.forEach(
        shard -> ReportFields.checkRange("shard", shard, 0, post.getStatus().shards().size() - 1));
    return new AdminCommand.ForceRecover(shards);
  }

  /** The address takes effect here without a quorum, which may be unreachable for lack of it. */
  private Action parseSetAddress(JsonNode body) {
    String name = JsonBodies.getText(body, "post");
    String addressText = JsonBodies.getText(body, "address");
    RosterPost member = getMember(name);
    HostPort address;
    try {
      address = HostPort.parseDestination(addressText);
      Bearers.checkPrimaryAddress(member, address);
    } catch (IllegalArgumentException exception) {
      throw new InvalidReportException(
          "address", addressText, "is invalid: " + exception.getMessage());
    }
    return () -> {
      peers.assignAddress(member, address);
      return post.executeAdminCommand(new AdminCommand.SetAddress(name, address.toString()))
          .thenApply(
              result ->
                  new AdminResult(
                      true,
                      result.succeeded()
                          ? "every post now looks for " + name + " at " + address
                          : "the connected post now looks for "
                              + name
                              + " at "
                              + address
                              + ", and others learn it once that post answers; the roster is unchanged: "
                              + result.detail()));
    };
  }

  private RosterPost getMember(String name) {
    RosterPost member = post.getStatus().roster().findPost(name);
    if (member == null || member.retired()) {
      throw new InvalidReportException("post", name, "is not a member of the roster");
    }
    return member;
  }

  private AdminCommand parseSetBearer(JsonNode body) {
    RosterPost member = getMember(JsonBodies.getText(body, "post"));
    String name = JsonBodies.getText(body, "name");
    List<Bearer> others =
        member.backupBearers().stream().filter(bearer -> !bearer.name().equals(name)).toList();
    if (JsonBodies.getBoolean(body, "remove", false)) {
      if (others.equals(member.backupBearers())) {
        throw new InvalidReportException("name", name, "is no backup bearer of " + member.name());
      }
      return new AdminCommand.SetBearer(member.name(), name, null);
    }
    Bearer bearer =
        new Bearer(name, JsonBodies.getText(body, "address"), getLinkKbps(body), getNetwork(body));
    try {
      Bearers.checkBackup(bearer, HostPort.parse(member.address()), others);
    } catch (IllegalArgumentException exception) {
      throw ProblemException.createBadRequest(String.valueOf(exception.getMessage()));
    }
    return new AdminCommand.SetBearer(member.name(), name, bearer);
  }

  private static String getNetwork(JsonNode body) {
    return Objects.requireNonNullElse(JsonBodies.findText(body, "network"), "");
  }

  static int getLinkKbps(JsonNode body) {
    JsonNode linkKbps =
        JsonBodies.findValue(
            body,
            "link_kbps",
            value -> value.isInt() && value.asInt() > 0 && value.asInt() <= PostSpec.MAX_LINK_KBPS,
            "an integer from 1 to " + PostSpec.MAX_LINK_KBPS);
    if (linkKbps == null) {
      throw ProblemException.createBadRequest("link_kbps is missing");
    }
    return linkKbps.asInt();
  }

  private AdminCommand parseRetirePost(JsonNode body) {
    String name = JsonBodies.getText(body, "post");
    PostStatus status = post.getStatus();
    if (name.equals(status.roster().getPost(status.postId()).name())) {
      throw new ProblemException(
          HttpResponseStatus.CONFLICT,
          name + " would stop before it could answer; send the command to another post");
    }
    return new AdminCommand.RetirePost(name);
  }

  private AdminCommand parseAddPost(JsonNode body) {
    String name = JsonBodies.getText(body, "name");
    if (!RosterFile.POST_NAME.matcher(name).matches()) {
      throw new InvalidReportException("name", name, "does not match " + RosterFile.POST_NAME);
    }
    String address = JsonBodies.getText(body, "address");
    String publicKey = JsonBodies.getText(body, "public_key");
    try {
      HostPort.parseDestination(address);
      TransportKeys.decodeKey(publicKey, "public_key");
      Bearers.checkNetwork(getNetwork(body));
    } catch (IllegalArgumentException exception) {
      throw ProblemException.createBadRequest(
          "post " + name + " at address '" + address + "': " + exception.getMessage());
    }
    for (RosterPost other : post.getStatus().roster().posts()) {
      if (!other.name().equals(name)
          && (other.publicKey().equals(publicKey)
              || (!other.retired() && other.address().equals(address)))) {
        throw ProblemException.createBadRequest(
            "post " + other.name() + " has the same public_key or address");
      }
    }
    JsonNode id = JsonBodies.findValue(body, "id", JsonNode::isInt, "an integer");
    return new AdminCommand.AddPost(
        new RosterPost(
                id == null ? post.getStatus().roster().posts().size() : id.asInt(),
                name,
                address,
                publicKey,
                getLinkKbps(body),
                JsonBodies.getBoolean(body, "voter", true),
                Objects.requireNonNullElse(JsonBodies.findText(body, "failure_domain"), name),
                getStrings(body, "preferred_standbys"),
                false)
            .withBearers(getNetwork(body), List.of())
            .withSite(getSite(body)));
  }

  private static String getSite(JsonNode body) {
    try {
      return PostSpec.checkSite(Objects.requireNonNullElse(JsonBodies.findText(body, "site"), ""));
    } catch (IllegalArgumentException exception) {
      throw ProblemException.createBadRequest("site: " + exception.getMessage());
    }
  }

  static List<String> getStrings(JsonNode body, String key) {
    return JsonBodies.getElements(body, key, JsonNode::isTextual, "strings").stream()
        .map(JsonNode::asText)
        .toList();
  }

  private Action parseRevoke(JsonNode body, Credential caller) {
    if (body.has("post") ? body.size() != 1 : !body.has("credential")) {
      throw ProblemException.createBadRequest(
          "the body must have exactly one of credential and post");
    }
    if (body.has("post")) {
      return createAction(new AdminCommand.RetirePost(JsonBodies.getText(body, "post")));
    }
    String credential = JsonBodies.getText(body, "credential");
    if (Tokens.readClaims(credential.strip()) != null) {
      throw ProblemException.createBadRequest(
          "credential is a token; expected the name under which it was issued");
    }
    if (credential.length() > MAX_CREDENTIAL_LENGTH) {
      throw ProblemException.createBadRequest(
          "credential has "
              + credential.length()
              + " characters; the limit is "
              + MAX_CREDENTIAL_LENGTH);
    }
    return createAction(
        new AdminCommand.RevokeCredential(
            credential, caller.id(), JsonBodies.findText(body, "signature")));
  }
}
