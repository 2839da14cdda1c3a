package remote

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials/ec2rolecreds"
	"github.com/aws/aws-sdk-go-v2/feature/ec2/imds"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/logging"
	"github.com/aws/smithy-go/middleware"
)

// metadataDialTimeout is the cost of finding that this machine has no instance metadata.
const metadataDialTimeout = time.Second

// loadClient returns a client with the AWS configuration of the environment. Its Credentials are nil for unsigned requests.
func loadClient(ctx context.Context, isAnonymous bool) (*s3.Client, error) {
	settings, err := loadSettings(ctx, isAnonymous)
	if err != nil {
		return nil, err
	}
	client := s3.NewFromConfig(settings, func(options *s3.Options) {
		options.HTTPClient = bucketTransport{settings.HTTPClient.(*awshttp.BuildableClient).GetTransport()}
		options.Retryer = newRetryer()
		options.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
		options.APIOptions = append(options.APIOptions, func(stack *middleware.Stack) error {
			// Proxies rewrite Accept-Encoding, so bucketTransport sets it after the signature.
			_, _ = stack.Finalize.Remove("DisableAcceptEncodingGzip") // It is absent or removed.
			return nil
		})
	})
	endpoint := client.Options().BaseEndpoint
	if endpoint == nil {
		return client, nil
	}
	parsed, err := url.Parse(*endpoint)
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Host == "" {
		return nil, errors.New("endpoint_url must be http://HOST or https://HOST, with an optional port and path")
	}
	return s3.New(client.Options(), func(options *s3.Options) {
		options.UsePathStyle = !strings.HasSuffix(parsed.Hostname(), ".aliyuncs.com") // That store refuses a bucket in the path.
	}), nil
}

func loadSettings(ctx context.Context, isAnonymous bool) (aws.Config, error) {
	if err := cmp.Or(checkSettingsFile("AWS_CONFIG_FILE", config.DefaultSharedConfigFilename()), checkSettingsFile("AWS_SHARED_CREDENTIALS_FILE", config.DefaultSharedCredentialsFilename())); err != nil {
		return aws.Config{}, err
	}
	for _, variable := range []string{"AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"} {
		if os.Getenv(variable) == "" { // Even an empty value would change the SDK's order of the other endpoints.
			_ = os.Unsetenv(variable) // The name is valid.
		}
	}
	options := []func(*config.LoadOptions) error{
		config.WithHTTPClient(awshttp.NewBuildableClient().WithTransportOptions(configureTransport)),
		config.WithLogger(logging.Nop{}),
		config.WithDefaultRegion("us-east-1"),
		config.WithDefaultsMode(aws.DefaultsModeLegacy), // The mode "auto" would request instance metadata.
		config.WithEC2RoleCredentialOptions(func(options *ec2rolecreds.Options) {
			direct := &http.Client{Transport: &http.Transport{DialContext: (&net.Dialer{Timeout: metadataDialTimeout}).DialContext}} // It has no proxy.
			options.Client = imds.New(imds.Options{HTTPClient: direct, Retryer: aws.NopRetryer{}})
		}),
	}
	if isAnonymous {
		options = append(options, config.WithCredentialsProvider(aws.AnonymousCredentials{}))
	}
	settings, err := config.LoadDefaultConfig(ctx, options...)
	if err != nil || isAnonymous {
		settings.Credentials = nil
		return settings, err
	}
	if err := checkCredentialSource(settings); err != nil {
		return aws.Config{}, err
	}
	if _, err = settings.Credentials.Retrieve(ctx); err != nil && aws.IsCredentialsProvider(settings.Credentials, (*ec2rolecreds.Provider)(nil)) {
		settings.Credentials, err = nil, nil // The instance is the last source.
	}
	return settings, removeProcessOutput(err)
}

// checkSettingsFile refuses a file that the SDK would skip, or whose first section it would. Requests would then go to another endpoint.
func checkSettingsFile(variable, defaultPath string) error {
	path := cmp.Or(os.Getenv(variable), defaultPath)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if bytes.HasPrefix(data, []byte("\ufeff[")) || bytes.IndexByte(data, 0) >= 0 {
		return fmt.Errorf("%s=%q must be UTF-8 without a byte order mark", variable, path)
	}
	return err
}

// checkCredentialSource refuses the settings for which the SDK could use the credentials of the instance instead.
func checkCredentialSource(settings aws.Config) error {
	if os.Getenv("AWS_ACCESS_KEY_ID") != "" {
		if cmp.Or(os.Getenv("AWS_SECRET_ACCESS_KEY"), os.Getenv("AWS_SECRET_KEY")) == "" {
			return errors.New("the access key has no secret; set AWS_SECRET_ACCESS_KEY")
		}
		return nil
	}
	for _, source := range settings.ConfigSources {
		if profile, ok := source.(config.SharedConfig); ok && profile.RoleARN != "" {
			return fmt.Errorf("profile %q has a role_arn, which is not supported; export its credentials with `aws configure export-credentials`", profile.Profile)
		}
	}
	return nil
}

// removeProcessOutput returns err without the output of a credential_process, which the SDK quotes if it is malformed.
func removeProcessOutput(err error) error {
	if err != nil && strings.Contains(err.Error(), "parse failed of process output") {
		return errors.New("the output of credential_process must be one JSON object with Version, AccessKeyId and SecretAccessKey")
	}
	return err
}

// newRetryer has the attempts and the delays of a [Web].
func newRetryer() aws.Retryer {
	return retry.NewStandard(func(options *retry.StandardOptions) {
		options.MaxAttempts, options.RateLimiter = maxAttemptCount, ratelimit.None
		options.Retryables = append(options.Retryables, retry.RetryableHTTPStatusCode{Codes: map[int]struct{}{http.StatusTooManyRequests: {}, http.StatusRequestTimeout: {}}})
		options.Backoff = retry.BackoffDelayerFunc(func(failureCount int, cause error) (time.Duration, error) {
			_, header := getRefusal(cause)
			return computeRetryDelay(failureCount, header)
		})
	})
}
