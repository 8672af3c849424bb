# Alerts for a Loft cluster that is scraped as the job `loft`. `page` needs a person now; `ticket` can wait a day.
groups:
  - name: loft
    rules:
      - alert: LoftSiteCannotSave
        # A server only serves while it is in touch with a majority of its site.
        expr: |
          group by (site) (last_over_time(loft_node_info{role="server"}[6h]))
            unless group by (site) (loft_node_info{role="server"} and on (instance) loft_serving == 1)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "No server at site {{ $labels.site }} takes edits. Its users' edits stay unsaved."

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

      - alert: LoftNoArbiter
        expr: max(loft_arbiter) == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "No server is the arbiter, so verdicts, releases and changes to users wait."

      - alert: LoftSettlementStalled
        expr: min(loft_unsettled_seconds) > 300
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Settlement is minutes behind: a site is cut off. After an hour settlement goes on without it."

      - alert: LoftSlowDisk
        expr: histogram_quantile(0.99, rate(loft_work_seconds_bucket{lane="log"}[5m])) > 0.1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} takes over 100 ms to sync its log, which delays saving."

      - alert: LoftDiskTrouble
        expr: increase(loft_incidents_total{kind=~"disk_failed|forced_trim|rebased"}[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.kind }}: its disk failed, or its budget is too small."

      - alert: LoftClientForked
        expr: sum(increase(loft_incidents_total{kind=~"forked|mended"}[1h])) > 0
        labels: { severity: ticket }
        annotations:
          summary: "A client sent different edits under one number. It is mended, and `loft status` names the user."
