# Scraping Skyfacet. Name your nodes below, and put a user's token in the file skyfacet.token.
# With TLS, add `scheme: https` to both jobs, and `tls_config: {ca_file: ...}` for your own authority.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  # Every node would give the same figures for the cluster, so two or three are enough.
  - job_name: skyfacet-cluster
    params: {scope: [cluster]}
    authorization: {credentials_file: skyfacet.token}
    static_configs:
      - targets: ["a:7400", "b:7400", "c:7400"]

  # Each node counts its own requests, so list every one that serves the API.
  - job_name: skyfacet-api
    params: {scope: [api]}
    authorization: {credentials_file: skyfacet.token}
    static_configs:
      - targets: ["a:7400", "b:7400", "c:7400", "d:7400", "e:7400"]
