package remote

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestMain(m *testing.M) {
	firstRetryDelay = time.Millisecond
	m.Run()
}

// setEnvironment replaces the AWS configuration with config and variables. No lookup of instance metadata happens.
func setEnvironment(t *testing.T, config string, variables ...string) {
	for _, pair := range os.Environ() {
		if name, _, _ := strings.Cut(pair, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	path := filepath.Join(t.TempDir(), "config")
	require.NoError(t, os.WriteFile(path, []byte(config), 0o600))
	for _, pair := range append(variables, "AWS_CONFIG_FILE="+path, "AWS_SHARED_CREDENTIALS_FILE="+path+".absent", "AWS_EC2_METADATA_DISABLED=true") {
		name, value, _ := strings.Cut(pair, "=")
		t.Setenv(name, value)
	}
}

func TestAWSConfiguration(t *testing.T) {
	const config = "[default]\r\nregion = cn-north-1\r\n" +
		"[profile site]\nendpoint_url = http://site.test:9000/\nregion = north\naws_access_key_id = profile-key\naws_secret_access_key = dummy\n" +
		"[profile nested]\nservices = own\nendpoint_url = http://other.test\ns3 =\n  addressing_style = path\n[services own]\ns3 =\n  endpoint_url = https://nested.test\n" +
		"[profile role]\nrole_arn = dummy\n"
	for variables, expected := range map[string]string{
		"AWS_REGION=":          "endpoint= cn-north-1 none",
		"AWS_REGION=eu-west-1": "endpoint= eu-west-1 none",
		"AWS_PROFILE=site":     "endpoint=http://site.test:9000/ north profile-key",
		"AWS_PROFILE=nested":   "endpoint=https://nested.test us-east-1 none",
		"AWS_PROFILE=site AWS_ENDPOINT_URL=http://a.test AWS_ENDPOINT_URL_S3=https://b.test AWS_ACCESS_KEY_ID=key AWS_SECRET_ACCESS_KEY=dummy": "endpoint=https://b.test north key",
		"AWS_PROFILE=nested AWS_ENDPOINT_URL=": "endpoint=https://nested.test", "AWS_PROFILE=nested AWS_ENDPOINT_URL=http://a.test AWS_ENDPOINT_URL_S3=": "endpoint=http://a.test",
		"AWS_PROFILE=absent": "profile, absent", "AWS_PROFILE=role": "role_arn", "AWS_ENDPOINT_URL=site.test": "must be http://HOST", "AWS_ACCESS_KEY_ID=key": "no secret",
	} {
		setEnvironment(t, config, strings.Fields(variables)...)
		if actual := describeClient(t); !strings.Contains(actual, expected) {
			t.Errorf("%s: result=%q, expected %q", variables, actual, expected)
		}
	}
}

// describeClient returns the endpoint, the region and the credentials of the configuration, or its error. It sends no request.
func describeClient(t *testing.T) string {
	client, err := loadClient(t.Context(), false)
	if err != nil {
		return err.Error()
	}
	options, keys := client.Options(), aws.Credentials{AccessKeyID: "none"}
	if options.Credentials != nil {
		keys, err = options.Credentials.Retrieve(t.Context())
		require.NoError(t, err)
	}
	return fmt.Sprintf("endpoint=%s %s %s secret=%s token=%s", aws.ToString(options.BaseEndpoint), options.Region, keys.AccessKeyID, keys.SecretAccessKey, keys.SessionToken)
}

func TestProfileHasOnlyItsOwnLiteralSettings(t *testing.T) {
	const config = "[profile lab]\naws_access_key_id = lab\naws_secret_access_key = dummy\naws_session_token = lab-token\nservices = own\n[services own]\ns3 =\n  endpoint_url = http://lab.test\n" +
		"[profile lab.partner]\r\naws_access_key_id = partner\r\naws_secret_access_key = a#b;%(c)s\r\nendpoint_url = http://partner.test\r\n"
	setEnvironment(t, config, "AWS_PROFILE=lab.partner")
	if actual, expected := describeClient(t), "endpoint=http://partner.test us-east-1 partner secret=a#b;%(c)s token="; actual != expected {
		t.Errorf("result=%q, expected %q", actual, expected)
	}
	setEnvironment(t, "\ufeff[default]\nendpoint_url = http://site.test\n")
	if actual := describeClient(t); !strings.Contains(actual, "byte order mark") {
		t.Errorf("result=%q, expected a refusal of the byte order mark", actual)
	}
}

func TestCredentialProcessRunsOnceAndItsOutputIsNotShown(t *testing.T) {
	script := filepath.Join(t.TempDir(), "print keys")
	for output, expected := range map[string]string{
		`{"Version": 1, "AccessKeyId": "key", "SecretAccessKey": "dummy"}`: "key secret=dummy", `{"SecretAccessKey": "leaked"`: "one JSON object",
	} {
		require.NoError(t, os.WriteFile(script, []byte("echo >> \"$0.log\"; echo '"+output+"'"), 0o600), os.RemoveAll(script+".log"))
		setEnvironment(t, fmt.Sprintf("[default]\ncredential_process = sh %q\n", script))
		actual := describeClient(t)
		runs, err := os.ReadFile(script + ".log")
		if require.NoError(t, err); !strings.Contains(actual, expected) || strings.Contains(actual, "leaked") || len(runs) != 1 {
			t.Errorf("result=%q with runCount=%d, expected %q and one run", actual, len(runs), expected)
		}
	}
}

func TestCancelledListingIsNotComplete(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>a</NextContinuationToken><Contents><Key>a</Key></Contents></ListBucketResult>")
	}))
	defer server.Close()
	setEnvironment(t, "", "AWS_ENDPOINT_URL="+server.URL, "AWS_REGION=test")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	bucket, err := OpenBucket(ctx, "s3://bucket", Options{})
	if err == nil {
		_, err = bucket.List(ctx, func(string, Object) error { cancel(); return nil })
	}
	if !errors.Is(err, context.Canceled) {
		t.Errorf("List = %v, expected context.Canceled", err)
	}
}

