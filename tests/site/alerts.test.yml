# promtool test rules alerts.test.yml
# A sound hour in which nothing may fire, and then a bad one in which everything must.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a sound cluster
    interval: 15s
    input_series:
      - {series: 'skyfacet_catalog_up{instance="a"}', values: 1x240}
      - {series: 'skyfacet_catalog_up{instance="b"}', values: 0x240}
      - {series: skyfacet_lease_beat, values: 0+15x240}
      - {series: skyfacet_leader_epoch, values: 1x200 2x40}
      - {series: 'skyfacet_node_up{node="a"}', values: 1x240}
      - {series: 'skyfacet_node_up{node="b"}', values: 0x240}
      - {series: 'skyfacet_node_state{node="b",state="drained"}', values: 1x240}
      - {series: 'skyfacet_node_reaches_store{node="a"}', values: 1x240}
      - {series: skyfacet_scrub_damaged, values: 0x240}
      - {series: skyfacet_scrub_timestamp_seconds, values: 0x240}
      - {series: skyfacet_store_free_bytes, values: 20x240}
      - {series: skyfacet_store_used_bytes, values: 80x240}
      - {series: skyfacet_store_missing_copies, values: 0x100 900x40 0x100}
      - {series: skyfacet_store_servers_down, values: 0x100 1x10 0x130}
      - {series: 'skyfacet_node_cores{node="a"}', values: 4x240}
      - {series: 'skyfacet_node_workers{node="a"}', values: 5x240}
      - {series: 'skyfacet_node_cores{node="leads"}', values: 0x240}
      - {series: 'skyfacet_node_workers{node="leads"}', values: 0x240}
      - {series: 'skyfacet_node_memory_kills_total{node="a"}', values: 2x200 0x40}
      - {series: 'skyfacet_node_memory_bytes{node="a"}', values: 100x240}
      - {series: 'skyfacet_node_memory_available_bytes{node="a"}', values: 20x240}
      - {series: 'skyfacet_run_info{run="r",state="running"}', values: 1x240}
      - {series: 'skyfacet_run_streamed{run="r"}', values: 0+0.001x240}
      - {series: 'skyfacet_run_info{run="q",state="queued"}', values: 1x240}
      - {series: 'skyfacet_run_streamed{run="q"}', values: 0x240}
      - {series: skyfacet_last_failure_timestamp_seconds, values: 5x240}
      - {series: skyfacet_oldest_queued_timestamp_seconds, values: 0x240}
      - {series: 'up{job="skyfacet-api"}', values: 1x240}
      - series: skyfacet_api_request_seconds_bucket{route="GET /runs/{id}",le="0.2"}
        values: 0+10x240
      - series: skyfacet_api_request_seconds_bucket{route="GET /runs/{id}",le="+Inf"}
        values: 0+10x240
      - {series: 'skyfacet_api_requests_total{status="200"}', values: 0+10x240}
      - {series: 'skyfacet_api_requests_total{status="429"}', values: 0+1x240}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 1h, exp_samples: []}

  - name: everything wrong
    interval: 15s
    input_series:
      - {series: skyfacet_catalog_up, values: 0x240}
      - {series: skyfacet_lease_beat, values: 7x240}
      - {series: skyfacet_leader_epoch, values: 1x200 2 3 4 5x37}
      - {series: 'skyfacet_node_up{node="b"}', values: 0x240}
      - {series: 'skyfacet_node_state{node="b",state="draining"}', values: 1x240}
      - {series: 'skyfacet_node_reaches_store{node="a"}', values: 0x240}
      - {series: skyfacet_scrub_damaged, values: 1x240}
      - {series: skyfacet_scrub_timestamp_seconds, values: -700000x240}
      - {series: skyfacet_store_free_bytes, values: 10x240}
      - {series: skyfacet_store_used_bytes, values: 90x240}
      - {series: skyfacet_store_missing_copies, values: 900x240}
      - {series: skyfacet_store_servers_down, values: 1x240}
      - {series: 'skyfacet_node_cores{node="a"}', values: 4x240}
      - {series: 'skyfacet_node_workers{node="a"}', values: 4x240}
      - {series: 'skyfacet_node_memory_kills_total{node="a"}', values: 0x200 1x40}
      - {series: 'skyfacet_node_memory_bytes{node="a"}', values: 100x240}
      - {series: 'skyfacet_node_memory_available_bytes{node="a"}', values: 4x240}
      - {series: 'skyfacet_run_info{run="r",state="running"}', values: 1x240}
      - {series: 'skyfacet_run_streamed{run="r"}', values: 0.5x240}
      - {series: skyfacet_last_failure_timestamp_seconds, values: 0x200 3000x40}
      - {series: skyfacet_oldest_queued_timestamp_seconds, values: -50000x240}
      - {series: 'up{job="skyfacet-api"}', values: 0x240}
      - series: skyfacet_api_request_seconds_bucket{route="GET /runs/{id}",le="0.5"}
        values: 0+9x240
      - series: skyfacet_api_request_seconds_bucket{route="GET /runs/{id}",le="2.0"}
        values: 0+10x240
      - series: skyfacet_api_request_seconds_bucket{route="GET /runs/{id}",le="+Inf"}
        values: 0+10x240
      - {series: 'skyfacet_api_requests_total{status="200"}', values: 0+10x240}
      - {series: 'skyfacet_api_requests_total{status="503"}', values: 0+5x240}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 1h
        exp_samples: [{labels: "{}", value: 20}]
