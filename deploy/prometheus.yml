# An example. List every node's HTTP address; its series carry cluster, node and region themselves.
global:
  scrape_interval: 5s
  evaluation_interval: 5s
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: waybill
    # If the HTTP port has a password:
    # basic_auth: { username: prometheus, password_file: http.password }
    static_configs:
      # A cluster from `waybill local up`.
      - targets: ["127.0.0.1:7008", "127.0.0.1:7009", "127.0.0.1:7010", "127.0.0.1:7011"]
