package org.trackpicture.server.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import org.trackpicture.server.access.Permission;
import org.trackpicture.server.duplicates.DuplicateDetector.Duplicate;
import org.trackpicture.server.duplicates.DuplicateMonitor;

/** Lists the pairs of tracks that are likely one object. */
record DuplicatesEndpoint(DuplicateMonitor monitor) {
  private static final int MAX_PAIR_COUNT = 100;

  Route getRoute() {
    return new Route(
        HttpMethod.GET, "/v1/duplicates", Permission.READ_PICTURE, this::listDuplicates);
  }

  private void listDuplicates(Exchange exchange) {
    List<Duplicate> duplicates = monitor.requestDuplicates();
    if (duplicates == null) {
      throw new ProblemException(
          HttpResponseStatus.SERVICE_UNAVAILABLE,
          "the picture leaves this post too little memory to search it for duplicates; enlarge the smallest heap");
    }
    ObjectNode document = JsonNodeFactory.instance.objectNode().put("count", duplicates.size());
    ArrayNode pairs = document.putArray("duplicates");
    for (Duplicate duplicate : duplicates.subList(0, Math.min(MAX_PAIR_COUNT, duplicates.size()))) {
      pairs
          .addObject()
          .put("track_id", duplicate.trackId())
          .put("with", duplicate.otherId())
          .put("distance_m", Math.round(duplicate.distanceMetres()));
    }
    exchange.sendJson(document);
  }
}
