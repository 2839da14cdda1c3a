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

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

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
		"AWS_REGION=":          "s3.cn-north-1.amazonaws.com.cn true  none",
		"AWS_REGION=eu-west-1": "s3.amazonaws.com true  none",
		"AWS_PROFILE=site":     "site.test:9000 false north profile-key",
		"AWS_PROFILE=nested":   "nested.test true  none",
		"AWS_PROFILE=site AWS_ENDPOINT_URL=http://a.test AWS_ENDPOINT_URL_S3=https://b.test AWS_ACCESS_KEY_ID=key AWS_SECRET_ACCESS_KEY=dummy": "b.test true north key",
		"AWS_PROFILE=absent": "in no configuration file", "AWS_PROFILE=role": "role_arn", "AWS_ENDPOINT_URL=site.test": "must be http://HOST", "AWS_ACCESS_KEY_ID=key": "no secret",
	} {
		setEnvironment(t, config, strings.Fields(variables)...)
		host, options, err := loadClientOptions(t.Context(), false)
		actual := fmt.Sprint(err)
		if err == nil {
			accessKey := "none"
			if options.Creds != nil {
				value, _ := options.Creds.GetWithContext(nil) // loadClientOptions has checked it.
				accessKey = value.AccessKeyID
			}
			actual = fmt.Sprintln(host, options.Secure, options.Region, accessKey)
		}
		if !strings.Contains(actual, expected) {
			t.Errorf("%s: result=%q, expected %q", variables, actual, expected)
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
	bucket, err := OpenBucket(ctx, "s3://bucket", false)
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
	bucket, err := OpenBucket(t.Context(), "s3://bucket", false)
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
	answer, err := NewWeb().client.Get(server.URL + "/?secret")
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
