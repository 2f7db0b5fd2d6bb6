# Each alert has an entry of the same name in docs/runbook.md.
# Several nodes report the cluster's figures, so `max` makes one alert of them.
groups:
  - name: skyfacet
    rules:
      - alert: CatalogDown
        expr: max(skyfacet_catalog_up) == 0 or absent(skyfacet_catalog_up)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No node that is scraped can read the catalog."}

      - alert: NoLeader
        expr: max(changes(skyfacet_lease_beat[1m])) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No node leads, so no run goes on."}

      - alert: LeaderUnstable
        expr: max(changes(skyfacet_leader_epoch[30m])) >= 4
        labels: {severity: warning}
        annotations: {summary: "All workers have restarted {{ $value }} times in half an hour."}

      - alert: NodeSilent
        expr: >-
          max by (node) (skyfacet_node_up) == 0
          unless on (node) skyfacet_node_state{state="drained"}
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} has stopped reporting."}

      - alert: StoreUnreachable
        expr: max by (node) (skyfacet_node_reaches_store) == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.node }} cannot reach the store."}

      - alert: StoreFilling
        expr: >-
          min(skyfacet_store_free_bytes / (skyfacet_store_free_bytes + skyfacet_store_used_bytes))
          < 0.15
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Under 15% of the store is free."}

      - alert: CopiesMissing
        expr: max(skyfacet_store_missing_copies) > 0
        for: 15m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} copies are missing, and some have been for 15 minutes."}

      - alert: StorageServerDown
        expr: max(skyfacet_store_servers_down) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} storage servers are down or fenced."}

      - alert: ScrubFoundDamage
        expr: max(skyfacet_scrub_damaged) > 0
        labels: {severity: critical}
        annotations: {summary: "The store has lost parts of {{ $value }} observations, models or runs."}

      - alert: ScrubOverdue
        expr: time() - max(skyfacet_scrub_timestamp_seconds) > 7 * 86400
        labels: {severity: warning}
        annotations: {summary: "No scrub has finished for a week."}

      - alert: WorkersMissing
        expr: >-
          max by (node) (skyfacet_node_workers) <= max by (node) (skyfacet_node_cores > 0)
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} lacks some of its workers."}

      - alert: WorkerKilledForMemory
        expr: max by (node) (increase(skyfacet_node_memory_kills_total[30m])) > 0
        labels: {severity: warning}
        annotations: {summary: "A worker on {{ $labels.node }} passed its memory cap."}

      - alert: NodeLowOnMemory
        expr: >-
          max by (node) (skyfacet_node_memory_available_bytes / skyfacet_node_memory_bytes) < 0.05
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} has under 5% of its memory free."}

      - alert: DrainStuck
        expr: max by (node) (skyfacet_node_state{state="draining"}) == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} is still draining."}

      - alert: RunStalled
        expr: >-
          max by (run) (changes(skyfacet_run_streamed[10m])) == 0
          and on (run) skyfacet_run_info{state="running"}
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Run {{ $labels.run }} is getting no further."}

      - alert: RunFailed
        expr: max(delta(skyfacet_last_failure_timestamp_seconds[30m])) > 0
        labels: {severity: warning}
        annotations: {summary: "A run has failed in the last half hour."}

      - alert: QueueBackedUp
        expr: time() - min(skyfacet_oldest_queued_timestamp_seconds) > 12 * 3600
        labels: {severity: warning}
        annotations: {summary: "A run has been queued for over 12 hours."}

      - alert: ApiDown
        expr: up{job="skyfacet-api"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The API at {{ $labels.instance }} cannot be scraped."}

      - alert: ApiSlow
        expr: >-
          histogram_quantile(0.99, sum by (instance, le)
          (rate(skyfacet_api_request_seconds_bucket{route="GET /runs/{id}"}[5m]))) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Status calls to {{ $labels.instance }} are slow."}

      - alert: ApiRefusing
        expr: >-
          sum(rate(skyfacet_api_requests_total{status=~"429|5.."}[5m]))
          > 0.2 * sum(rate(skyfacet_api_requests_total[5m]))
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Over a fifth of requests are told to try again."}
