# Tests of prometheus-alerts.yml, which scripts/test-alerts.sh runs. Samples are one minute apart.
rule_files: [prometheus-alerts.yml]
tests:
  - name: a healthy server raises no alert
    interval: 1m
    input_series:
      - {series: 'up{job="varve",instance="mds0"}', values: 1x20}
      - {series: 'varve_mds_degraded_files{server="0"}', values: 0 5 0x18}
      - {series: 'varve_mds_in_doubt_transactions{server="0"}', values: 0 7 0x18}
      - {series: 'varve_mds_log_sync_seconds_bucket{server="0",le="0.01"}', values: 0+100x20}
      - {series: 'varve_mds_log_sync_seconds_bucket{server="0",le="1"}', values: 0+100x20}
      - {series: 'varve_mds_log_sync_seconds_bucket{server="0",le="+Inf"}', values: 0+100x20}
      - {series: 'varve_mds_operation_seconds_bucket{server="0",le="0.01"}', values: 0+100x20}
      - {series: 'varve_mds_operation_seconds_bucket{server="0",le="1"}', values: 0+100x20}
      - {series: 'varve_mds_operation_seconds_bucket{server="0",le="+Inf"}', values: 0+100x20}
      - {series: 'varve_mds_free_bytes{server="0"}', values: 11x20}
      - {series: 'varve_mds_capacity_bytes{server="0"}', values: 100x20}
      - {series: 'varve_data_free_bytes{server="0"}', values: 11x20}
      - {series: 'varve_data_capacity_bytes{server="0"}', values: 100x20}
      - {series: 'varve_mds_store_unmerged_files{server="0"}', values: 20x20}
      - {series: 'varve_mds_log_latency_seconds{server="0"}', values: 0.001x20}
      - {series: 'varve_mds_queue_delay_seconds{server="0"}', values: 0x16 0.3 0x3}
      - {series: 'varve_data_stalled{server="0"}', values: 0x20}
      - {series: 'varve_mds_refused_connections_total{server="0"}', values: 0 1x19}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: []
  - name: each fault raises its alert
    interval: 1m
    input_series:
      - {series: 'up{job="varve",instance="mds0"}', values: 0x20}
      - {series: 'varve_mds_degraded_files{server="0"}', values: 5x20}
      - {series: 'varve_mds_repair_copied_bytes_total{server="0"}', values: 9x20}
      - {series: 'varve_mds_evacuated{server="0"}', values: 1x20}
      - {series: 'varve_mds_in_doubt_transactions{server="0"}', values: 7x20}
      - {series: 'varve_mds_log_sync_seconds_bucket{server="0",le="0.01"}', values: 0+50x20}
      - {series: 'varve_mds_log_sync_seconds_bucket{server="0",le="1"}', values: 0+100x20}
      - {series: 'varve_mds_log_sync_seconds_bucket{server="0",le="+Inf"}', values: 0+100x20}
      - {series: 'varve_mds_operation_seconds_bucket{server="0",le="0.01"}', values: 0+50x20}
      - {series: 'varve_mds_operation_seconds_bucket{server="0",le="1"}', values: 0+100x20}
      - {series: 'varve_mds_operation_seconds_bucket{server="0",le="+Inf"}', values: 0+100x20}
      - {series: 'varve_mds_free_bytes{server="0"}', values: 9x20}
      - {series: 'varve_mds_capacity_bytes{server="0"}', values: 100x20}
      - {series: 'varve_data_free_bytes{server="0"}', values: 9x20}
      - {series: 'varve_data_capacity_bytes{server="0"}', values: 100x20}
      - {series: 'varve_data_nearly_full{server="0"}', values: 1x20}
      - {series: 'varve_data_stalled{server="0"}', values: 1x20}
      - {series: 'varve_data_damaged_objects{server="0"}', values: 1x20}
      - {series: 'varve_data_disk_errors_total{server="0"}', values: 0 1x19}
      - {series: 'varve_mds_store_unmerged_files{server="0"}', values: 21x20}
      - {series: 'varve_mds_log_latency_seconds{server="0"}', values: 0+60x20}
      - {series: 'varve_mds_queue_delay_seconds{server="0"}', values: 0.3x20}
      - {series: 'varve_mds_refused_connections_total{server="0"}', values: 0+1x20}
      - {series: 'varve_mds_unreachable_peer{server="0",peer="1"}', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="VarveServerDown"}', value: 1}
          - {labels: '{alertname="VarveFilesLackACopy"}', value: 1}
          - {labels: '{alertname="VarveDataRepairStalled"}', value: 1}
          - {labels: '{alertname="VarvePeerUnreachable"}', value: 1}
          - {labels: '{alertname="VarveTransactionsInDoubt"}', value: 1}
          - {labels: '{alertname="VarveSlowServer"}', value: 1}
          - {labels: '{alertname="VarveSlowDisk"}', value: 1}
          - {labels: '{alertname="VarveHungDisk"}', value: 1}
          - {labels: '{alertname="VarveSlowOperations"}', value: 1}
          - {labels: '{alertname="VarveOverloaded"}', value: 1}
          - {labels: '{alertname="VarveLowSpace"}', value: 1}
          - {labels: '{alertname="VarveLowDataSpace"}', value: 1}
          - {labels: '{alertname="VarveDataServerNearlyFull"}', value: 1}
          - {labels: '{alertname="VarveDamagedData"}', value: 1}
          - {labels: '{alertname="VarveHungDataDisk"}', value: 1}
          - {labels: '{alertname="VarveDataDiskErrors"}', value: 1}
          - {labels: '{alertname="VarveCompactionBehind"}', value: 1}
          - {labels: '{alertname="VarveRefusedConnections"}', value: 1}
