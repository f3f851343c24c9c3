package clientport

import (
	"bytes"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/base/budget"
	"github.com/nilvane/tailrace/internal/base/renewalpath"
	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/testing/testcert"
)

const preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"

var discardLogger = slog.New(slog.DiscardHandler)

func startRouter(t *testing.T, certificates *Certificates) (*Router, string) {
	router := NewRouter(discardLogger, budget.NewClients(budget.Unlimited), renewalpath.NewMonitor(scheduler.System{}.Now))
	t.Cleanup(router.Close)
	address, err := router.Listen("127.0.0.1:0", certificates)
	require.NoError(t, err)
	return router, address.String()
}

// sendBytewise writes text one byte at a time, so that the router sees partial prefixes.
func sendBytewise(t *testing.T, address, text string) net.Conn {
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	for index := range len(text) {
		_, err := conn.Write([]byte{text[index]})
		require.NoError(t, err)
	}
	return conn
}

func acceptConnection(t *testing.T, listener net.Listener) net.Conn {
	conn, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func TestPlaintextIsRoutedWithoutLossOfBytes(t *testing.T) {
	router, address := startRouter(t, nil)
	sendBytewise(t, address, "") // A silent connection must not block others.
	for text, listener := range map[string]net.Listener{
		preface:               router.NewGRPCListener(),
		"POST / HTTP/1.1\r\n": router.HTTPListener(),
	} {
		sendBytewise(t, address, text)
		conn := acceptConnection(t, listener)
		require.IsType(t, &net.TCPConn{}, conn)
		received := make([]byte, len(text))
		_, err := io.ReadFull(conn, received)
		require.NoError(t, err)
		require.Equal(t, text, string(received))
	}
}

func TestGRPCIsRefusedWithoutOpenListener(t *testing.T) {
	router, address := startRouter(t, nil)
	for range 2 {
		_, err := sendBytewise(t, address, prefaceStart).Read(make([]byte, 1))
		require.Error(t, err)
		require.NoError(t, router.NewGRPCListener().Close())
	}
}

func TestHeldGRPCConnectionWaitsForNextListener(t *testing.T) {
	router, address := startRouter(t, nil)
	router.HoldGRPCConnections(time.Hour)
	client := sendBytewise(t, address, prefaceStart)
	require.NoError(t, client.SetReadDeadline(time.Now().Add(50*time.Millisecond)))
	_, err := client.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	listener := router.NewGRPCListener()
	require.Equal(t, client.LocalAddr().String(), acceptConnection(t, listener).RemoteAddr().String())
	require.NoError(t, listener.Close())

	router.HoldGRPCConnections(10 * time.Millisecond)
	_, err = sendBytewise(t, address, prefaceStart).Read(make([]byte, 1))
	require.Error(t, err)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	listener = router.NewGRPCListener()
	sendBytewise(t, address, prefaceStart)
	acceptConnection(t, listener)
}

func TestTLSIsRoutedByALPN(t *testing.T) {
	authority := testcert.NewAuthority(t)
	server := authority.Issue(t, "server")
	certificates, err := LoadCertificates(TLSOptions{CertificateFile: server.CertificateFile, KeyFile: server.KeyFile}, discardLogger)
	require.NoError(t, err)
	router, address := startRouter(t, certificates)
	grpcListener := router.NewGRPCListener()
	for _, test := range []struct {
		offered  []string
		start    string
		listener net.Listener
	}{
		{[]string{"h2"}, preface, grpcListener},
		{[]string{"http/1.1", "h2"}, preface, grpcListener},
		{[]string{"h2", "http/1.1"}, "OPTIONS", router.HTTPListener()},
		{nil, "GET", router.HTTPListener()},
		{[]string{"h2", "http/1.1"}, "", router.HTTPListener()},
	} {
		if test.start == "" {
			require.NoError(t, grpcListener.Close())
		}
		config := authority.NewClientConfig(nil)
		config.NextProtos = test.offered
		conn, err := tls.Dial("tcp", address, config)
		require.NoError(t, err)
		_, err = io.WriteString(conn, test.start)
		require.NoError(t, err)
		require.Equal(t, conn.LocalAddr().String(), acceptConnection(t, test.listener).RemoteAddr().String())
		conn.Close()
	}
}

func TestCertificatesAreReloaded(t *testing.T) {
	authority := testcert.NewAuthority(t)
	first, second := authority.Issue(t, "first"), authority.Issue(t, "second")
	certificates, err := LoadCertificates(TLSOptions{CertificateFile: first.CertificateFile, KeyFile: first.KeyFile}, discardLogger)
	require.NoError(t, err)
	_, address := startRouter(t, certificates)
	getServerName := func() string {
		conn, err := tls.Dial("tcp", address, authority.NewClientConfig(nil))
		require.NoError(t, err)
		defer conn.Close()
		return conn.ConnectionState().PeerCertificates[0].Subject.CommonName
	}
	require.Equal(t, "first", getServerName())

	require.NoError(t, os.Rename(second.CertificateFile, first.CertificateFile))
	require.Equal(t, "first", getServerName(), "the new certificate does not match the old key")

	key, err := os.ReadFile(second.KeyFile)
	require.NoError(t, err)
	keyWithBOMAndCRLF := append([]byte("\ufeff"), bytes.ReplaceAll(key, []byte("\n"), []byte("\r\n"))...)
	require.NoError(t, os.WriteFile(first.KeyFile, keyWithBOMAndCRLF, 0o600))
	require.Equal(t, "second", getServerName())
}

func TestInvalidFilesAreRefused(t *testing.T) {
	server := testcert.NewAuthority(t).Issue(t, "server")
	for expected, options := range map[string]TLSOptions{
		"no such file":             {CertificateFile: server.CertificateFile + ".missing", KeyFile: server.KeyFile},
		"load certificate":         {CertificateFile: server.KeyFile, KeyFile: server.CertificateFile},
		"holds no PEM certificate": {CertificateFile: server.CertificateFile, KeyFile: server.KeyFile, TrustedCAFile: server.KeyFile},
	} {
		_, err := LoadCertificates(options, discardLogger)
		require.ErrorContains(t, err, expected)
	}
}

func TestTruncatedBundleDoesNotReplaceWholeOne(t *testing.T) {
	authority := testcert.NewAuthority(t)
	server := authority.Issue(t, "server")
	options := TLSOptions{CertificateFile: server.CertificateFile, KeyFile: server.KeyFile, TrustedCAFile: testcert.NewAuthority(t).CertificateFile}
	second, err := os.ReadFile(authority.CertificateFile)
	require.NoError(t, err)
	for _, path := range []string{options.CertificateFile, options.TrustedCAFile} {
		first, err := os.ReadFile(path)
		require.NoError(t, err)
		writeBundle := func(suffix []byte) {
			require.NoError(t, os.WriteFile(path, append(bytes.Clone(first), suffix...), 0o600))
		}
		writeBundle(second[:100])
		var warnings bytes.Buffer
		certificates, err := LoadCertificates(options, slog.New(slog.NewTextHandler(&warnings, nil)))
		require.NoError(t, err, "earlier releases start with such a file")
		writeBundle(second)
		whole := certificates.getParsedFiles()
		for length := 1; length < len(second)-1; length++ {
			writeBundle(second[:length])
			require.Same(t, whole, certificates.getParsedFiles(), "length %d", length)
			require.Contains(t, warnings.String(), path)
		}
		writeBundle([]byte("\nsubject=removed\n# -----BEGIN CERTIFICATE-----\n"))
		require.NotSame(t, whole, certificates.getParsedFiles(), "text outside the blocks is valid")
	}
}

func TestOnlyGRPCClientsWaitForATrialAtTheLimit(t *testing.T) {
	authority := testcert.NewAuthority(t)
	server := authority.Issue(t, "server")
	certificates, err := LoadCertificates(TLSOptions{CertificateFile: server.CertificateFile, KeyFile: server.KeyFile}, discardLogger)
	require.NoError(t, err)
	limits := budget.Unlimited
	limits.ConnectionCount, limits.SpareCount = 4, 4
	clients := budget.NewClients(limits)
	router := NewRouter(discardLogger, clients, renewalpath.NewMonitor(scheduler.System{}.Now))
	t.Cleanup(router.Close)
	address, err := router.Listen("127.0.0.1:0", certificates)
	require.NoError(t, err)
	listener := router.NewGRPCListener()
	for expectedTrialCount, protocols := range [][]string{{protocolHTTP2, protocolHTTP1}, {protocolHTTP2}, {protocolHTTP2}} {
		config := authority.NewClientConfig(nil)
		config.NextProtos = protocols
		conn, err := tls.Dial("tcp", address.String(), config)
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		_, err = io.WriteString(conn, preface)
		require.NoError(t, err)
		acceptConnection(t, listener)
		require.EqualValues(t, expectedTrialCount, clients.GetStatistics().TrialCount)
	}
}
