# Scrapes a cluster that has a security directory. Without one, remove scheme, tls_config and basic_auth.
# Create the role with: CREATE ROLE prometheus LOGIN PASSWORD '...'
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - prometheus-alerts.yml

scrape_configs:
  - job_name: livemirror
    scheme: https
    tls_config:
      ca_file: ca.crt
    basic_auth:
      username: prometheus
      password_file: livemirror.password
    static_configs:
      - targets: ["node-1.mirror.example.com:5442"]
