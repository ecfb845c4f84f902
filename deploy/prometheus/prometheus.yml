global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml
  - tool-alerts.yml

scrape_configs:
  # The alert rules expect this job name.
  - job_name: tercet
    scheme: https
    tls_config:
      ca_file: /etc/tercet/secrets/ca.pem
    static_configs:
      - labels: {site: oslo}
        targets: ['oslo-1.example.net:7100', 'oslo-2.example.net:7100', 'oslo-3.example.net:7100']
      - labels: {site: madrid}
        targets: ['madrid-1.example.net:7100', 'madrid-2.example.net:7100', 'madrid-3.example.net:7100']
      - labels: {site: virginia}
        targets: ['virginia-1.example.net:7100', 'virginia-2.example.net:7100', 'virginia-3.example.net:7100']
      - labels: {site: oregon}
        targets: ['oregon-1.example.net:7100', 'oregon-2.example.net:7100', 'oregon-3.example.net:7100']
      - labels: {site: singapore}
        targets: ['singapore-1.example.net:7100', 'singapore-2.example.net:7100', 'singapore-3.example.net:7100']

  # Each `tercet kafka`, `tercet changes` and `tercet backup` that runs with --metrics.
  - job_name: tercet-tools
    static_configs:
      - labels: {site: oslo}
        targets: []
