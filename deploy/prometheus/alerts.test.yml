# promtool test rules alerts.test.yml: an hour in which everything goes wrong fires each alert once.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="tern"}', values: 0x70 }
      - { series: 'tern_standby_lag_seconds{region="c"}', values: 6x70 }
      - { series: 'tern_standby_phase{name="a",phase="filling"}', values: 1x70 }
      - { series: 'tern_standby_phase{name="b",phase="off"}', values: 1x70 }
      - { series: 'tern_standby_phase{name="c",phase="ready"}', values: 1x70 }
      - { series: 'tern_backup_timestamp_seconds{region="a"}', values: -100000x70 }
      - { series: 'tern_backup_timestamp_seconds{region="b"}', values: 0x2 -100000x68 }
      - { series: 'tern_ready', values: 0x70 }
      - { series: 'tern_link_silence_seconds{region="a",peer_region="b"}', values: 0+60x70 }
      - { series: 'tern_replica_leading{region="a",group="shards-0"}', values: 0x70 }
      - { series: 'tern_replica_leading{region="a",group="directory"}', values: 0x70 }
      - { series: 'tern_replica_applied_index{region="a",group="shards-0",instance="1"}', values: 0+1000x70 }
      - { series: 'tern_replica_applied_index{region="a",group="shards-0",instance="2"}', values: 0+500x70 }
      - { series: 'tern_replica_leading{region="a",group="shards-1",instance="1"}', values: 1x70 }
      - { series: 'tern_replica_members{region="a",group="shards-1",instance="1"}', values: 3x70 }
      - { series: 'tern_replica_caught_up{region="a",group="shards-1",instance="1"}', values: 1x70 }
      - { series: 'tern_replica_caught_up{region="a",group="shards-1",instance="2"}', values: 1x70 }
      - { series: 'tern_host_call_total{job="tern",region="a"}', values: 0+1000x70 }
      - { series: 'tern_refusals_total{job="tern",reason="overloaded"}', values: 0+20x70 }
      - { series: 'tern_gateway_failed_calls_total{job="tern",region="a"}', values: 0+20x70 }
      - { series: 'tern_call_seconds_bucket{le="0.5"}', values: 0+90x70 }
      - { series: 'tern_call_seconds_bucket{le="1.0"}', values: 0+100x70 }
      - { series: 'tern_call_seconds_bucket{le="+Inf"}', values: 0+100x70 }
      - { series: 'tern_commit_seconds_bucket{le="0.1"}', values: 0+90x70 }
      - { series: 'tern_commit_seconds_bucket{le="0.2"}', values: 0+100x70 }
      - { series: 'tern_commit_seconds_bucket{le="+Inf"}', values: 0+100x70 }
      - { series: 'tern_confirmation_lag_seconds_bucket{le="3.0"}', values: 0+90x70 }
      - { series: 'tern_confirmation_lag_seconds_bucket{le="10.0"}', values: 0+100x70 }
      - { series: 'tern_confirmation_lag_seconds_bucket{le="+Inf"}', values: 0+100x70 }
      - { series: 'tern_host_busy_seconds_total', values: 0+57x70 }
      - { series: 'tern_tentative_backlog', values: 0+10000x70 }
      - { series: 'tern_host_checksum_mismatch_total', values: 0x60 1x10 }
      - { series: 'tern_host_shard_crashed_total', values: 0x60 1x10 }
      - { series: 'tern_host_actor_failures_total', values: 0x62 1x8 }
      - { series: 'tern_store_disk_problems', values: 1x70 }
      - { series: 'tern_replica_failed_checks_total', values: 0x60 1x10 }
      - { series: 'tern_store_kept_folders', values: 1x70 }
      - { series: 'tern_certificates_expire_in_seconds', values: 86400x70 }
      - { series: 'tern_quarantine_bans', values: 1x70 }
      - { series: 'tern_dead_letters{region="a"}', values: 1x70 }
      - { series: 'tern_stuck_tasks{region="a"}', values: 1x70 }
      - { series: 'disk_free_bytes{job="tern"}', values: 10x70 }
      - { series: 'disk_total_bytes{job="tern"}', values: 100x70 }
      - { series: 'tern_region_standing{name="b",standing="lost"}', values: 1x70 }
      - { series: 'tern_region_standing{name="c",standing="leaving"}', values: 1x70 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 65m
        exp_samples:
          - { labels: '{alertname="TernNodeDown"}', value: 1 }
          - { labels: '{alertname="TernNodeNotReady"}', value: 1 }
          - { labels: '{alertname="TernRegionUnreachable"}', value: 1 }
          - { labels: '{alertname="TernStandbyBehind"}', value: 1 }
          - { labels: '{alertname="TernStandbyNotReady"}', value: 1 }
          - { labels: '{alertname="TernBackupOld"}', value: 1 }
          - { labels: '{alertname="TernStandbyOff"}', value: 1 }
          - { labels: '{alertname="TernStoreHasNoLeader"}', value: 1 }
          - { labels: '{alertname="TernDirectoryHasNoLeader"}', value: 1 }
          - { labels: '{alertname="TernReplicaMissing"}', value: 1 }
          - { labels: '{alertname="TernReplicaBehind"}', value: 1 }
          - { labels: '{alertname="TernCallsRefused"}', value: 1 }
          - { labels: '{alertname="TernCallsFailing"}', value: 1 }
          - { labels: '{alertname="TernCallsSlow"}', value: 1 }
          - { labels: '{alertname="TernCommitsSlow"}', value: 1 }
          - { labels: '{alertname="TernLoopSaturated"}', value: 1 }
          - { labels: '{alertname="TernConfirmationsLag"}', value: 1 }
          - { labels: '{alertname="TernBacklogNotDraining"}', value: 1 }
          - { labels: '{alertname="TernCopyDiverged"}', value: 1 }
          - { labels: '{alertname="TernShardCrashed"}', value: 1 }
          - { labels: '{alertname="TernActorCodeFailing"}', value: 1 }
          - { labels: '{alertname="TernDiskFilling"}', value: 1 }
          - { labels: '{alertname="TernDiskFailing"}', value: 1 }
          - { labels: '{alertname="TernReplicaStopped"}', value: 1 }
          - { labels: '{alertname="TernDataKept"}', value: 1 }
          - { labels: '{alertname="TernCertificateExpiring"}', value: 1 }
          - { labels: '{alertname="TernCallsQuarantined"}', value: 1 }
          - { labels: '{alertname="TernDeadLetters"}', value: 1 }
          - { labels: '{alertname="TernStuckTasks"}', value: 1 }
          - { labels: '{alertname="TernRegionLost"}', value: 1 }
          - { labels: '{alertname="TernRegionLeavingSlowly"}', value: 1 }

  - name: a group's replicas are all down, and another region leads the directory
    interval: 1m
    input_series:
      - { series: 'tern_replica_leading{region="a",group="1"}', values: 1x5 stale }
      - { series: 'tern_replica_leading{region="b",group="1"}', values: 1x5 stale }
      - { series: 'tern_region_standing{region="a",name="b",standing="left"}', values: 1x20 }
      - { series: 'tern_replica_leading{region="a",group="directory"}', values: 0x20 }
      - { series: 'tern_replica_members{region="a",group="directory"}', values: 3x20 }
    promql_expr_test:
      - expr: count by (alertname, region) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="TernStoreHasNoLeader",region="a"}', value: 1 }

  - name: a standby is far behind while a third region is silent
    interval: 1m
    input_series:
      - { series: 'tern_standby_lag_seconds{region="a"}', values: 0+60x30 }
      - { series: 'tern_link_silence_seconds{region="a",peer_region="holder"}', values: 0x30 }
      - { series: 'tern_link_silence_seconds{region="a",peer_region="far"}', values: 0+60x30 }
    promql_expr_test:
      - { expr: 'count(ALERTS{alertname="TernStandbyBehind",alertstate="firing"})', eval_time: 20m, exp_samples: [{ labels: '{}', value: 1 }] }

  - name: one region of five fails 4% of its calls
    interval: 1m
    input_series:
      - { series: 'tern_gateway_failed_calls_total{job="tern",region="a"}', values: 0+40x30 }
      - { series: 'tern_host_call_total{job="tern",region="a"}', values: 0+1000x30 }
      - { series: 'tern_host_call_total{job="tern",region="others"}', values: 0+4000x30 }
    promql_expr_test:
      - { expr: 'count(ALERTS{alertname="TernCallsFailing",alertstate="firing"})', eval_time: 20m, exp_samples: [{ labels: '{}', value: 1 }] }

  - name: all replicas of a group stay down for over an hour
    interval: 1m
    input_series:
      - { series: 'tern_replica_leading{region="a",group="shards-0"}', values: 1x10 stale }
      - { series: 'tern_region_standing{name="a",standing="active"}', values: 1x90 }
    promql_expr_test:
      - { expr: 'count(ALERTS{alertname="TernStoreHasNoLeader",alertstate="firing"})', eval_time: 30m, exp_samples: [{ labels: '{}', value: 1 }] }
      - { expr: 'count(ALERTS{alertname="TernStoreHasNoLeader",alertstate="firing"})', eval_time: 80m, exp_samples: [{ labels: '{}', value: 1 }] }
