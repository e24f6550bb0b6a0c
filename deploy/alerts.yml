# Prometheus rules for a tenure cluster. docs/runbook.md says what to do about each alert.
#
# They expect one scrape job for each cluster, which lists all of its heads, and whose name starts with "tenure".

groups:
  - name: tenure
    rules:
      - alert: TenureNoLeader
        expr: count by (job) (up{job=~"tenure.*"}) unless on (job) tenure_head_leads == 1
        for: 1m
        labels:
          severity: page
        annotations:
          summary: No head of {{ $labels.job }} leads, so no job can start.
          runbook: docs/runbook.md#tenurenoleader

      - alert: TenureNoStandby
        expr: sum by (job) (up{job=~"tenure.*"}) == 1 and count by (job) (up) > 1
        for: 5m
        labels:
          severity: page
        annotations:
          summary: Only one head of {{ $labels.job }} answers.
          runbook: docs/runbook.md#tenurenostandby

      - alert: TenureEtcdDown
        expr: tenure_etcd_up == 0
        for: 1m
        labels:
          severity: page
        annotations:
          summary: The head at {{ $labels.instance }} cannot read from etcd.
          runbook: docs/runbook.md#tenureetcddown

      - alert: TenureNodesMissing
        expr: max by (job) (tenure_nodes_missing) > 0
        for: 2m
        labels:
          severity: ticket
        annotations:
          summary: "{{ $value }} of the nodes of {{ $labels.job }} died, and nothing has replaced them."
          runbook: docs/runbook.md#tenurenodesmissing

      # The rise of a counter would miss the first job of a new account, and a head's first job after a restart.
      - alert: TenureJobFailed
        expr: time() - max by (job, account) (max_over_time(tenure_last_job_failure_timestamp_seconds[15m])) < 15 * 60
        labels:
          severity: page
        annotations:
          summary: A job of the account {{ $labels.account }} has failed or been lost.
          runbook: docs/runbook.md#tenurejobfailed

      - alert: TenureDemandUnmet
        expr: max by (job, job_id, name, account) (tenure_job_waiting and ignoring (reason) tenure_job_cpus == 0)
        for: 15m
        labels:
          severity: ticket
        annotations:
          summary: The job {{ $labels.name }} has tasks that wait, and has no CPU.
          runbook: docs/runbook.md#tenuredemandunmet

      - alert: TenureStoreFull
        expr: >-
          max by (job, node, host)
          ((tenure_store_bytes{kind="node"} + tenure_disk_bytes) / tenure_store_capacity_bytes) > 1
        for: 15m
        labels:
          severity: ticket
        annotations:
          summary: The results on {{ $labels.host }} do not fit in its store.
          runbook: docs/runbook.md#tenurestorefull

      - alert: TenureBadPolicy
        expr: tenure_policy_ok == 0
        for: 1m
        labels:
          severity: ticket
        annotations:
          summary: The head at {{ $labels.instance }} cannot use its policy file.
          runbook: docs/runbook.md#tenurebadpolicy

      - alert: TenureHistoryDown
        expr: tenure_history_ok == 0
        for: 5m
        labels:
          severity: ticket
        annotations:
          summary: The head at {{ $labels.instance }} cannot write its history.
          runbook: docs/runbook.md#tenurehistorydown

      - alert: TenureCertificateExpiring
        expr: tenure_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        for: 5m
        labels:
          severity: ticket
        annotations:
          summary: The certificate of the head at {{ $labels.instance }} expires within a week.
          runbook: docs/runbook.md#tenurecertificateexpiring
