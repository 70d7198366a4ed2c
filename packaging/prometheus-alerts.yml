# Example alert rules for Varve's servers. docs/monitoring.md describes the metrics.
groups:
  - name: varve
    rules:
      - alert: VarveServerDown
        expr: up{job="varve"} == 0 or varve_mds_serving == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Server {{ $labels.instance }} does not serve"
      - alert: VarvePeerUnreachable
        expr: count by (peer) (varve_mds_unreachable_peer) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} servers cannot reach the leader of shard {{ $labels.peer }}"
      - alert: VarveShardsDegraded
        expr: max(varve_mds_degraded_shards) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards lack a replica; `varve status` names them"
      - alert: VarveShardsWithOneCopy
        expr: max(varve_mds_single_copy_shards) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards are down to one replica"
      - alert: VarveFilesLackACopy
        expr: sum(varve_mds_degraded_files) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} files lack a copy of their contents; `varve status` shows the repair"
      - alert: VarveDataRepairStalled
        expr: sum(varve_mds_degraded_files) > 0 unless sum(rate(varve_mds_repair_copied_bytes_total[5m])) > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} files lack a copy, and no repair is copying"
      - alert: VarveQuorumLost
        expr: varve_mds_quorum_lost > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Server {{ $labels.server }} hears too few voters for a failover"
      - alert: VarveReplicaUnusable
        expr: varve_mds_damaged_replicas > 0 or varve_mds_disk_slow > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Server {{ $labels.server }} has a damaged replica, or a slow or hung disk"
      - alert: VarveSlowServer
        expr: varve_mds_evacuated > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Server {{ $labels.server }} is much slower than its peers; `varve status` names the delay"
      - alert: VarveTransactionsInDoubt
        expr: varve_mds_in_doubt_transactions > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Server {{ $labels.server }} has {{ $value }} transactions in doubt; `varve status` names the peers that they wait for"
      - alert: VarveHungDisk
        expr: varve_mds_log_latency_seconds > 5
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "A log write of server {{ $labels.server }} has taken {{ $value | humanizeDuration }}"
      - alert: VarveSlowDisk
        expr: histogram_quantile(0.99, rate(varve_mds_log_sync_seconds_bucket[5m])) > 0.02
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 fsync time of server {{ $labels.server }} is {{ $value | humanizeDuration }}"
      - alert: VarveSlowOperations
        expr: histogram_quantile(0.99, sum by (server, le) (rate(varve_mds_operation_seconds_bucket[5m]))) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 latency of server {{ $labels.server }} is {{ $value | humanizeDuration }}"
      - alert: VarveOverloaded
        expr: avg_over_time(varve_mds_queue_delay_seconds[5m]) > 0.1 or rate(varve_mds_queue_refusals_total[5m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Requests queue on server {{ $labels.server }}; `varve top` names the busiest users and jobs"
      - alert: VarveLowSpace
        expr: varve_mds_free_bytes / varve_mds_capacity_bytes < 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Server {{ $labels.server }} has {{ $value | humanizePercentage }} free space"
      - alert: VarveLowDataSpace
        expr: varve_data_free_bytes / varve_data_capacity_bytes < 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Data server {{ $labels.server }} has {{ $value | humanizePercentage }} free space"
      - alert: VarveDataServerNearlyFull
        expr: varve_data_nearly_full > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Data server {{ $labels.server }} lacks bytes or inodes, so new files avoid it"
      - alert: VarveDamagedData
        expr: varve_data_damaged_objects > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The copies of {{ $value }} or more files on data server {{ $labels.server }} await a repair; `varve fsck` lists only the files without an intact copy"
      - alert: VarveHungDataDisk
        expr: varve_data_stalled > 0
        labels: {severity: critical}
        annotations:
          summary: "The disk of data server {{ $labels.server }} has stopped completing writes, so clients treat the server as down"
      - alert: VarveDataDiskErrors
        expr: increase(varve_data_disk_errors_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Operations on the disk of data server {{ $labels.server }} fail; its log has the cause"
      - alert: VarveCompactionBehind
        expr: varve_mds_store_unmerged_files > 20
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Compaction on server {{ $labels.server }} does not keep up with its checkpoints"
      - alert: VarveRefusedConnections
        expr: rate(varve_mds_refused_connections_total[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Server {{ $labels.server }} refuses connections; its log names an address and the cause"
