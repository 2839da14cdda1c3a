VERSION ?= $(shell git describe --tags --always --dirty 2>/dev/null || echo development)
PACKAGES ?= ./...
PREFIX ?= /usr/local
FUZZ_TIME ?= 10s
SOAK_DURATION ?= 62m
SOAK_OPERATORS ?= 68
SOAK_SERVERS ?= 272
SOAK_SEED ?= 1
SOAK_DIRECTORY ?= /var/tmp/mirrormesh-soak
# Single-goroutine bulk tests are built only without the race detector, which slows them tenfold.
UNRACED_PACKAGES = $(shell go list -f '{{.ImportPath}} {{.Dir}}' $(PACKAGES) | while read -r package directory; do \
	grep -qsE '^//go:build .*!race' "$$directory"/*_test.go && echo "$$package"; done)
# By default the race detector remaps the shadow memory of each allocation above 64 KiB. Every page of it then takes a copy-on-write
# fault, which interrupts all processors that run the test, so tests got slower with more cores. See journal/race-detector-page-faults.md.
test: export GORACE ?= clear_shadow_mmap_threshold=1099511627776 no_huge_pages_for_shadow=0
# Each name ends with a release and its latest format.
UPGRADE_TESTS := test-upgrade-3b09a2e-1 test-upgrade-420af68-2 test-upgrade-29ef398-3 test-upgrade-b6a80594-4
GOLANGCI_LINT := .tools/golangci-lint
ENVIRONMENT := .tools/environment

.PHONY: $(UPGRADE_TESTS) test-upgrades lint-python test-environment benchmark soak verifier simulate simulate-mutations install release update-golden build format lint test test-fast fuzz demo check clean

build:
	CGO_ENABLED=0 go build -trimpath -ldflags '-X main.version=$(VERSION)' -o bin/ ./cmd/...

install: build
	install -d $(DESTDIR)$(PREFIX)/bin
	install bin/mirrormesh bin/mirrormesh-testnet $(DESTDIR)$(PREFIX)/bin

release:
	rm -rf dist
	packaging/release.sh $(VERSION) dist

demo: build
	bin/mirrormesh-testnet demo $(DEMO_FLAGS)

test: build
	go test -race -shuffle=on -timeout 80m $(PACKAGES)
	$(if $(UNRACED_PACKAGES),go test -shuffle=on -timeout 80m $(UNRACED_PACKAGES))

# Omits the race detector and the tests that start server processes. It does not shuffle, so Go caches each package's result.
test-fast:
	go test -short $(PACKAGES)

# Upgrades a running mesh from each release, with the latest format of that release. It needs the Git history.
test-upgrades: $(UPGRADE_TESTS)

$(UPGRADE_TESTS): test-upgrade-%:
	go test ./test/compatibility -count=1 -timeout 30m -run Upgrade -release $(firstword $(subst -, ,$*)) -format $(lastword $(subst -, ,$*))

# Measures the table of docs/development/performance.md with its peers. benchmarks/run.sh lists the variables.
benchmark: build
	benchmarks/run.sh

# Checks the promises and the resources of a large mesh under load and faults. See docs/development/checking.md.
soak: build
	go test ./test/promises -run '^TestSoak$$' -count=1 -v -timeout 0 -accelerate 1 -binaries $(CURDIR)/bin -output $(abspath $(SOAK_DIRECTORY)) \
		-soak $(SOAK_DURATION) -operators $(SOAK_OPERATORS) -servers $(SOAK_SERVERS) -seed $(SOAK_SEED) $(SOAK_FLAGS)

# SEED=n replays one schedule with its trace; SCHEDULES=n and FIRST_SEED=n select a longer run.
simulate:
	go test ./internal/testing/simulation -run Schedules -count=1 -v -timeout 0

# Removes each safety rule in turn, and requires that the simulator finds a violation.
simulate-mutations:
	go test -tags mutation ./internal/testing/simulation -run Removed -v -timeout 0

verifier/node_modules: verifier/package-lock.json
	cd verifier && npm ci --no-audit --no-fund --ignore-scripts && touch node_modules

# Lints the independent JavaScript verifier, and runs it on the shared test vectors.
verifier: verifier/node_modules
	cd verifier && npm run lint && npm test

# Installs the Python clients and GDAL for the integration tests. It needs micromamba.
# It compares the content of test/environment.yml with the installed copy, since a checkout changes its modification time.
test-environment:
	@cmp -s test/environment.yml $(ENVIRONMENT)/environment.yml || { \
		micromamba $(if $(wildcard $(ENVIRONMENT)/conda-meta),install,create) --yes --quiet --prefix $(CURDIR)/$(ENVIRONMENT) --file test/environment.yml && \
		cp test/environment.yml $(ENVIRONMENT)/environment.yml; }

lint-python: test-environment
	$(ENVIRONMENT)/bin/ruff format --check --config python/pyproject.toml python packaging/wheel
	$(ENVIRONMENT)/bin/ruff check --config python/pyproject.toml python packaging/wheel
	$(ENVIRONMENT)/bin/mypy --config-file python/pyproject.toml python packaging/wheel

$(GOLANGCI_LINT): tools/go.mod
	go build -C tools -o ../$@ github.com/golangci/golangci-lint/v2/cmd/golangci-lint

lint: $(GOLANGCI_LINT)
	go vet $(PACKAGES)
	$(GOLANGCI_LINT) run $(PACKAGES)

format:
	gofmt -w .

# Runs every fuzz target for FUZZ_TIME.
fuzz:
	@set -e; for package in $$(go list $(PACKAGES)); do \
		for target in $$(go test -list '^Fuzz' $$package | grep '^Fuzz'); do \
			go test -run '^$$' -fuzz "^$$target$$" -fuzztime $(FUZZ_TIME) -fuzzminimizetime 10x $$package; \
		done; \
	done

update-golden:
	go test $$(go list -f '{{.ImportPath}} {{.TestImports}} {{.XTestImports}}' ./... | awk '/ .*internal\/testing\/golden/ {print $$1}') -update

check: lint test
	go mod tidy -diff

clean:
	rm -rf bin dist .tools
