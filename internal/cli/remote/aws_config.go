package remote

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

// metadataDialTimeout is the cost of finding that this machine has no instance metadata.
const metadataDialTimeout = time.Second

// awsProfile is the selected profile of the AWS configuration files.
type awsProfile struct {
	name   string
	config *ini.File
	// sections are those of the profile in the credentials file and in config. An earlier one has priority.
	sections []*ini.Section
}

func loadProfile() (awsProfile, error) {
	home, _ := os.UserHomeDir() // Without one there are no default files.
	load := func(variable, name string) (*ini.File, error) {
		file, err := ini.LoadSources(ini.LoadOptions{AllowNestedValues: true, SpaceBeforeInlineComment: true}, cmp.Or(os.Getenv(variable), filepath.Join(home, ".aws", name)))
		if errors.Is(err, fs.ErrNotExist) {
			return ini.Empty(), nil
		} else if err != nil && !errors.As(err, new(*fs.PathError)) { // The text of a syntax error has the line, which may be a secret.
			err = fmt.Errorf("the %s file must have only [sections] and lines of the form name = value", name)
		}
		return file, err
	}
	config, configErr := load("AWS_CONFIG_FILE", "config")
	secrets, secretsErr := load("AWS_SHARED_CREDENTIALS_FILE", "credentials")
	if err := cmp.Or(configErr, secretsErr); err != nil {
		return awsProfile{}, err
	}
	profile := awsProfile{name: cmp.Or(os.Getenv("AWS_PROFILE"), "default"), config: config}
	addSection := func(file *ini.File, name string) {
		if section, err := file.GetSection(name); err == nil {
			profile.sections = append(profile.sections, section)
		}
	}
	addSection(secrets, profile.name)
	addSection(config, "profile "+profile.name)
	if profile.name == "default" {
		addSection(config, "default")
	} else if len(profile.sections) == 0 {
		return profile, fmt.Errorf("AWS_PROFILE=%q is in no configuration file", profile.name)
	}
	return profile, nil
}

func (p awsProfile) getValue(key string) (value string) {
	for _, section := range p.sections {
		value = cmp.Or(value, section.Key(key).String())
	}
	return value
}

// findEndpoint returns the configured URL, or "".
func (p awsProfile) findEndpoint() string {
	var serviceURL string
	for _, line := range p.config.Section("services " + p.getValue("services")).Key("s3").NestedValues() {
		if key, value, _ := strings.Cut(line, "="); strings.TrimSpace(key) == "endpoint_url" {
			serviceURL = strings.TrimSpace(value)
		}
	}
	return cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), serviceURL, p.getValue("endpoint_url"))
}

// findCredentials returns nil if the environment, the profile, the container and the instance have none.
func (p awsProfile) findCredentials(ctx context.Context, transport http.RoundTripper) (*credentials.Credentials, error) {
	found, isRequired := credentials.NewEnvAWS(), true
	switch {
	case os.Getenv("AWS_ACCESS_KEY_ID") != "":
	case p.getValue("role_arn") != "":
		return nil, fmt.Errorf("profile %q has a role_arn, which is not supported; export its credentials with `aws configure export-credentials`", p.name)
	case cmp.Or(p.getValue("aws_access_key_id"), p.getValue("sso_role_name"), p.getValue("credential_process")) != "":
		found = credentials.NewFileAWSCredentials("", p.name)
	case cmp.Or(os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE"), os.Getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"), os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI")) != "":
		found = credentials.NewIAM("")
	case strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "true"):
		return nil, nil
	default:
		direct := &http.Client{Transport: &http.Transport{DialContext: (&net.Dialer{Timeout: metadataDialTimeout}).DialContext}, Timeout: 5 * metadataDialTimeout}
		found, isRequired = credentials.New(&credentials.IAM{Client: direct, Endpoint: os.Getenv("AWS_EC2_METADATA_SERVICE_ENDPOINT")}), false
	}
	value, err := found.GetWithContext(&credentials.CredContext{Client: &http.Client{Transport: transport}, Context: ctx})
	if err == nil && value.SecretAccessKey == "" {
		err = errors.New("the access key has no secret; set AWS_SECRET_ACCESS_KEY")
	}
	if err != nil && !isRequired {
		return nil, nil
	}
	return found, err
}

// loadClientOptions returns the host of the endpoint, and options whose Creds is nil for unsigned requests.
func loadClientOptions(ctx context.Context, isAnonymous bool) (host string, _ *minio.Options, _ error) {
	profile, err := loadProfile()
	if err != nil {
		return "", nil, err
	}
	transport := newTransport()
	if bundle := cmp.Or(os.Getenv("AWS_CA_BUNDLE"), profile.getValue("ca_bundle")); bundle != "" {
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		if data, err := os.ReadFile(bundle); err != nil || !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(data) {
			return "", nil, cmp.Or(err, fmt.Errorf("ca_bundle=%q has no PEM certificate", bundle))
		}
	}
	options := &minio.Options{Transport: transport, Secure: true}
	if !isAnonymous {
		if options.Creds, err = profile.findCredentials(ctx, transport); err != nil {
			return "", nil, err
		}
	}
	region, endpoint := cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"), profile.getValue("region")), profile.findEndpoint()
	switch { // The client finds the region of a bucket, but not its partition.
	case endpoint != "":
	case strings.HasPrefix(region, "cn-"):
		return "s3." + region + ".amazonaws.com.cn", options, nil
	case strings.HasPrefix(region, "us-gov-"):
		return "s3." + region + ".amazonaws.com", options, nil
	default:
		return "s3.amazonaws.com", options, nil
	}
	parsed, err := url.Parse(endpoint)
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Host == "" || strings.Trim(parsed.Path, "/") != "" {
		return "", nil, fmt.Errorf("endpoint_url=%q must be http://HOST or https://HOST, with an optional port", endpoint)
	}
	options.Secure, options.Region = parsed.Scheme == "https", region
	return parsed.Host, options, nil
}
