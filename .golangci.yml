version: "2"
run:
  allow-parallel-runners: true
linters:
  default: standard
  enable: [bodyclose, depguard, errorlint, exhaustive, nolintlint, revive]
  settings:
    exhaustive:
      default-signifies-exhaustive: true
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
            - "**/internal/signing/*.go"
            - "**/internal/content/*.go"
            - "**/internal/manifest/*.go"
            - "**/internal/membership/*.go"
            - "**/internal/certificate/*.go"
            - "**/internal/attestation/*.go"
            - "**/internal/challenge/*.go"
            - "**/internal/evidence/*.go"
            - "**/internal/changeset/*.go"
            - "**/internal/epoch/*.go"
            - "**/internal/placement/*.go"
            - "**/internal/audit/*.go"
            - "**/internal/repair/*.go"
            - "!$test"
          allow: [net/netip, net/url]
          deny:
            - { pkg: net, desc: formats and state machines use no network }
            - { pkg: os, desc: formats and state machines use no disk }
        product:
          list-mode: lax
          files:
            - "!**/internal/testnet/**"
            - "!**/internal/byzantine/**"
            - "!**/internal/simulation/**"
            - "!**/internal/history/**"
            - "!**/cmd/mirrormesh-testnet/**"
            - "!**/benchmarks/**"
            - "!**/test/**"
            - "!$test"
          deny:
            - { pkg: github.com/auditable-mirror-mesh/mirrormesh/internal/testnet, desc: never linked into the product }
            - { pkg: github.com/auditable-mirror-mesh/mirrormesh/internal/byzantine, desc: never linked into the product }
            - { pkg: github.com/auditable-mirror-mesh/mirrormesh/internal/simulation, desc: never linked into the product }
            - { pkg: github.com/auditable-mirror-mesh/mirrormesh/internal/history, desc: never linked into the product }
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
formatters:
  enable: [gofmt]
