version: "2"

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - forbidigo
    - gocritic
    - intrange
    - misspell
    - nilerr
    - nolintlint
    - revive
    - unconvert
    - unparam
    - usestdlibvars
    - wastedassign
  settings:
    depguard:
      rules:
        # One rule for each row of the directory table in docs/architecture.md, which imports only the rows below it.
        member-layer:
          files: ["**/internal/member/**", "!$test"]
          deny:
            - pkg: github.com/nilvane/tailrace/internal/dev
            - pkg: github.com/nilvane/tailrace/internal/proxy
            - pkg: github.com/nilvane/tailrace/internal/ops
        ops-layer:
          files: ["**/internal/ops/**", "!$test"]
          deny:
            - pkg: github.com/nilvane/tailrace/internal/dev
            - pkg: github.com/nilvane/tailrace/internal/proxy
            - pkg: github.com/nilvane/tailrace/internal/member
        proxy-layer:
          files: ["**/internal/proxy/**", "!$test"]
          deny:
            - pkg: github.com/nilvane/tailrace/internal/dev
            - pkg: github.com/nilvane/tailrace/internal/member
            - pkg: github.com/nilvane/tailrace/internal/ops
        api-layer:
          files: ["**/internal/api/**", "!$test"]
          deny:
            - pkg: github.com/nilvane/tailrace/internal/dev
            - pkg: github.com/nilvane/tailrace/internal/proxy
            - pkg: github.com/nilvane/tailrace/internal/member
            - pkg: github.com/nilvane/tailrace/internal/ops
        replica-layer:
          files: ["**/internal/replica/**", "!$test"]
          deny:
            - pkg: github.com/nilvane/tailrace/internal/dev
            - pkg: github.com/nilvane/tailrace/internal/proxy
            - pkg: github.com/nilvane/tailrace/internal/member
            - pkg: github.com/nilvane/tailrace/internal/ops
            - pkg: github.com/nilvane/tailrace/internal/api
        log-layer:
          files: ["**/internal/log/**", "!$test"]
          deny:
            - pkg: github.com/nilvane/tailrace/internal/dev
            - pkg: github.com/nilvane/tailrace/internal/proxy
            - pkg: github.com/nilvane/tailrace/internal/member
            - pkg: github.com/nilvane/tailrace/internal/ops
            - pkg: github.com/nilvane/tailrace/internal/api
            - pkg: github.com/nilvane/tailrace/internal/replica
        cluster-layer:
          files: ["**/internal/cluster/**", "!$test"]
          deny:
            - pkg: github.com/nilvane/tailrace/internal/dev
            - pkg: github.com/nilvane/tailrace/internal/proxy
            - pkg: github.com/nilvane/tailrace/internal/member
            - pkg: github.com/nilvane/tailrace/internal/ops
            - pkg: github.com/nilvane/tailrace/internal/api
            - pkg: github.com/nilvane/tailrace/internal/replica
            - pkg: github.com/nilvane/tailrace/internal/log
        state-layer:
          files: ["**/internal/state/**", "!$test"]
          deny:
            - pkg: github.com/nilvane/tailrace/internal/dev
            - pkg: github.com/nilvane/tailrace/internal/proxy
            - pkg: github.com/nilvane/tailrace/internal/member
            - pkg: github.com/nilvane/tailrace/internal/ops
            - pkg: github.com/nilvane/tailrace/internal/api
            - pkg: github.com/nilvane/tailrace/internal/replica
            - pkg: github.com/nilvane/tailrace/internal/log
            - pkg: github.com/nilvane/tailrace/internal/cluster
        objectstore-layer:
          files: ["**/internal/objectstore/**", "!$test"]
          deny:
            - pkg: github.com/nilvane/tailrace/internal/dev
            - pkg: github.com/nilvane/tailrace/internal/proxy
            - pkg: github.com/nilvane/tailrace/internal/member
            - pkg: github.com/nilvane/tailrace/internal/ops
            - pkg: github.com/nilvane/tailrace/internal/api
            - pkg: github.com/nilvane/tailrace/internal/replica
            - pkg: github.com/nilvane/tailrace/internal/log
            - pkg: github.com/nilvane/tailrace/internal/cluster
            - pkg: github.com/nilvane/tailrace/internal/state
        base-layer:
          files: ["**/internal/base/**", "!$test"]
          deny:
            - pkg: github.com/nilvane/tailrace/internal/dev
            - pkg: github.com/nilvane/tailrace/internal/proxy
            - pkg: github.com/nilvane/tailrace/internal/member
            - pkg: github.com/nilvane/tailrace/internal/ops
            - pkg: github.com/nilvane/tailrace/internal/api
            - pkg: github.com/nilvane/tailrace/internal/replica
            - pkg: github.com/nilvane/tailrace/internal/log
            - pkg: github.com/nilvane/tailrace/internal/cluster
            - pkg: github.com/nilvane/tailrace/internal/state
            - pkg: github.com/nilvane/tailrace/internal/objectstore
        log-is-opaque:
          files: ["**/internal/log/**"]
          deny:
            - pkg: go.etcd.io/
              desc: the log orders opaque records
            - pkg: github.com/nilvane/tailrace/internal/state$
              desc: replica joins the log to the state
        state-is-pure:
          files: ["**/internal/state/**"]
          deny:
            - pkg: github.com/nilvane/tailrace/internal/log$
              desc: replica joins the log to the state
            - pkg: github.com/nilvane/tailrace/internal/objectstore$
              desc: apply is a pure function of the log
            - pkg: github.com/nilvane/tailrace/internal/base/scheduler$
              desc: apply is a pure function of the log
        public-client:
          files: ["**/client/*.go", "!$test"]
          deny:
            - pkg: github.com/nilvane/tailrace/
              desc: programs that use the client do not link the server
        product:
          files: ["**/internal/**", "**/cmd/tailrace*/*.go", "**/client/*.go", "!$test", "!**/internal/{testing,state/command/commandtest}/**"]
          deny:
            - pkg: go.etcd.io/etcd/server/
            - pkg: go.etcd.io/raft/
            - pkg: github.com/nilvane/tailrace/internal/state/command/commandtest
            - pkg: github.com/nilvane/tailrace/internal/testing
            - pkg: github.com/nilvane/tailrace/tests/
            - pkg: github.com/anishathalye/porcupine
            - pkg: github.com/stretchr/testify
            - pkg: pgregory.net/rapid
            - pkg: testing
    # Applies only to the packages that the simulation runs: see the exclusion rules.
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$
          msg: take the time from a scheduler.Scheduler
        - pattern: ^context\.(With(Cancel|Timeout|Deadline)(Cause)?|AfterFunc)$
          msg: derive contexts through a scheduler.Scheduler
        - pattern: ^rand\.(N|U?[Ii]nt\w*|\w*Float(32|64)|Perm|Shuffle|Read|Reader|Text)$
          msg: draw random numbers from a scheduler.Scheduler
        - pattern: ^os\.(Create|Open|Read|Write|Mkdir|Remove|Rename|Stat|Lstat|Link|Symlink|Truncate|Ch|Copy|DirFS).*$|^vfs\.Default$
          msg: access files through the injected vfs.FS
  exclusions:
    presets:
      - std-error-handling
    rules:
      - linters: [forbidigo]
        path-except: ^internal/(base/(codec|keyrange|localfs)|log/(pacing/|probing/|retention/)?[^/]+$|objectstore/retry/|replica|state|testing/simulation)
      - linters: [forbidigo]
        path: _test\.go$|^internal/testing/simulation/(mutate|simulate)/

formatters:
  enable:
    - gofmt
    - goimports

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

run:
  build-tags:
    - clients
  allow-parallel-runners: true
