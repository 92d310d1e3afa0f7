# Suggested alerts, for nodes that are scraped under the job "tern". Tune the thresholds to your load.
# Each has a runbook under its name in docs/operating/runbooks.md.
groups:
  - name: tern
    rules:
      - alert: TernNodeDown
        expr: up{job="tern"} == 0
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} does not answer scrapes" }

      - alert: TernNodeNotReady
        expr: tern_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.node }} runs, but is not ready" }

      - alert: TernRegionUnreachable
        expr: min by (region, peer_region) (tern_link_silence_seconds) > 5
        for: 30s
        labels: { severity: critical }
        annotations: { summary: "No host in {{ $labels.region }} hears from {{ $labels.peer_region }}" }

      # A group whose replicas are all down has no series, so this goes by those of the last hour, and then by its own.
      - alert: TernStoreHasNoLeader
        expr: >-
          (max by (region, group) (max_over_time(tern_replica_leading{group!="directory"}[1h]))
            or max by (region, group) (max_over_time(ALERTS{alertname="TernStoreHasNoLeader"}[5m])))
          unless max by (region, group) (tern_replica_leading) == 1
          unless on (region) label_replace(
            tern_region_standing{standing=~"left|recovered"}
            unless on (name) tern_region_standing{standing!~"left|recovered"},
          "region", "$1", "name", "(.+)")
        for: 30s
        labels: { severity: critical }
        annotations: { summary: "Group {{ $labels.group }} in {{ $labels.region }} has no leader" }

      # Only a Prometheus that scrapes all of the directory's replicas can tell.
      - alert: TernDirectoryHasNoLeader
        expr: >-
          max(tern_replica_leading{group="directory"}) == 0
          unless count(max_over_time(tern_replica_leading{group="directory"}[1d]))
          < max(tern_replica_members{group="directory"})
        for: 2m
        labels: { severity: critical }
        annotations: { summary: "The directory has no leader" }

      # It goes by the leader's count of members, so it outlasts a dead node's place among the targets.
      - alert: TernReplicaMissing
        expr: >-
          max by (region, group) (tern_replica_members{group!="directory"} and tern_replica_leading == 1)
          > sum by (region, group) (tern_replica_caught_up)
          or max by (group) (tern_replica_members{group="directory"} and tern_replica_leading == 1)
          > sum by (group) (tern_replica_caught_up)
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "Group {{ $labels.group }} {{ $labels.region }} lacks a replica" }

      - alert: TernReplicaBehind
        expr: >-
          tern_replica_caught_up == 0 or
          tern_replica_applied_index < on (region, group) group_left max by (region, group) (tern_replica_applied_index offset 1m)
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} is behind in group {{ $labels.group }}" }

      # A partition has its own alert.
      - alert: TernStandbyBehind
        expr: max by (region) (tern_standby_lag_seconds) > 5
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "The standby of {{ $labels.region }} is over 5 s behind" }

      - alert: TernStandbyNotReady
        expr: max by (name) (tern_standby_phase{phase=~"filling|promoting"}) == 1
        for: 30m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.name }} has had no standby to promote for 30 minutes" }

      # Drop it if you mean to have no standbys.
      - alert: TernStandbyOff
        expr: >-
          max by (name) (tern_standby_phase{phase="off"}) == 1
          and on () count(count by (name) (tern_standby_phase)) >= 3
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.name }} has no standby, and would go back to its last backup" }

      # For a daily backup. A node forgets the time when it restarts, so this looks back.
      - alert: TernBackupOld
        expr: >-
          time() - max by (region) (max_over_time(tern_backup_timestamp_seconds[26h])) > 26 * 3600
          and on (region) tern_backup_timestamp_seconds
        for: 1h
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.region }} has not been backed up for over a day" }

      - alert: TernCallsRefused
        expr: >-
          sum by (job, reason) (rate(tern_refusals_total[5m]))
          > on (job) group_left 0.01 * sum by (job) (rate(tern_host_call_total[5m]))
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "Over 1% of calls are refused as {{ $labels.reason }}" }

      - alert: TernCallsFailing
        expr: >-
          sum by (job, region) (rate(tern_gateway_failed_calls_total[5m]))
          > 0.01 * sum by (job, region) (rate(tern_host_call_total[5m]))
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "Over 1% of the calls of {{ $labels.region }} fail at its HTTP and WebSocket ports" }

      - alert: TernCallsSlow
        expr: >-
          histogram_quantile(0.99, sum by (region, type, method, le) (rate(tern_call_seconds_bucket[5m]))) > 0.5
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.type }}/{{ $labels.method }} is slow in {{ $labels.region }}" }

      - alert: TernCommitsSlow
        expr: histogram_quantile(0.99, sum by (region, le) (rate(tern_commit_seconds_bucket[5m]))) > 0.1
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "Commits in {{ $labels.region }} take over 100 ms" }

      - alert: TernLoopSaturated
        expr: rate(tern_host_busy_seconds_total[5m]) > 0.85
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "Loop {{ $labels.loop }} of {{ $labels.instance }} is nearly always busy" }

      - alert: TernConfirmationsLag
        expr: >-
          histogram_quantile(0.99, sum by (region, sequencer_region, le) (rate(tern_confirmation_lag_seconds_bucket[5m]))) > 3
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "Updates from {{ $labels.region }} wait over 3 s for {{ $labels.sequencer_region }}" }

      - alert: TernBacklogNotDraining
        expr: sum by (region) (min_over_time(tern_tentative_backlog[5m])) > 100000
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "Many tentative updates in {{ $labels.region }} have no verdict" }

      - alert: TernCopyDiverged
        expr: increase(tern_host_checksum_mismatch_total[15m]) > 0
        labels: { severity: critical }
        annotations: { summary: "A copy on {{ $labels.instance }} differed from its sequencer" }

      - alert: TernShardCrashed
        expr: increase(tern_host_shard_crashed_total[15m]) > 0
        labels: { severity: critical }
        annotations: { summary: "A shard on {{ $labels.instance }} failed, and was opened afresh" }

      - alert: TernActorCodeFailing
        expr: increase(tern_host_actor_failures_total[5m]) > 0
        labels: { severity: warning }
        annotations: { summary: "An actor's code on {{ $labels.instance }} threw, or was stopped" }

      - alert: TernDiskFilling
        expr: disk_free_bytes{job="tern"} / disk_total_bytes < 0.15
        for: 5m
        labels: { severity: critical }
        annotations: { summary: "The data folder of {{ $labels.instance }} is on a disk that is 85% full" }

      - alert: TernDiskFailing
        expr: tern_store_disk_problems > 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "The store on {{ $labels.instance }} has a full, failing or damaged disk" }

      - alert: TernReplicaStopped
        expr: tern_replica_failed_checks_total > 0
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.group }} on {{ $labels.instance }} broke an invariant, and has stopped" }

      - alert: TernCertificateExpiring
        expr: tern_certificates_expire_in_seconds < 14 * 86400
        labels: { severity: warning }
        annotations: { summary: "A certificate of {{ $labels.instance }} expires in under two weeks" }

      - alert: TernCallsQuarantined
        expr: max by (region) (tern_quarantine_bans) > 0
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.region }} declines some calls, because their like had to be stopped" }

      - alert: TernDataKept
        expr: tern_store_kept_folders > 0
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} keeps what may be the last copy of lost data" }

      - alert: TernDeadLetters
        expr: sum by (region) (tern_dead_letters) > 0
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} letters in {{ $labels.region }} have failed, and wait for an operator" }

      - alert: TernStuckTasks
        expr: sum by (region) (tern_stuck_tasks) > 0
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} tasks in {{ $labels.region }} are part done, and cannot go on" }

      - alert: TernRegionLost
        expr: max by (name, standing) (tern_region_standing{standing=~"fencing|lost|recovering"}) == 1
        for: 15m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.name }} is still {{ $labels.standing }}" }

      - alert: TernRegionLeavingSlowly
        expr: max by (name) (tern_region_standing{standing="leaving"}) == 1
        for: 1h
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.name }} has been leaving for an hour" }
