# Prometheus alert rules for keepers. docs/monitoring.md says how to load them, and what to do about each.
# They expect the keepers to be scraped as the job "skein-keeper".
groups:
  - name: skein-keeper-health
    rules:
      - alert: SkeinKeeperDown
        expr: up{job="skein-keeper"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer. If a second keeper of its channels fails, they keep no messages."
      - alert: SkeinKeeperStuck
        expr: skein_keeper_seats_stuck > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} waits for the operator, since kept messages may be lost. Run skein fleet status."
      - alert: SkeinKeeperDiskFailing
        expr: skein_disk_failing{job="skein-keeper"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full or failing."
      - alert: SkeinKeeperNotReady
        expr: skein_keeper_seats_ready < skein_keeper_seats
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not count for some of its channels. It is refilling, or cannot reach its siblings."
      - alert: SkeinKeeperSiblingSilent
        expr: skein_keeper_silent_keepers > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot hear {{ $value }} other keepers."
      - alert: SkeinKeeperChannelsBroken
        expr: skein_keeper_channels_broken > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} damaged channels that it has not mended."
      - alert: SkeinKeeperChannelsFull
        expr: skein_keeper_channels_full > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} channels on {{ $labels.instance }} take no more messages, for a quota or a revoked account."
  - name: skein-keeper-delays
    rules:
      - alert: SkeinKeeperWakesSlow
        expr: histogram_quantile(0.99, rate(skein_keeper_wake_seconds_bucket[5m])) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "One look in a hundred takes {{ $value | humanizeDuration }} on {{ $labels.instance }}."
      - alert: SkeinKeeperSendsSlow
        expr: histogram_quantile(0.99, rate(skein_keeper_send_seconds_bucket[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "One deposit in a hundred takes {{ $value | humanizeDuration }} on {{ $labels.instance }}. Compare its queue with its commits."
      - alert: SkeinKeeperCatchUpsSlow
        expr: histogram_quantile(0.99, rate(skein_keeper_catch_up_seconds_bucket[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "One request for history in a hundred waits {{ $value | humanizeDuration }} on {{ $labels.instance }}."
      - alert: SkeinKeeperDiskSlow
        expr: histogram_quantile(0.99, rate(skein_keeper_commit_seconds_bucket[5m])) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "One commit in a hundred takes {{ $value | humanizeDuration }} on {{ $labels.instance }}."
      - alert: SkeinKeeperOverloaded
        expr: rate(skein_keeper_turned_away_total[5m]) > 10
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} turns away {{ $value | humanize }} calls and packets a second. The fleet needs more keepers."
      - alert: SkeinKeeperPushesSlow
        expr: histogram_quantile(0.9, rate(skein_keeper_push_seconds_bucket[5m])) > 2.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The gateway takes {{ $value | humanizeDuration }} for one in ten of the pushes of {{ $labels.instance }}."
      - alert: SkeinKeeperPushesFailing
        expr: rate(skein_keeper_pushes_put_off_total[5m]) + rate(skein_keeper_pushes_gone_total[5m]) > rate(skein_keeper_pushes_total[5m])
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Most pushes of {{ $labels.instance }} fail. Check the gateway's address, token and limits."
