# Alerts for a Loft cluster that is scraped as the job `loft`. `page` needs a person now; `ticket` can wait a day.
# Discovery gives each node the label `layout`, and drops the nodes of a layout that has come to rest.
groups:
  - name: loft
    rules:
      - alert: LoftSiteCannotSave
        # A server only serves while it is in touch with a majority of its site.
        expr: |
          group by (layout, site) (last_over_time(loft_node_info{role="server"}[6h])) and on (layout) (loft_node_info or up{job="loft", layout=""})
            unless group by (layout, site) (loft_node_info{role="server"} and on (instance) loft_serving == 1)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "No server at site {{ $labels.site }} takes edits. Its users save at another site, if they reach one."

      - alert: LoftNodesLongGone
        # The rule above forgets a site that has been silent for long, since its servers' labels are gone.
        expr: count(up{job="loft", layout=""} == 0 unless on (instance) last_over_time(loft_node_info[6h])) >= 2
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Several nodes have not answered for six hours. `loft status` says whether every site saves."

      - alert: LoftNodeDown
        expr: up{job="loft"} == 0 or loft_serving == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} does not serve. `loft status` says why."

      - alert: LoftNotCaughtUp
        expr: loft_caught_up == 0 or loft_releases_missing > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} lacks releases, history or past edits. Touch no other server's disk."

      - alert: LoftLineFull
        expr: max by (from, to) (avg_over_time(loft_line_full[5m])) > 0.5
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "The line from site {{ $labels.from }} to {{ $labels.to }} is full, so edits take longer to cross."

      - alert: LoftSiteBehind
        expr: max by (from, to) (loft_site_behind_seconds) > 10
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "Site {{ $labels.to }} is {{ $value | humanizeDuration }} behind {{ $labels.from }}. `loft status` says whether a line is full or cut."

      - alert: LoftNoArbiter
        expr: max by (layout) (loft_arbiter) == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "No server is the arbiter, so verdicts, releases and changes to users wait."

      - alert: LoftSettlementStalled
        expr: max by (layout) (loft_unsettled_seconds) > 300 or max by (layout) (min_over_time(loft_settlement_waits[5m])) == 1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Settlement is minutes behind, and syncs, exports and releases wait with it. `loft status` says for what."

      - alert: LoftLayoutDamaged
        expr: loft_damaged == 1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has a live layout unlike its settled one, and cannot mend it. Stop that server."

      - alert: LoftRegisterSplit
        expr: loft_register_split == 1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "The servers of {{ $labels.instance }}'s layout disagree about its releases or users. `loft status` says which, and what to do."

      - alert: LoftSlowDisk
        expr: histogram_quantile(0.99, rate(loft_work_seconds_bucket{lane="log"}[5m])) > 0.1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} takes over 100 ms to sync its log, which delays saving."

      - alert: LoftDiskTrouble
        expr: increase(loft_incidents_total{kind=~"disk_failed|rebased"}[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.kind }}: its disk failed, or past edits were given up on."

      - alert: LoftDiskAiling
        expr: loft_disk_ailing == 1
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} takes seconds to sync, or its temporary folder is full. `loft status` says which."

      - alert: LoftWorkerStuck
        expr: loft_stuck_workers > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "A worker of {{ $labels.instance }} has been on one job for minutes. `loft status` says which. Restart the server if it does not end."

      - alert: LoftOverBudget
        expr: loft_over_budget == 1
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is past its disk budget, as when settlement waits. See that its disk has room."

      - alert: LoftRoomRunningOut
        expr: loft_room_left_seconds < 12 * 3600
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "While settlement waits, {{ $labels.instance }} has room for {{ $value | humanizeDuration }} more. End the wait, or add space."

      - alert: LoftUnseenFilling
        expr: max by (layout) (loft_unseen_fullness) >= 0.5
        labels: { severity: page }
        annotations:
          summary: "Unseen edits take half of their room, past which they are not saved. Bring their site back, or abandon it."

      - alert: LoftCertificateExpiring
        expr: loft_certificate_expiring == 1
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has a certificate that expires within 14 days. Nothing can connect after that."

      - alert: LoftClientForked
        expr: sum by (layout) (increase(loft_incidents_total{kind=~"forked|mended"}[1h])) > 0
        labels: { severity: ticket }
        annotations:
          summary: "A client sent different edits under one number. It is mended, and `loft status` names the user."

      - alert: LoftMachinesSilent
        expr: count by (site) (max by (site, machine) (loft_machine_reports) == 0)
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Machines at site {{ $labels.site }} do not report, and still have servers. See `loft machine list`."

      - alert: LoftSiteSilent
        expr: max by (site) (loft_machine_reports) == 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "No machine at site {{ $labels.site }} reports. It is down or cut off."

      - alert: LoftMachineFull
        expr: max by (machine, resource) (loft_machine_used_ratio) > 0.9
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.machine }} is running out of {{ $labels.resource }}. Join another machine at its site."

      - alert: LoftPlacingStuck
        expr: max by (layout) (loft_layout_placing) == 1
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.layout }} has been half created or half moved for long. See `loft status --layout`."

      - alert: LoftTooFewRacks
        expr: count by (site) (max by (site, layout) (loft_layout_crowded_racks) > 0)
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "One rack's death would stop sync at site {{ $labels.site }}. It needs machines in three racks."

      - alert: LoftServersUnchecked
        expr: max by (layout) (loft_layout_unchecked_servers) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "Resting servers of {{ $labels.layout }} may have lost their folders. Touch no other machine's disk."

      - alert: LoftServersMissing
        expr: max by (layout) (loft_layout_missing_servers) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Sync, exports and releases of {{ $labels.layout }} wait for a replaced server. See `loft status`."
