# promtool test rules packaging/prometheus/alerts-test.yml
rule_files: [alerts.yml]
tests:
  - name: a site fails while the other keeps a server
    interval: 1m
    input_series:
      - { series: 'loft_node_info{instance="a1",site="a",role="server"}', values: 1x20 }
      - { series: 'loft_node_info{instance="a2",site="a",role="server"}', values: 1x20 }
      - { series: 'loft_node_info{instance="b1",site="b",role="server"}', values: 1x4 stale }
      - { series: 'loft_serving{instance="a1"}', values: 1x20 }
      - { series: 'loft_serving{instance="a2"}', values: 1x4 0x15 }
      - { series: 'loft_serving{instance="b1"}', values: 1x4 stale }
      - { series: 'loft_arbiter{instance="a1"}', values: 1x4 0x15 }
    alert_rule_test:
      - { eval_time: 4m, alertname: LoftSiteCannotSave }
      - { eval_time: 4m, alertname: LoftNoArbiter }
      - eval_time: 20m
        alertname: LoftSiteCannotSave
        exp_alerts:
          - exp_labels: { severity: page, site: b }
            exp_annotations: { summary: "No server at site b takes edits. Its users save at another site, if they reach one." }
      - eval_time: 20m
        alertname: LoftNodeDown
        exp_alerts:
          - exp_labels: { severity: ticket, instance: a2 }
            exp_annotations: { summary: "a2 does not serve. `loft status` says why." }
      - eval_time: 20m
        alertname: LoftNoArbiter
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "No server is the arbiter, so verdicts, releases and changes to users wait." }
  - name: a line is too thin one way
    interval: 1m
    input_series:
      - { series: 'loft_line_full{instance="a1",from="a",to="b"}', values: 0x4 1x20 0 1x20 }
      - { series: 'loft_line_full{instance="b1",from="b",to="a"}', values: 0x20 1 0x24 }
      - { series: 'loft_site_behind_seconds{instance="a1",from="a",to="b"}', values: 0x4 90x41 }
      - { series: 'loft_site_behind_seconds{instance="b1",from="b",to="a"}', values: 0.2x46 }
    alert_rule_test:
      - eval_time: 45m
        alertname: LoftLineFull
        exp_alerts:
          - exp_labels: { severity: ticket, from: a, to: b }
            exp_annotations: { summary: "The line from site a to b is full, so edits take longer to cross." }
      - eval_time: 45m
        alertname: LoftSiteBehind
        exp_alerts:
          - exp_labels: { severity: page, from: a, to: b }
            exp_annotations: { summary: "Site b is 1m 30s behind a. `loft status` says whether a line is full or cut." }
  - name: a quiet site is cut off, a server lacks a release, and two have long been silent
    interval: 1m
    input_series:
      - { series: 'loft_unsettled_seconds{instance="a1"}', values: 0+60x20 }
      - { series: 'loft_unsettled_seconds{instance="c1"}', values: 0x20 }
      - { series: 'loft_caught_up{instance="a1"}', values: 0x20 }
      - { series: 'up{job="loft",instance="b1"}', values: 0x20 }
      - { series: 'up{job="loft",instance="b2"}', values: 0x20 }
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="LoftNodeDown"}', value: 1 }
          - { labels: '{alertname="LoftNodesLongGone"}', value: 1 }
          - { labels: '{alertname="LoftNotCaughtUp"}', value: 1 }
          - { labels: '{alertname="LoftSettlementStalled"}', value: 1 }
  - name: a worker is stuck
    interval: 1m
    input_series:
      - { series: 'loft_stuck_workers{instance="a1"}', values: 1x5 }
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="LoftWorkerStuck"}', value: 1 }

  - name: a disk ails while nobody edits
    interval: 1m
    input_series:
      - { series: 'loft_disk_ailing{instance="a1"}', values: 1x5 }
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="LoftDiskAiling"}', value: 1 }

  - name: a layout comes to rest, another loses its arbiter, and a machine is silent
    interval: 1m
    input_series:
      - { series: 'up{job="loft",layout="old",instance="old/a1"}', values: 1x4 0 stale }
      - { series: 'loft_node_info{layout="old",instance="old/a1",site="a",role="server"}', values: 1x4 stale }
      - { series: 'loft_serving{layout="old",instance="old/a1"}', values: 1x4 stale }
      - { series: 'loft_arbiter{layout="main",instance="main/a1"}', values: 1x20 }
      - { series: 'loft_arbiter{layout="new",instance="new/a1"}', values: 0x20 }
      - { series: 'loft_machine_reports{machine="a1",site="a"}', values: 1x20 }
      - { series: 'loft_machine_reports{machine="a2",site="a"}', values: 0x20 }
    alert_rule_test:
      - { eval_time: 20m, alertname: LoftSiteCannotSave }
      - { eval_time: 20m, alertname: LoftSiteSilent }
      - eval_time: 20m
        alertname: LoftNoArbiter
        exp_alerts:
          - exp_labels: { severity: page, layout: new }
            exp_annotations: { summary: "No server is the arbiter, so verdicts, releases and changes to users wait." }
      - eval_time: 20m
        alertname: LoftMachinesSilent
        exp_alerts:
          - exp_labels: { severity: ticket, site: a }
            exp_annotations: { summary: "Machines at site a do not report, and still have servers. See `loft machine list`." }

  - name: one site's servers move apart, and another has too few racks
    interval: 1m
    input_series:
      - { series: 'loft_layout_crowded_racks{layout="main",site="a"}', values: 1x10 stale }
      - { series: 'loft_layout_crowded_racks{layout="main",site="b"}', values: 1x40 }
      - { series: 'loft_layout_crowded_racks{layout="hull",site="b"}', values: 1x40 }
    alert_rule_test:
      - { eval_time: 10m, alertname: LoftTooFewRacks }
      - eval_time: 40m
        alertname: LoftTooFewRacks
        exp_alerts:
          - exp_labels: { severity: ticket, site: b }
            exp_annotations: { summary: "One rack's death would stop sync at site b. It needs machines in three racks." }

  - name: unseen edits fill their room
    interval: 1m
    input_series:
      - { series: 'loft_unseen_fullness{layout="main",instance="main/a1"}', values: 0+0.1x6 }
    alert_rule_test:
      - { eval_time: 4m, alertname: LoftUnseenFilling }
      - eval_time: 6m
        alertname: LoftUnseenFilling
        exp_alerts:
          - exp_labels: { severity: page, layout: main }
            exp_annotations: { summary: "Unseen edits take half of their room, past which they are not saved. Bring their site back, or abandon it." }
