package api

import (
	"crypto/tls"
	"errors"
	"fmt"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nilvane/tailrace/internal/api/clientport"
)

var tlsVersions = map[string]uint16{"TLS1.2": tls.VersionTLS12, "TLS1.3": tls.VersionTLS13}

// buildTLSOptions checks the TLS flags, whether or not a URL uses them.
func (c *Config) buildTLSOptions() (clientport.TLSOptions, error) {
	options := clientport.TLSOptions{
		CertificateFile: c.CertFile, KeyFile: c.KeyFile, TrustedCAFile: c.TrustedCAFile, RevocationListFile: c.ClientCRLFile,
		AllowedHostnames: c.ClientCertAllowedHostnames, MinVersion: tlsVersions[c.TLSMinVersion], MaxVersion: tlsVersions[c.TLSMaxVersion],
	}
	switch {
	case (c.CertFile == "") != (c.KeyFile == ""):
		return options, errors.New("--cert-file and --key-file must be set together")
	case c.ClientCertAuth && c.TrustedCAFile == "":
		return options, errors.New("--client-cert-auth needs --trusted-ca-file")
	case (c.ClientCRLFile != "" || len(c.ClientCertAllowedHostnames) > 0) && c.TrustedCAFile == "":
		return options, errors.New("--client-crl-file and --client-cert-allowed-hostname need --trusted-ca-file")
	case c.TrustedCAFile != "" && c.CertFile == "":
		return options, errors.New("--trusted-ca-file needs --cert-file and --key-file")
	case options.MinVersion == 0:
		return options, fmt.Errorf("--tls-min-version must be TLS1.2 or TLS1.3, not %q", c.TLSMinVersion)
	case c.TLSMaxVersion != "" && options.MaxVersion < options.MinVersion:
		return options, fmt.Errorf("--tls-max-version must be TLS1.2 or TLS1.3 and at least --tls-min-version %s, not %q", c.TLSMinVersion, c.TLSMaxVersion)
	case len(c.CipherSuites) > 0 && options.MinVersion == tls.VersionTLS13:
		return options, errors.New("--cipher-suites applies only to TLS 1.2, which --tls-min-version excludes")
	}
	suites := slices.Concat(tls.CipherSuites(), tls.InsecureCipherSuites())
	for _, name := range c.CipherSuites {
		// Go's older names of the ChaCha20 suites, which etcd accepts, lack the hash.
		index := slices.IndexFunc(suites, func(suite *tls.CipherSuite) bool { return suite.Name == name || suite.Name == name+"_SHA256" })
		if index < 0 {
			return options, fmt.Errorf("--cipher-suites: %q is not a name such as TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256", name)
		}
		options.CipherSuites = append(options.CipherSuites, suites[index].ID)
	}
	return options, nil
}

var certificateExpiryMetric = prometheus.NewDesc("tailrace_certificate_expiry_timestamp_seconds",
	"Unix time at which the first certificate in --cert-file (server) or --trusted-ca-file (trusted_ca) expires.", []string{"certificate"}, nil)

// certificateCollector exports the expiry of the files that the next handshake would use.
type certificateCollector struct{ certificates *clientport.Certificates }

func (certificateCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- certificateExpiryMetric
}

func (c certificateCollector) Collect(metrics chan<- prometheus.Metric) {
	server, trustedCA := c.certificates.GetExpiries()
	metrics <- prometheus.MustNewConstMetric(certificateExpiryMetric, prometheus.GaugeValue, float64(server.Unix()), "server")
	if !trustedCA.IsZero() {
		metrics <- prometheus.MustNewConstMetric(certificateExpiryMetric, prometheus.GaugeValue, float64(trustedCA.Unix()), "trusted_ca")
	}
}
