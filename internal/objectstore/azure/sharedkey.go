package azure

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nilvane/tailrace/internal/objectstore/restbackend"
)

const (
	// signatureVersion selects the fields that authorizeCopySource signs.
	signatureVersion = "2020-12-06"
	// copySignatureLifetime exceeds the 15 minutes by which Azure lets a client's clock be wrong.
	copySignatureLifetime = time.Hour
)

// sharedKey signs requests with an account key. The SDK does not export its signer.
type sharedKey struct {
	account string
	key     []byte
}

func (k sharedKey) signLines(lines ...string) string {
	signature := hmac.New(sha256.New, k.key)
	signature.Write([]byte(strings.Join(lines, "\n")))
	return base64.StdEncoding.EncodeToString(signature.Sum(nil))
}

// authorizeRequest follows Microsoft's "Authorize with Shared Key".
func (k sharedKey) authorizeRequest(_ context.Context, request *restbackend.Request) error {
	lines := []string{request.Method}
	for _, name := range []string{
		"Content-Encoding", "Content-Language", "Content-Length", "Content-Md5", "Content-Type", "Date",
		"If-Modified-Since", "If-Match", "If-None-Match", "If-Unmodified-Since", "Range",
	} {
		value := request.Header.Get(name)
		if name == "Content-Length" && request.GetContentLength() > 0 {
			value = strconv.FormatInt(request.GetContentLength(), 10)
		}
		lines = append(lines, value)
	}
	// Azure's collation differs from byte order only for names that this package does not send.
	for _, name := range slices.Sorted(maps.Keys(request.Header)) {
		if strings.HasPrefix(name, "X-Ms-") {
			lines = append(lines, strings.ToLower(name)+":"+request.Header.Get(name))
		}
	}
	lines = append(lines, "/"+k.account+request.URL.EscapedPath())
	query := map[string]string{}
	for name, values := range request.URL.Query() {
		query[strings.ToLower(name)] = values[0]
	}
	for _, name := range slices.Sorted(maps.Keys(query)) {
		lines = append(lines, name+":"+query[name])
	}
	request.Header.Set("Authorization", "SharedKey "+k.account+":"+k.signLines(lines...))
	return nil
}

// authorizeCopySource follows Microsoft's "Create a service SAS". The key of the request does not cover its source.
func (k sharedKey) authorizeCopySource(_ context.Context, _ *restbackend.Request, source *url.URL, blobPath string, now time.Time) error {
	const readPermission, blobResource = "r", "b"
	expiry := now.Add(copySignatureLifetime).UTC().Format(time.RFC3339)
	signature := k.signLines(readPermission, "", expiry, "/blob/"+k.account+blobPath, "", "", "", signatureVersion, blobResource, "", "", "", "", "", "", "")
	query := url.Values{"sp": {readPermission}, "se": {expiry}, "sv": {signatureVersion}, "sr": {blobResource}, "sig": {signature}}
	accessSignature(query.Encode()).appendToQuery(source)
	return nil
}

func (sharedKey) noteRejection() {}
