# Scrapes a local three-node cluster: prometheus --config.file=examples/prometheus/prometheus.yml
global:
  # A burst can be over in a minute.
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: spillway
    static_configs:
      - targets: ["127.0.0.1:8080", "127.0.0.1:8081", "127.0.0.1:8082"]
    # With users and TLS:
    # scheme: https
    # tls_config: {ca_file: /etc/spillway/ca.pem}
    # authorization: {credentials_file: /etc/prometheus/spillway-read-token}
