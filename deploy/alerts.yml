# Example Prometheus alert rules. Scrape /metrics on every node under the job name "chainfill".
groups:
  - name: chainfill
    rules:
      - alert: ChainfillApiDown
        expr: up{job="chainfill"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The API server {{ $labels.instance }} does not answer."}

      - alert: ChainfillNoLeader
        expr: max(chainfill_has_leader) == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No coordinator leads, so nothing is indexed."}

      - alert: ChainfillChainStalled
        expr: min by (chain) (chainfill_chain_state{state="stalled"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.chain }} is stalled. `chainfill status` gives the reason."}

      - alert: ChainfillFallingBehind
        expr: >
          max by (chain) (chainfill_head_block - chainfill_watermark_block) > 100
          and on (chain) max by (chain) (deriv(chainfill_head_block[10m]) - deriv(chainfill_watermark_block[10m])) > 0
          unless on (chain) chainfill_chain_state{state="complete"} == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The head of {{ $labels.chain }} advances faster than its watermark."}

      - alert: ChainfillFinalizedDataRolledBack
        expr: max by (chain) (delta(chainfill_error_rollbacks[15m])) > 0
        labels: {severity: warning}
        annotations: {summary: "Finalized events of {{ $labels.chain }} were replaced by a repair or a deep reorg. See `last_error` in its status, and the leader's log."}

      - alert: ChainfillVerificationBlocked
        expr: max by (chain) (chainfill_verification_blocked) == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Blocks of {{ $labels.chain }} cannot be verified. See `verification_warning` in its status."}

      - alert: ChainfillEndpointUnhealthy
        expr: max by (chain, endpoint) (chainfill_endpoint_healthy) == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The endpoint {{ $labels.endpoint }} of {{ $labels.chain }} is failing."}

      - alert: ChainfillEndpointOmitsLogs
        expr: max by (chain, endpoint) (increase(chainfill_endpoint_omissions_total[1h])) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.endpoint }} omitted logs. Run `chainfill verify` against another provider."}

      - alert: ChainfillReplicaDown
        expr: max by (role, address) (chainfill_replica_healthy) == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The {{ $labels.role }} replica {{ $labels.address }} is down or lacks copies."}

      - alert: ChainfillSegmentsUnderReplicated
        expr: min(chainfill_under_replicated_segment_count) > 0
        for: 10m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} segments may lack a copy. Replace no further disk."}

      - alert: ChainfillMetadataUnreachable
        expr: max by (instance) (chainfill_metadata_read_age_seconds) > 10
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot read the metadata and refuses unfinalized blocks."}

      - alert: ChainfillQueriesRefused
        expr: >
          sum(rate(chainfill_api_responses_total{outcome=~"unavailable|stale_head|internal"}[5m]))
          / sum(rate(chainfill_api_responses_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "More than 1% of the requests fail for a reason on the server."}

      - alert: ChainfillLookupsSlow
        expr: >
          histogram_quantile(0.99,
            sum by (le) (rate(chainfill_api_response_seconds_bucket{route="/v1/chains/{chain}/events"}[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The 99th percentile of event lookups is above 250 ms."}
