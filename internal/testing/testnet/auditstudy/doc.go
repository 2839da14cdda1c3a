// Package auditstudy measures audits on a real test network under the default policy. Its tests
// take minutes, so they are behind a build tag:
//
//	make build && go test -tags study -v -timeout 1h ./internal/testing/testnet/auditstudy
package auditstudy
