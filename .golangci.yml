version: "2"
linters:
  enable: [errorlint, forbidigo, misspell, unconvert, nolintlint]
  settings:
    forbidigo:
      forbid:
        - pattern: '^time\.Now$|[rR]untime\.GetWallTime$'
          msg: one machine's clock may be wrong; use the clamped time, the data's timestamps or a monotonic clock
  exclusions:
    presets: [std-error-handling]
    rules:
      # The rule on wall clocks covers the nodes and their tasks.
      - linters: [forbidigo]
        path-except: 'internal/(node|partition|txn|storage|cluster|server|admin/backup|admin/unsaferecovery)/'
      - linters: [forbidigo]
        path: '_test\.go$|/servicetest/'
      # The source of the clamped time, and the phase of pings.
      - linters: [forbidigo]
        path: 'internal/(server/runtime|node/node)\.go$'
      # Durations, for which time.Now has a monotonic reading, and the labels of statistics and backups.
      - linters: [forbidigo]
        path: 'internal/(server/(activity|conflict|disk|drain|gate)|admin/backup/create)\.go$'
      # Numbers that only have to differ from earlier ones, or that a stored number corrects.
      - linters: [forbidigo]
        path: 'internal/(node/membership|partition/replica_store|server/server|txn/cut/batch)\.go$'
      # Bounds on the start times of clients' transaction IDs, which no clamp covers.
      - linters: [forbidigo]
        path: 'internal/(partition/unsafe_recovery|txn/records/(foreign|copy_age)|txn/cleanup/cleanup|admin/backup/restore)\.go$'
formatters:
  enable: [gofmt]
