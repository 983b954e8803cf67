# Scrape /metrics of every post under the job name "trackpicture".
groups:
  - name: trackpicture
    rules:
      - alert: TrackpictureRecovering
        expr: trackpicture_alarm{alarm="recovering"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not caught up since it started"
          runbook: docs/operations.md#recovering
      - alert: TrackpictureCutOff
        expr: trackpicture_alarm{alarm="cut_off"} == 1
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no contact with a quorum, or gets no updates"
          runbook: docs/operations.md#cut_off
      - alert: TrackpictureLagging
        expr: trackpicture_alarm{alarm="lagging"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} shows a picture that is more than 2 s behind"
          runbook: docs/operations.md#lagging
      - alert: TrackpicturePairUnreachable
        expr: trackpicture_alarm{alarm="pair_unreachable"} == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reaches neither the owner nor the standby of a shard"
          runbook: docs/operations.md#pair_unreachable
      - alert: TrackpictureShardsWithheld
        expr: trackpicture_alarm{alarm="shards_withheld"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} hides shards that have not caught up"
          runbook: docs/operations.md#shards_withheld
      - alert: TrackpictureRetired
        expr: trackpicture_alarm{alarm="retired"} == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} still runs although other posts have retired or fenced it"
          runbook: docs/operations.md#retired
      - alert: TrackpictureCertificateExpiring
        expr: trackpicture_alarm{alarm="certificate_expiring"} == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a certificate that is invalid or expires within 30 days"
          runbook: docs/operations.md#certificate_expiring
      - alert: TrackpictureProtocolMismatch
        expr: trackpicture_alarm{alarm="protocol_mismatch"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has peers with another protocol version"
          runbook: docs/operations.md#protocol_mismatch
      - alert: TrackpictureClockSkew
        expr: trackpicture_alarm{alarm="clock_skew"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a clock more than 2 s from cluster time"
          runbook: docs/operations.md#clock_skew
      - alert: TrackpictureSourceThrottled
        expr: trackpicture_alarm{alarm="source_throttled"} == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses a source's new tracks"
          runbook: docs/operations.md#source_throttled
      - alert: TrackpictureStorageStalled
        expr: trackpicture_alarm{alarm="storage_stalled"} == 1
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has a disk that does not complete writes"
          runbook: docs/operations.md#storage_stalled
      - alert: TrackpictureDigestMismatch
        expr: trackpicture_alarm{alarm="digest_mismatch"} == 1
        for: 0s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} found a difference between replicas"
          runbook: docs/operations.md#digest_mismatch
      - alert: TrackpictureHistoryMismatch
        expr: trackpicture_alarm{alarm="history_mismatch"} == 1
        for: 0s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} hears posts of another history"
          runbook: docs/operations.md#history_mismatch
      - alert: TrackpictureResumedFromDisks
        expr: trackpicture_alarm{alarm="resumed_from_disks"} == 1
        for: 0s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has shards that resumed from disks, which can be old copies"
          runbook: docs/operations.md#resumed_from_disks
      - alert: TrackpictureFederateLost
        expr: trackpicture_alarm{alarm="federate_lost"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} gets no tracks from a federate"
          runbook: docs/operations.md#federate_lost
      - alert: TrackpictureFederateLagging
        expr: trackpicture_alarm{alarm="federate_lagging"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} shows a federate's tracks over 10 s late"
          runbook: docs/operations.md#federate_lagging
      - alert: TrackpictureFederateTracksRefused
        expr: trackpicture_federate_refused_tracks > 0.05 * trackpicture_federate_tracks
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks more than 5% of the tracks of federate {{ $labels.federate }}"
          runbook: docs/operations.md#federate_lagging
      - alert: TrackpicturePostDown
        expr: up{job="trackpicture"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          runbook: docs/operations.md#post_down
      - alert: TrackpictureBearerSilent
        expr: >-
          trackpicture_silent_bearers > 0
          unless on (job, instance) trackpicture_alarm{alarm="cut_off"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} hears no peer on one of its bearers"
          runbook: docs/operations.md#bearer_silent
      - alert: TrackpictureQuorumAtRisk
        expr: >-
          trackpicture_reachable_voters <= trackpicture_quorum_size
          unless on (job, instance) trackpicture_alarm{alarm="cut_off"} == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no voter to spare for its quorum"
          runbook: docs/operations.md#quorum_at_risk
      - alert: TrackpictureReportsRefused
        expr: >-
          sum by (job, instance) (rate(trackpicture_report_results_total{status=~"refused|unknown"}[5m]))
          / sum by (job, instance) (rate(trackpicture_report_results_total[5m])) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not save more than 5% of its reports"
          runbook: docs/operations.md#reports_refused
      - alert: TrackpictureStorageCorrupt
        expr: trackpicture_storage_quarantines_total > 0 or trackpicture_storage_rollbacks_total > 0
        for: 0s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found corrupt or outdated state when it started"
          runbook: docs/operations.md#storage_corrupt
      - alert: TrackpictureWritesFailing
        expr: increase(trackpicture_storage_write_failures_total[5m]) + increase(trackpicture_audit_log_failures_total[5m]) > 0
        for: 0s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} fails to write to its data directory"
          runbook: docs/operations.md#storage_stalled
      - alert: TrackpictureFeedDisconnected
        expr: trackpicture_feed_connected == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has lost feed {{ $labels.feed }}"
          runbook: docs/operations.md#feed_disconnected
      - alert: TrackpictureFeedReportsRefused
        expr: >-
          sum by (job, instance, feed) (rate(trackpicture_feed_refusals_total[5m]) or rate(trackpicture_feed_events_total{event="unknown"}[5m]))
          / sum by (job, instance, feed) (rate(trackpicture_feed_refusals_total[5m]) or rate(trackpicture_feed_events_total{event=~"saved|superseded|unknown"}[5m])) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not save more than 5% of the reports of feed {{ $labels.feed }}"
          runbook: docs/operations.md#reports_refused
      - alert: TrackpictureConnectionsRefused
        expr: increase(trackpicture_http_refused_connections_total[5m]) > 0
        for: 0s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses clients at its connection limit"
          runbook: docs/security.md#limits
