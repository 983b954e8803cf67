package org.trackpicture.server.api;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.net.InetAddress;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.trackpicture.server.access.AccessControl;
import org.trackpicture.server.access.Credential;
import org.trackpicture.server.access.Permission;
import org.trackpicture.server.access.RateLimiter;
import org.trackpicture.server.access.Role;

/**
 * Finds a request's route, and checks its token, rate and role before any of its body is stored.
 */
final class Router {
  private static final String BEARER_PREFIX = "Bearer ";

  /** Each costs a signature verification on an event loop. */
  private static final int MAX_INVALID_TOKENS_PER_SECOND = 20;

  private static final int BURST_SECONDS = 5;
  private static final int MAX_ANONYMOUS_REQUESTS_PER_SECOND = 200;

  /** Lets many consoles behind one address load their files and map tiles at once. */
  private static final int ANONYMOUS_BURST_SECONDS = 25;

  private final List<Route> routes;
  private final Route.Handler staticFileHandler;
  private final AccessControl accessControl;
  private final Supplier<String> rosterTagSupplier;
  private final RateLimiter requestLimiter;
  private final RateLimiter anonymousLimiter =
      new RateLimiter(MAX_ANONYMOUS_REQUESTS_PER_SECOND, ANONYMOUS_BURST_SECONDS, System::nanoTime);
  private final RateLimiter invalidTokenLimiter =
      new RateLimiter(MAX_INVALID_TOKENS_PER_SECOND, BURST_SECONDS, System::nanoTime);

  Router(
      List<Route> routes,
      Route.Handler staticFileHandler,
      AccessControl accessControl,
      Supplier<String> rosterTagSupplier,
      int maxRequestsPerSecond) {
    this.rosterTagSupplier = rosterTagSupplier;
    this.routes = List.copyOf(routes);
    this.staticFileHandler = staticFileHandler;
    this.accessControl = accessControl;
    requestLimiter = new RateLimiter(maxRequestsPerSecond, BURST_SECONDS, System::nanoTime);
  }

  List<Route> getRoutes() {
    return routes;
  }

  /** Returns the route that {@code exchange} may use, or throws {@link ProblemException}. */
  Route selectRoute(Exchange exchange) {
    HttpMethod method = exchange.getRequest().method();
    String path = exchange.getPath();
    boolean isApiPath = path.equals("/v1") || path.startsWith("/v1/");
    if (!isApiPath && !anonymousLimiter.admitEvent(exchange.getRemoteHost())) {
      throw createRateProblem(anonymousLimiter, "requests outside /v1");
    }
    if (method.equals(HttpMethod.OPTIONS)) {
      return new Route(method, path, null, Router::answerPreflight);
    }
    List<Route> candidates = routes.stream().filter(route -> route.matchesPath(path)).toList();
    if (isApiPath) {
      exchange.setCredential(authenticateRequest(exchange));
      exchange.getResponseHeaders().set("Trackpicture-Roster", rosterTagSupplier.get());
      limitRequestRate(exchange);
    } else {
      method = method.equals(HttpMethod.HEAD) ? HttpMethod.GET : method;
      candidates =
          candidates.isEmpty()
              ? List.of(new Route(HttpMethod.GET, path, null, staticFileHandler))
              : candidates;
    }
    for (Route route : candidates) {
      if (route.method().equals(method)) {
        checkPermission(exchange, route);
        return route;
      }
    }
    if (candidates.isEmpty()) {
      throw new ProblemException(
          HttpResponseStatus.NOT_FOUND,
          "the API has no path " + path + "; /openapi.json lists the paths");
    }
    String allowed =
        candidates.stream().map(route -> route.method().name()).collect(Collectors.joining(", "));
    exchange.getResponseHeaders().set(HttpHeaderNames.ALLOW, allowed);
    throw new ProblemException(
        HttpResponseStatus.METHOD_NOT_ALLOWED, path + " takes " + allowed + ", not " + method);
  }

  private Credential authenticateRequest(Exchange exchange) {
    String token = findToken(exchange.getRequest().headers());
    Credential credential =
        token == null ? null : authenticateToken(token, exchange.getRemoteHost());
    if (credential == null) {
      exchange.getResponseHeaders().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
      throw new ProblemException(
          HttpResponseStatus.UNAUTHORIZED,
          token == null
              ? "the request has no header 'Authorization: Bearer TOKEN'"
              : "the token is unknown or revoked");
    }
    return credential;
  }

  /** A token that was verified before passes even from an address that sends invalid ones. */
  private @Nullable Credential authenticateToken(String token, InetAddress address) {
    if (invalidTokenLimiter.isExhausted(address) && !accessControl.isTokenVerified(token)) {
      throw createRateProblem(invalidTokenLimiter, "invalid tokens");
    }
    Credential credential = accessControl.authenticateToken(token);
    if (credential == null) {
      invalidTokenLimiter.recordEvent(address);
    }
    return credential;
  }

  private void limitRequestRate(Exchange exchange) {

    if (!requestLimiter.admitEvent(exchange.getClient())) {
      throw createRateProblem(requestLimiter, "requests");
    }
  }

  private static ProblemException createRateProblem(RateLimiter limiter, String eventName) {
    return new ProblemException(
        HttpResponseStatus.TOO_MANY_REQUESTS,
        "the client exceeds the limit of "
            + limiter.getEventsPerSecond()
            + " "
            + eventName
            + " per second");
  }

  private void checkPermission(Exchange exchange, Route route) {
    Permission permission = route.permission();
    if (permission == null || exchange.getCredential().role().allowsPermission(permission)) {
      return;
    }
    if (permission == Permission.AMEND_TRACKS || permission == Permission.ADMINISTER) {
      accessControl
          .getAuditLog()
          .appendAttempt(
              exchange.getCredential(),
              exchange.getRemoteAddress(),
              route.method().name(),
              exchange.getPath(),
              "forbidden");
    }
    String roles =
        Arrays.stream(Role.values())
            .filter(role -> role.allowsPermission(permission))
            .map(Role::getPublicName)
            .collect(Collectors.joining(" or "));
    throw new ProblemException(
        HttpResponseStatus.FORBIDDEN,
        route.method()
            + " "
            + route.path()
            + " needs the role "
            + roles
            + "; the token has "
            + exchange.getCredential().role().getPublicName());
  }

  private static @Nullable String findToken(HttpHeaders headers) {
    String authorization = headers.get(HttpHeaderNames.AUTHORIZATION, "");
    if (authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
      return authorization.substring(BEARER_PREFIX.length()).strip();
    }
    return Subprotocol.getOfferedNames(headers).stream()
        .filter(protocol -> protocol.startsWith(Subprotocol.TOKEN_PREFIX))
        .map(protocol -> protocol.substring(Subprotocol.TOKEN_PREFIX.length()))
        .findFirst()
        .orElse(null);
  }

  private static void answerPreflight(Exchange exchange) {
    exchange
        .getResponseHeaders()
        .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS, "GET, POST, PUT, PATCH, DELETE")
        .set(
            HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS,
            "Authorization, Content-Type, Idempotency-Key, Range, If-Match, "
                + DecisionClock.DECIDED_AT_HEADER
                + ", "
                + DecisionClock.DECIDED_AFTER_HEADER)
        .set(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, 3600);
    exchange.sendResponse(HttpResponseStatus.NO_CONTENT, MediaTypes.TEXT, Unpooled.EMPTY_BUFFER);
  }
}
