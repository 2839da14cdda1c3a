version: "2"
run:
  allow-parallel-runners: true
linters:
  default: standard
  enable: [bodyclose, depguard, errorlint, exhaustive, forbidigo, nolintlint, revive]
  settings:
    exhaustive:
      default-signifies-exhaustive: true
    forbidigo:
      forbid: [{ pattern: '\.RawSyscall', msg: a raw system call that blocks stops the whole process }]
    nolintlint:
      require-explanation: true
      require-specific: true
    errcheck:
      # A failed write to a terminal has nowhere to be reported.
      exclude-functions: [fmt.Fprint, fmt.Fprintf, fmt.Fprintln]
    depguard:
      rules:
        pure-packages:
          list-mode: lax
          files:
            - "**/internal/format/**"
            - "**/client/identity/*.go"
            - "**/client/report/*.go"
            - "**/internal/transfer/schedule/*.go"
            - "**/internal/transfer/renewal/*.go"
            - "**/internal/server/pacing/*.go"
            - "**/internal/consensus/epoch/*.go"
            - "**/internal/storage/placement/*.go"
            - "**/internal/audit/audit/*.go"
            - "**/internal/storage/repair/*.go"
            - "!$test"
          allow: [net/netip, net/url]
          deny:
            - { pkg: net, desc: formats and state machines use no network }
            - { pkg: os, desc: formats and state machines use no disk }
        product:
          list-mode: lax
          files:
            - "!**/internal/testing/**"
            - "!**/cmd/mirrormesh-testnet/**"
            - "!**/benchmarks/**"
            - "!**/test/**"
            - "!$test"
          deny:
            - { pkg: github.com/auditable-mirror-mesh/mirrormesh/internal/testing, desc: never linked into the product }
        base:
          list-mode: lax
          files: ["**/internal/base/**", "!$test", "!**/*test/*.go"]
          deny: [{ pkg: github.com/auditable-mirror-mesh/mirrormesh/, desc: see internal/base/doc.go }]
          allow:
            - github.com/auditable-mirror-mesh/mirrormesh/internal/base
        format:
          list-mode: lax
          files: ["**/internal/format/**", "!$test", "!**/*test/*.go"]
          deny: [{ pkg: github.com/auditable-mirror-mesh/mirrormesh/, desc: see internal/format/doc.go }]
          allow:
            - github.com/auditable-mirror-mesh/mirrormesh/internal/format
            - github.com/auditable-mirror-mesh/mirrormesh/client/identity
            - github.com/auditable-mirror-mesh/mirrormesh/client/report
            - github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile
        peer:
          list-mode: lax
          files: ["**/internal/peer/**", "!$test", "!**/*test/*.go"]
          deny: [{ pkg: github.com/auditable-mirror-mesh/mirrormesh/, desc: see internal/peer/doc.go }]
          allow:
            - github.com/auditable-mirror-mesh/mirrormesh/internal/peer
            - github.com/auditable-mirror-mesh/mirrormesh/internal/base
            - github.com/auditable-mirror-mesh/mirrormesh/internal/format
            - github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger
            - github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement
        consensus:
          list-mode: lax
          files: ["**/internal/consensus/**", "!$test", "!**/*test/*.go"]
          deny: [{ pkg: github.com/auditable-mirror-mesh/mirrormesh/, desc: see internal/consensus/doc.go }]
          allow:
            - github.com/auditable-mirror-mesh/mirrormesh/internal/consensus
            - github.com/auditable-mirror-mesh/mirrormesh/internal/base
            - github.com/auditable-mirror-mesh/mirrormesh/internal/format
            - github.com/auditable-mirror-mesh/mirrormesh/internal/peer
        transfer:
          list-mode: lax
          files: ["**/internal/transfer/**", "!$test", "!**/*test/*.go"]
          deny: [{ pkg: github.com/auditable-mirror-mesh/mirrormesh/, desc: see internal/transfer/doc.go }]
          allow:
            - github.com/auditable-mirror-mesh/mirrormesh/internal/transfer
            - github.com/auditable-mirror-mesh/mirrormesh/internal/base
            - github.com/auditable-mirror-mesh/mirrormesh/internal/format
            - github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement
        audit:
          list-mode: lax
          files: ["**/internal/audit/**", "!$test", "!**/*test/*.go"]
          deny: [{ pkg: github.com/auditable-mirror-mesh/mirrormesh/, desc: see internal/audit/doc.go }]
          allow:
            - github.com/auditable-mirror-mesh/mirrormesh/internal/audit
            - github.com/auditable-mirror-mesh/mirrormesh/internal/base
            - github.com/auditable-mirror-mesh/mirrormesh/internal/format
            - github.com/auditable-mirror-mesh/mirrormesh/internal/peer
            - github.com/auditable-mirror-mesh/mirrormesh/internal/consensus
            - github.com/auditable-mirror-mesh/mirrormesh/internal/transfer
            - github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement
        storage:
          list-mode: lax
          files: ["**/internal/storage/**", "!$test", "!**/*test/*.go"]
          deny: [{ pkg: github.com/auditable-mirror-mesh/mirrormesh/, desc: see internal/storage/doc.go }]
          allow:
            - github.com/auditable-mirror-mesh/mirrormesh/internal/storage
            - github.com/auditable-mirror-mesh/mirrormesh/internal/base
            - github.com/auditable-mirror-mesh/mirrormesh/internal/format
            - github.com/auditable-mirror-mesh/mirrormesh/internal/consensus
            - github.com/auditable-mirror-mesh/mirrormesh/internal/transfer
            - github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit
        client:
          list-mode: lax
          files: ["**/internal/client/**", "!$test"]
          deny: [{ pkg: github.com/auditable-mirror-mesh/mirrormesh/, desc: see internal/client/doc.go }]
          allow:
            - github.com/auditable-mirror-mesh/mirrormesh/internal/client
            - github.com/auditable-mirror-mesh/mirrormesh/internal/base
            - github.com/auditable-mirror-mesh/mirrormesh/internal/format
            - github.com/auditable-mirror-mesh/mirrormesh/internal/consensus
            - github.com/auditable-mirror-mesh/mirrormesh/internal/transfer
            - github.com/auditable-mirror-mesh/mirrormesh/internal/audit
            - github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement
            - github.com/auditable-mirror-mesh/mirrormesh/client/identity
            - github.com/auditable-mirror-mesh/mirrormesh/client/model
            - github.com/auditable-mirror-mesh/mirrormesh/client/report
        server:
          list-mode: lax
          files: ["**/internal/server/**", "!$test", "!**/*test/*.go"]
          deny: [{ pkg: github.com/auditable-mirror-mesh/mirrormesh/, desc: see internal/server/doc.go }]
          allow:
            - github.com/auditable-mirror-mesh/mirrormesh/internal/server
            - github.com/auditable-mirror-mesh/mirrormesh/internal/base
            - github.com/auditable-mirror-mesh/mirrormesh/internal/format
            - github.com/auditable-mirror-mesh/mirrormesh/internal/peer
            - github.com/auditable-mirror-mesh/mirrormesh/internal/consensus
            - github.com/auditable-mirror-mesh/mirrormesh/internal/transfer
            - github.com/auditable-mirror-mesh/mirrormesh/internal/audit
            - github.com/auditable-mirror-mesh/mirrormesh/internal/storage
            - github.com/auditable-mirror-mesh/mirrormesh/client
            - github.com/auditable-mirror-mesh/mirrormesh/docs/manual
        cli:
          list-mode: lax
          files: ["**/internal/cli/**", "!$test", "!**/*test/*.go"]
          deny: [{ pkg: github.com/auditable-mirror-mesh/mirrormesh/, desc: see internal/cli/doc.go }]
          allow:
            - github.com/auditable-mirror-mesh/mirrormesh/internal/cli
            - github.com/auditable-mirror-mesh/mirrormesh/internal/base
            - github.com/auditable-mirror-mesh/mirrormesh/internal/format
            - github.com/auditable-mirror-mesh/mirrormesh/internal/consensus
            - github.com/auditable-mirror-mesh/mirrormesh/internal/transfer
            - github.com/auditable-mirror-mesh/mirrormesh/internal/audit
            - github.com/auditable-mirror-mesh/mirrormesh/internal/storage
            - github.com/auditable-mirror-mesh/mirrormesh/internal/server
            - github.com/auditable-mirror-mesh/mirrormesh/client
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
formatters:
  enable: [gofmt]
