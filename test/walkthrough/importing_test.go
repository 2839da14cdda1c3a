package walkthrough

import (
	"math/rand/v2"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testprogram"
)

// createImportedFiles has more keys than one page of a listing, and files on each side of the sizes that decide where a download is stored.
const createImportedFiles = `cp "$KEY" publisher.key; mkdir -p site/survey/many
echo 1,2 > site/survey/results.csv; : > site/survey/empty; echo x > 'site/survey/a b+c%é'
head -c 1500000 /dev/urandom > site/survey/medium; head -c 5000000 /dev/urandom > site/survey/large
find site -type f -exec touch -d 2020-01-01 {} +
`

// startSeaweedFS has no telemetry, and listens only on the machine's loopback address. Its own shutdown would take 10 s.
// It names sockets in /tmp after its gRPC ports, which are 10,000 above the others, so PORT differs between runs.
const startSeaweedFS = `mkdir weed; trap 'kill -9 $!; rm -f /tmp/seaweedfs-*-grpc-$((PORT / 10 + 1000))[0-3].sock' EXIT
	"$WEED" server -dir weed -ip 127.0.0.1 -master.telemetry=false -master.volumeSizeLimitMB 64 -volume.max 16 -s3 -s3.config s3.json -s3.port.iceberg 0 \
	-s3.port $PORT -master.port $((PORT + 1)) -volume.port $((PORT + 2)) -filer.port $((PORT + 3)) -filer.localSocket weed/filer.sock -s3.localSocket weed/s3.sock & wait`

const bucketIdentities = `{"identities": [
	{"name": "owner", "credentials": [{"accessKey": "dummy", "secretKey": "dummy-secret"}], "actions": ["Admin", "Read", "List", "Write"]},
	{"name": "anonymous", "actions": ["Read:public-bucket", "List:public-bucket"]}]}`

func TestThePageOnImportingReadsARealBucket(t *testing.T) {
	t.Parallel()
	weed, s5cmd := testprogram.FindInEnvironment(t, "weed"), testprogram.FindInEnvironment(t, "s5cmd")
	m := startMesh(t, 1)
	port := strconv.Itoa(10 * (1000 + rand.IntN(900)))
	m.environment = append(m.environment, "PORT="+port, "WEED="+weed, "S5CMD="+s5cmd, "AWS_EC2_METADATA_DISABLED=true", "AWS_PROFILE=", "AWS_REGION=us-east-1",
		"AWS_ACCESS_KEY_ID=", "AWS_SECRET_ACCESS_KEY=", "AWS_SESSION_TOKEN=", "AWS_ENDPOINT_URL=", "AWS_ENDPOINT_URL_S3=",
		"AWS_CONFIG_FILE="+m.writeFile("aws-config", "[default]\nendpoint_url = http://"+m.host+":"+port+"\n"),
		"AWS_SHARED_CREDENTIALS_FILE="+m.writeFile("aws-credentials", "[default]\naws_access_key_id = dummy\naws_secret_access_key = dummy-secret\n"))
	m.writeFile("s3.json", bucketIdentities)
	m.startProgram(startSeaweedFS)
	const s3 = `"$S5CMD" --endpoint-url http://127.0.0.1:$PORT --log error `
	m.runScript(createImportedFiles + `for index in {1..1001}; do echo $index > site/survey/many/$index; done`)
	m.waitUntil(s3 + "mb s3://example-bucket")
	m.runScript(s3 + "mb s3://public-bucket;" + s3 + "cp site/ s3://example-bucket/;" + s3 + "cp site/survey/large s3://example-bucket/survey-sibling;" + s3 + "cp site/survey/large s3://public-bucket/large")

	m.runSection(loadManual(t, "docs/manual/importing.md"), "From S3", "The mirrors have room", "Saved: 1006 added")
	m.runScript(`mirrormesh verify site/survey --as surveys/2026
		mirrormesh publish s3://example-bucket/survey/ --as streamed --key "$KEY" --no-wait --rehash --temporary-space 4MB --exclude many
		mirrormesh get -r streamed -o streamed; diff -r -x many site/survey streamed`)
	m.runScript(`echo 3,4 > site/survey/results.csv; rm site/survey/empty;`+s3+`cp site/survey/results.csv s3://example-bucket/survey/;`+s3+`rm s3://example-bucket/survey/empty
		mirrormesh publish s3://example-bucket/survey --as surveys/2026 --key "$KEY" --replace --delete; mirrormesh verify site/survey --as surveys/2026`, "1 replaced, 1004 unchanged", "1 deleted")
	m.runScript(`mirrormesh publish s3://public-bucket/large --as public/ --key "$KEY" --no-sign-request; mirrormesh verify site/survey/large --as public/large
		AWS_SHARED_CREDENTIALS_FILE=absent mirrormesh publish s3://public-bucket --as public --key "$KEY"`, "1 unchanged")
	m.runScript(`! mirrormesh publish s3://example-bucket --as denied --key "$KEY" --no-sign-request`, "had no credentials")
	m.runScript(s3+`cp "$KEY" s3://example-bucket/survey/key; ! mirrormesh publish s3://example-bucket/survey --as keys --key "$KEY"`, `"key" is a private key of this archive`)
}

func TestThePageOnImportingReadsNginxOnlyOnce(t *testing.T) {
	t.Parallel()
	testprogram.Require(t, "nginx")
	m := startMesh(t, 1)
	m.issueCertificate(90)
	m.runScript(createImportedFiles)
	m.startNginx("root " + filepath.Join(m.directory, "site") + "; access_log access.log;")
	m.replacements = append(m.replacements, "data.example.org", m.host+":8443")
	m.runSection(loadManual(t, "docs/manual/importing.md"), "From a list of URLs", "imported/survey/results.csv", "imported/second.csv")
	m.runScript(`printf 'https://data.example.org/survey/%s\r\n' results.csv empty medium large a%20b+c%25%C3%A9 > all.txt
		sum_bytes() { awk '/survey/ { sum += $10 } END { print "sent " int(sum / 100000) }' access.log; : > access.log; }
		mirrormesh publish --urls all.txt --as all --key "$KEY"; sum_bytes
		mirrormesh verify site --as all
		mirrormesh publish --urls all.txt --as all --key "$KEY"; sum_bytes`, "sent 65\n", "5 unchanged", "sent 0\n")
}

func TestDryRunSaysWhetherTheMirrorsHaveRoom(t *testing.T) {
	t.Parallel()
	m := startMesh(t, 4)
	const dryRun = `truncate -s 100M sparse; mirrormesh publish sparse --as sparse --key "$KEY" --dry-run`
	m.runScript(dryRun, "The mirrors have room: all copies need 401.6 MiB")
	m.restartWith(func(settings *config.Config) { settings.Storage.Quota = 50 << 20 })
	m.waitUntil(dryRun + " | grep '" + m.own.Name + " needs 100.4 MiB, and has'")
	require.NoError(t, m.network.Kill(m.own.Name))
	m.runScript(dryRun, "It is unknown", m.own.Name+" did not state")
}
