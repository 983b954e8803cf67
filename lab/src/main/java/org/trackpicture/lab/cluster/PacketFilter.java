package org.trackpicture.lab.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;

/** Expresses loss, MTUs and blocked paths as one nftables transaction. Drops are silent. */
final class PacketFilter {
  private static final int LOSS_RESOLUTION = 1_000_000;

  private PacketFilter() {}

  static String formatRuleset(NetworkState state) {
    StringBuilder rules = new StringBuilder("flush ruleset\ntable bridge faults {\n");
    StringJoiner jumps = new StringJoiner(", ");
    for (int postIndex = 0; postIndex < state.links.size(); postIndex++) {
      long threshold = Math.round(state.links.get(postIndex).lossPercent() * LOSS_RESOLUTION / 100);
      String rule =
          threshold >= LOSS_RESOLUTION
              ? "drop"
              : "numgen random mod " + LOSS_RESOLUTION + " < " + threshold + " drop";
      String mtuRule = "ip length > " + state.getMtuBytes(postIndex) + " drop";
      rules.append("chain loss" + postIndex + " { " + rule + "; " + mtuRule + "; }\n");
      jumps
          .add("near" + postIndex + " : jump loss" + postIndex)
          .add("far" + postIndex + " : jump loss" + postIndex);
    }
    rules.append(
        "chain loss { type filter hook prerouting priority 0; iifname vmap { " + jumps + " }; }\n");
    rules.append("chain reachability {\ntype filter hook forward priority 0;\n");
    List<String> isolatedDevices =
        state.isolatedPosts.stream()
            .flatMap(post -> Stream.of("near" + post, "far" + post))
            .toList();
    appendDropRule("iifname", isolatedDevices, rules);
    appendDropRule("oifname", isolatedDevices, rules);
    List<String> blockedPaths = new ArrayList<>();
    for (int source = 0; source < state.links.size(); source++) {
      for (int destination = 0; destination < state.links.size(); destination++) {
        if (state.blocksPath(source, destination)) {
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
