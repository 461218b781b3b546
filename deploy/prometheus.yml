# Example scrape configuration. The HTTP port requires a reader or admin certificate.
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: handoffdb
    scrape_interval: 15s
    scheme: https
    tls_config:
      ca_file: certs/ca.crt
      cert_file: certs/tls.crt
      key_file: certs/tls.key
    static_configs:
      - targets: [db1.example.com:7401, db2.example.com:7401, db3.example.com:7401]
