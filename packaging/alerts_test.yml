# Run with: promtool test rules packaging/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: each fault fires its own alert, and the healthy domain fires none
    interval: 1m
    input_series:
      - {series: 'up{job="bwbroker", domain="healthy", instance="h1"}', values: 1x10}
      - {series: 'bwbroker_is_leader{domain="healthy", instance="h1"}', values: 1x10}
      - {series: 'bwbroker_oldest_hold_age_seconds{domain="healthy", instance="h1"}', values: 1x10}
      - {series: 'bwbroker_neighbour_connected{domain="healthy", neighbour="x"}', values: 1x10}
      - {series: 'bwbroker_recovering{domain="healthy", instance="h1"}', values: 0x10}
      - {series: 'bwbroker_certificate_expiry_timestamp_seconds{domain="healthy"}', values: 9000000x10}
      - {series: 'bwbroker_is_leader{domain="stalled", instance="s1"}', values: 1x10}
      - {series: 'bwbroker_oldest_hold_age_seconds{domain="stalled", instance="s1"}', values: 0+60x10}
      - {series: 'bwbroker_is_leader{domain="leaderless", instance="l1"}', values: 0x10}
      - {series: 'bwbroker_has_leader{domain="leaderless", instance="l1"}', values: 0x10}
      - {series: 'bwbroker_has_leader{domain="healthy", instance="h1"}', values: 1x10}
      - {series: 'bwbroker_has_leader{domain="stalled", instance="s2"}', values: 0x8 1 0}
      - {series: 'up{job="bwbroker", domain="down", instance="d1"}', values: 0x10}
      - {series: 'bwbroker_neighbour_connected{domain="isolated", neighbour="x"}', values: 0x10}
      - {series: 'bwbroker_recovering{domain="recovering", instance="r1"}', values: 1x10}
      - {series: 'bwbroker_certificate_expiry_timestamp_seconds{domain="expiring"}', values: 86400x10}
      - {series: 'bwbroker_domain_suspended{domain="healthy", instance="h1"}', values: 0x10}
      - {series: 'bwbroker_domain_recovery_incomplete{domain="healthy", instance="h1"}', values: 0x10}
      - {series: 'bwbroker_is_leader{domain="restored", instance="t1"}', values: 1x10}
      - {series: 'bwbroker_domain_suspended{domain="restored", instance="t1"}', values: 1x10}
      - {series: 'bwbroker_domain_recovery_incomplete{domain="restored", instance="t1"}', values: 1x10}
      - {series: 'bwbroker_witness_quorum{domain="healthy"}', values: 1x10}
      - {series: 'bwbroker_neighbour_connected{domain="healthy", neighbour="w"}', values: 1x10}
      - {series: 'bwbroker_witness_current{domain="healthy", witness="w"}', values: 1x10}
      - {series: 'bwbroker_last_backup_timestamp_seconds{domain="healthy"}', values: 0+60x10}
      - {series: 'bwbroker_witness_window_start_timestamp_seconds{domain="healthy", witness="w"}', values: 0+30x10}
      - {series: 'bwbroker_witness_quorum{domain="without-neighbours"}', values: 0x10}
      - {series: 'bwbroker_witness_quorum{domain="isolated"}', values: 0x10}
      - {series: 'bwbroker_witness_current{domain="isolated", witness="x"}', values: 0x10}
      - {series: 'bwbroker_last_backup_timestamp_seconds{domain="neglected"}', values: -100000x10}
      - {series: 'bwbroker_last_backup_timestamp_seconds{domain="busy"}', values: 200x10}
      - {series: 'bwbroker_witness_window_start_timestamp_seconds{domain="busy", witness="w"}', values: 100x10}
      - {series: 'bwbroker_live_reservations{domain="healthy"}', values: 800x10}
      - {series: 'bwbroker_max_live_reservations{domain="healthy"}', values: 1000x10}
      - {series: 'bwbroker_live_reservations{domain="full"}', values: 801x10}
      - {series: 'bwbroker_max_live_reservations{domain="full"}', values: 1000x10}
      - {series: 'bwbroker_disk_free_bytes{domain="healthy", instance="h1"}', values: 2000x10}
      - {series: 'bwbroker_disk_reserve_bytes{domain="healthy", instance="h1"}', values: 1000x10}
      - {series: 'bwbroker_disk_shedding{domain="healthy", instance="h1"}', values: 0x10}
      - {series: 'bwbroker_disk_free_bytes{domain="restored", instance="t1"}', values: 1999x10}
      - {series: 'bwbroker_disk_reserve_bytes{domain="restored", instance="t1"}', values: 1000x10}
      - {series: 'bwbroker_disk_shedding{domain="restored", instance="t1"}', values: 1x10}
      - {series: 'bwbroker_link_capacity_mbps{domain="healthy", instance="h1", link="l"}', values: 1000x10}
      - {series: 'bwbroker_link_peak_load_mbps{domain="healthy", instance="h1", link="l"}', values: 900x10}
      - {series: 'bwbroker_link_down{domain="healthy", instance="h1", link="l"}', values: 0x10}
      - {series: 'bwbroker_impaired_feeds{domain="healthy", state="active"}', values: 0x10}
      - {series: 'bwbroker_impaired_feeds{domain="healthy", state="scheduled"}', values: 0x5 9x4}
      # A follower that is cut off has old values.
      - {series: 'bwbroker_is_leader{domain="healthy", instance="h2"}', values: 0x10}
      - {series: 'bwbroker_link_capacity_mbps{domain="healthy", instance="h2", link="l"}', values: 1000x10}
      - {series: 'bwbroker_link_peak_load_mbps{domain="healthy", instance="h2", link="l"}', values: 1000x10}
      - {series: 'bwbroker_link_down{domain="healthy", instance="h2", link="l"}', values: 1x10}
      - {series: 'bwbroker_is_leader{domain="cut", instance="c1"}', values: 1x10}
      - {series: 'bwbroker_link_capacity_mbps{domain="cut", instance="c1", link="l"}', values: 1000x10}
      - {series: 'bwbroker_link_peak_load_mbps{domain="cut", instance="c1", link="l"}', values: 901x10}
      - {series: 'bwbroker_link_down{domain="cut", instance="c1", link="l"}', values: 1x10}
      - {series: 'bwbroker_impaired_feeds{domain="cut", state="active"}', values: 1x10}
      - {series: 'bwbroker_impaired_feeds{domain="cut", state="scheduled"}', values: 1x10}
    promql_expr_test:
      - expr: count by (alertname, domain) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="BwbrokerNoWitnessQuorum", domain="isolated"}', value: 1}
          - {labels: '{alertname="BwbrokerWitnessNotCurrent", domain="isolated"}', value: 1}
          - {labels: '{alertname="BwbrokerBackupOld", domain="neglected"}', value: 1}
          - {labels: '{alertname="BwbrokerBackupLeavingWindow", domain="busy"}', value: 1}
          - {labels: '{alertname="BwbrokerDomainSuspended", domain="restored"}', value: 1}
          - {labels: '{alertname="BwbrokerDomainRecoveryIncomplete", domain="restored"}', value: 1}
          - {labels: '{alertname="BwbrokerOldHold", domain="stalled"}', value: 1}
          - {labels: '{alertname="BwbrokerNoLeader", domain="leaderless"}', value: 1}
          - {labels: '{alertname="BwbrokerNoLeader", domain="down"}', value: 1}
          - {labels: '{alertname="BwbrokerNodeDown", domain="down"}', value: 1}
          - {labels: '{alertname="BwbrokerNodeIsolated", domain="stalled"}', value: 1}
          - {labels: '{alertname="BwbrokerNeighbourUnreachable", domain="isolated"}', value: 1}
          - {labels: '{alertname="BwbrokerNodeRecovering", domain="recovering"}', value: 1}
          - {labels: '{alertname="BwbrokerLiveReservationsNearLimit", domain="full"}', value: 1}
          - {labels: '{alertname="BwbrokerDiskFilling", domain="restored"}', value: 1}
          - {labels: '{alertname="BwbrokerDiskShedding", domain="restored"}', value: 1}
          - {labels: '{alertname="BwbrokerCertificateExpiring", domain="expiring"}', value: 1}
          - {labels: '{alertname="BwbrokerLinkNearlyFull", domain="cut"}', value: 1}
          - {labels: '{alertname="BwbrokerLinkDown", domain="cut"}', value: 1}
          - {labels: '{alertname="BwbrokerActiveFeedsImpaired", domain="cut"}', value: 1}
          - {labels: '{alertname="BwbrokerScheduledFeedsImpaired", domain="cut"}', value: 1}
