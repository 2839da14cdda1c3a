# Prometheus alert rules for a mirrormesh server. Scrape /metrics on its admin listener, as job "mirrormesh".
groups:
  - name: mirrormesh
    rules:
      - alert: MirrormeshDown
        expr: up{job="mirrormesh"} == 0 or mirrormesh_server_state{state="stopped"} == 1
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "The server is down, or its data directory is missing. Run `mirrormesh doctor`."}
      - alert: MirrormeshExcluded
        expr: mirrormesh_server_state{state="excluded"} == 1
        labels: {severity: critical}
        annotations: {summary: "This server's key signed a false statement. Treat the machine as compromised."}
      - alert: MirrormeshRemoved
        expr: mirrormesh_server_state{state="removed"} == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "This server runs with a removed key. After a rotation, restart it with the new key."}
      - alert: MirrormeshNotVerified
        expr: mirrormesh_server_state{state=~"unverified|catching_up|not_admitted"} == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "This server gets no readers, and after 30 minutes its shards are reassigned. Run `mirrormesh doctor`."}
      - alert: MirrormeshEpochStalled
        expr: mirrormesh_epoch_age_seconds > 600
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "No epoch for 10 minutes, so nothing can be saved. `mirrormesh status` names the missing voters."}
      - alert: MirrormeshFilesAtRisk
        expr: mirrormesh_files_at_risk > 0
        for: 30m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} files have too few audited holders, and repair has not fixed it."}
      - alert: MirrormeshRepairSlow
        expr: mirrormesh_repair_oldest_seconds > 86400
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "A shard has been incomplete on this server for a day."}
      - alert: MirrormeshStorageFull
        expr: mirrormesh_storage_full == 1
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "The quota or the disk is full, so this server takes no new files."}
      - alert: MirrormeshDiskFailed
        expr: mirrormesh_storage_disk_state{state=~"offline|read-only"} == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A disk is missing, has failed or takes no writes. Run `mirrormesh doctor`."}
      - alert: MirrormeshHalted
        expr: mirrormesh_halted == 1
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "The server has halted because of another history or a recovery. Run `mirrormesh doctor`."}
      - alert: MirrormeshAnchorUnwritable
        expr: mirrormesh_anchor_write_failed == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The anchor file cannot be written, so this server neither votes nor stores a lock as a witness. Run `mirrormesh doctor`."}
      - alert: MirrormeshDamagedObjects
        expr: increase(mirrormesh_storage_damaged_objects_total[1d]) > 0
        labels: {severity: warning}
        annotations: {summary: "Stored files were damaged and are being fetched again. Check the disk."}
      - alert: MirrormeshMonthlyCapNearlyUsed
        expr: mirrormesh_bandwidth_monthly_used_bytes > 0.8 * mirrormesh_bandwidth_monthly_cap_bytes
        labels: {severity: warning}
        annotations: {summary: "Eight tenths of public.bytes_per_month are used. At nine tenths, readers are refused until the month ends."}
      - alert: MirrormeshClockSkew
        expr: abs(mirrormesh_clock_offset_seconds) > 30
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "The clock is {{ $value }} s from the other operators' median."}
      - alert: MirrormeshCertificateExpiring
        expr: mirrormesh_tls_certificate_expiry_timestamp_seconds - time() < 2 * 86400
        for: 1h
        labels: {severity: critical}
        annotations: {summary: "The public TLS certificate is missing or expires within two days."}