func TestOtherDocumentDoesNotEndAListing(t *testing.T) {
	pages := make(chan string, 4)
	for _, page := range []string{"<Error><Code>InternalError</Code></Error>", "<html></html>", "<ListBucketResult/>", "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>a</Key></Contents></ListBucketResult>"} {
		pages <- page
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, <-pages) }))
	defer server.Close()
	setEnvironment(t, "", "AWS_ENDPOINT_URL="+server.URL, "AWS_REGION=test")
	var objectCount int
	bucket, err := OpenBucket(t.Context(), "s3://bucket", Options{})
	if err == nil {
		_, err = bucket.List(t.Context(), func(string, Object) error { objectCount++; return nil })
	}
	if err != nil || objectCount != 1 {
		t.Errorf("List = %v with objectCount=%d, expected the object of the fourth attempt", err, objectCount)
	}
}

func TestErrorOmitsAMalformedLocation(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Location", "/%zz?secret")
		writer.WriteHeader(http.StatusFound)
	}))
	defer server.Close()
	answer, err := NewWeb(Options{}).client.Get(server.URL + "/?secret")
	if err == nil {
		err = answer.Body.Close()
	}
	if err = removeURL(err); err == nil || strings.Contains(err.Error(), "secret") {
		t.Errorf("error=%v, expected one without a URL", err)
	}
}

func FuzzParseRange(f *testing.F) {
	f.Add("bytes 1-2/3")
	f.Fuzz(func(t *testing.T, text string) {
		if offset, size, err := parseRange(http.Header{"Content-Range": {text}}, 1); err == nil && (offset < 0 || offset >= size) {
			t.Errorf("parseRange(%q) accepted offset=%d with size=%d", text, offset, size)
		}
	})
}
