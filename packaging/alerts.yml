# Prometheus rules for one cluster, scraped as the job "metalog". docs/monitoring.md says what to do about each.
groups:
  - name: metalog
    rules:
      - alert: MetalogNoLeader
        expr: (max(metalog_sequencer_leader) or vector(0)) == 0
        for: 15s
        labels: { severity: page }
        annotations: { summary: "No sequencer leads, so nothing is appended." }
      - alert: MetalogShardsStalled
        expr: max(metalog_shards_stalled) > 0
        for: 15s
        labels: { severity: page }
        annotations: { summary: "Some shards take no appends." }
      - alert: MetalogRetentionPaused
        expr: max(metalog_retention_paused) == 1
        for: 10m
        labels: { severity: page }
        annotations: { summary: "No record ages while a shard is down, so the other shards' disks are filling." }
      - alert: MetalogDiskFull
        expr: metalog_log_full == 1
        labels: { severity: page }
        annotations: { summary: "A storage loop has no room for records." }
      - alert: MetalogUnderReplicated
        expr: max(metalog_shards_under_replicated) > 0
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "Some shards can't bear f more failures." }
      - alert: MetalogNodeUnhealthy
        expr: up{job="metalog"} == 0 or metalog_healthy == 0
        for: 2m
        labels: { severity: ticket }
        annotations: { summary: "A node is down or can't do its job." }
      - alert: MetalogDiskDamage
        expr: metalog_log_bad_blocks > 0 or metalog_disk_recent_damage > 0
        labels: { severity: ticket }
        annotations: { summary: "A disk has returned wrong bytes." }
      - alert: MetalogRefusing
        expr: rate(metalog_engine_overloaded_total[1m]) + rate(metalog_engine_unavailable_total[1m]) > 1
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "An engine keeps refusing requests." }
      - alert: MetalogBackupBehind
        expr: max(metalog_backup_lag_seconds) > 60
        labels: { severity: page }
        annotations: { summary: "Losing the cluster now would lose over a minute of the log." }
      - alert: MetalogBackupFailing
        expr: max(metalog_backup_failing) == 1
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "The backup can't write, sweep or expire its objects." }
      - alert: MetalogBackupGone
        expr: count(last_over_time(metalog_backup_lag_seconds[1d])) unless count(metalog_backup_lag_seconds)
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "The cluster had a backup within the last day, and no leader reports one now." }
      - alert: MetalogCallsFailing
        expr: metalog_dispatcher_retrying_workflows > 0 and rate(metalog_dispatcher_failed_calls_total[5m]) > 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "Workflows' functions keep failing." }
      - alert: MetalogCallsBacklogged
        expr: metalog_dispatcher_backlog > 100
        for: 30m
        labels: { severity: ticket }
        annotations: { summary: "Workflows keep waiting for room at their functions." }
      - alert: MetalogScheduleOverdue
        expr: max(metalog_dispatcher_schedule_delay_seconds) > 60
        for: 2m
        labels: { severity: ticket }
        annotations: { summary: "A schedule is not starting its workflows on time." }
      - alert: MetalogLoopBusy
        expr: rate(metalog_loop_busy_seconds_total[5m]) > 0.8
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "A loop is near the limit of its core." }
