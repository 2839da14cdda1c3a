VERSION ?= $(shell git describe --tags --always --dirty 2>/dev/null || echo development)
PACKAGES ?= ./...
FUZZ_TIME ?= 10s
GOLANGCI_LINT := .tools/golangci-lint

.PHONY: build format lint test fuzz demo check clean

build:
	CGO_ENABLED=0 go build -trimpath -ldflags '-X main.version=$(VERSION)' -o bin/ ./cmd/...

demo: build
	bin/mirrormesh-testnet demo $(DEMO_FLAGS)

test: build
	go test -race -shuffle=on -timeout 60m $(PACKAGES)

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
			go test -run '^$$' -fuzz "^$$target$$" -fuzztime $(FUZZ_TIME) $$package; \
		done; \
	done

check: lint test
	go mod tidy -diff

clean:
	rm -rf bin dist .tools
