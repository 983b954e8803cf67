package org.trackpicture.lab.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Stream;

/** Expresses loss, MTUs and blocked paths as one nftables transaction. Drops are silent. */
final class PacketFilter {
  private static final int LOSS_RESOLUTION = 1_000_000;

  private PacketFilter() {}

  static String formatRuleset(NetworkState state) {
    StringBuilder rules = new StringBuilder("flush ruleset\ntable bridge faults {\n");
    StringJoiner jumps = new StringJoiner(", ");
    Map<Integer, LinkProfile> links = state.getLinksByNumber();
    for (Map.Entry<Integer, LinkProfile> link : links.entrySet()) {
      int linkNumber = link.getKey();
      long threshold = Math.round(link.getValue().lossPercent() * LOSS_RESOLUTION / 100);
      String rule =
          threshold >= LOSS_RESOLUTION
              ? "drop"
              : "numgen random mod " + LOSS_RESOLUTION + " < " + threshold + " drop";
      String mtuRule = "ip length > " + state.getMtuBytes(linkNumber) + " drop";
      rules.append("chain loss" + linkNumber + " { " + rule + "; " + mtuRule + "; }\n");
      jumps
          .add("near" + linkNumber + " : jump loss" + linkNumber)
          .add("far" + linkNumber + " : jump loss" + linkNumber);
    }
    rules.append(
        "chain loss { type filter hook prerouting priority 0; iifname vmap { " + jumps + " }; }\n");
    rules.append("chain reachability {\ntype filter hook forward priority 0;\n");
    List<String> isolatedDevices =
        links.keySet().stream()
            .filter(
                number ->
                    state.isJammed(number)
                        || state.isolatedPosts.contains(NetworkLease.getPostIndex(number)))
            .flatMap(number -> Stream.of("near" + number, "far" + number))
            .toList();
    appendDropRule("iifname", isolatedDevices, rules);
    appendDropRule("oifname", isolatedDevices, rules);
    List<String> blockedPaths = new ArrayList<>();
    for (int source : links.keySet()) {
      for (int destination : links.keySet()) {
        if (state.blocksPath(
            NetworkLease.getPostIndex(source), NetworkLease.getPostIndex(destination))) {
          blockedPaths.add(
              NetworkLease.getMacAddress(source) + " . " + NetworkLease.getMacAddress(destination));
        }
      }
    }
    appendDropRule("ether saddr . ether daddr", blockedPaths, rules);
    return rules.append("}\n}\n").toString();
  }

  private static void appendDropRule(String selector, List<String> values, StringBuilder rules) {
    if (!values.isEmpty()) {
      rules.append(selector + " { " + String.join(", ", values) + " } drop\n");
    }
  }
}
