package azure

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/restbackend"
)

func TestOnlyCodesSayAnythingAboutBlob(t *testing.T) {
	classes := []error{objectstore.ErrExists, objectstore.ErrNotFound, objectstore.ErrRejected, objectstore.ErrThrottled, objectstore.ErrInternal, objectstore.ErrNoBucket}
	for _, test := range []struct {
		status   int
		code     string
		expected error
	}{
		{http.StatusConflict, "BlobAlreadyExists", objectstore.ErrExists},
		{http.StatusPreconditionFailed, "ConditionNotMet", objectstore.ErrExists},
		{http.StatusPreconditionFailed, "LeaseIdMissing", objectstore.ErrRejected},
		{http.StatusConflict, "BlobImmutableDueToPolicy", objectstore.ErrRejected},
		{http.StatusPreconditionFailed, "", nil},
		{http.StatusNotFound, "BlobNotFound", objectstore.ErrNotFound},
		{http.StatusNotFound, "ContainerNotFound", objectstore.ErrNoBucket},
		{http.StatusNotFound, "ResourceNotFound", nil},
		{http.StatusInternalServerError, "OperationTimedOut", objectstore.ErrThrottled},
		{http.StatusInternalServerError, "InternalError", objectstore.ErrInternal},
		{http.StatusBadRequest, "Md5Mismatch", nil},
	} {
		err := (&driver{authorizer: sharedKey{}}).classifyFailure(restbackend.Document{Status: test.status, Header: http.Header{errorCodeHeader: {test.code}}})
		for _, class := range classes {
			assert.Equal(t, errors.Is(test.expected, class), errors.Is(err, class), "%v: %v", test, class)
		}
	}
}

func TestPastedConnectionStringsAreAccepted(t *testing.T) {
	expected := accountConfig{account: "account", endpoint: "https://account.blob.core.windows.net", key: "a2V5cw=="}
	for _, text := range []string{
		"DefaultEndpointsProtocol=https;AccountName=account;AccountKey=a2V5cw==;EndpointSuffix=core.windows.net",
		"\ufeff\"accountname=account; AccountKey=a2V5cw==;\"\r\n",
	} {
		t.Setenv("AZURE_STORAGE_CONNECTION_STRING", text)
		config, err := loadAccountConfig("account", Options{})
		require.NoError(t, err)
		assert.Equal(t, expected, config)
		_, err = loadAccountConfig("other", Options{})
		assert.ErrorContains(t, err, `names account "account"`)
	}
}

func TestPastedSignaturesAreAccepted(t *testing.T) {
	for _, text := range []string{"sp=r&sig=a%2Bb", "?sp=r&sig=a+b", "https://account.blob.core.windows.net/container?sp=r&sig=a%2Bb"} {
		signature, err := parseSignature(text)
		require.NoError(t, err)
		assert.EqualValues(t, "sig=a%2Bb&sp=r", signature)
	}
}

func TestPaddedClientSecretIsNamed(t *testing.T) {
	t.Setenv("AZURE_CLIENT_SECRET", "secret\n")
	assert.ErrorContains(t, checkIdentityVariables(), "AZURE_CLIENT_SECRET starts or ends with white space")
}

func FuzzConnectionStringErrorsHoldNoSecret(f *testing.F) {
	const secret = "c2VjcmV0IGtleQ"
	for _, text := range []string{"AccountKey=", "AccountName=", "AccountName=a;", "UseDevelopmentStorage=true;x="} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if config, err := parseConnectionString(text + secret); err != nil {
			assert.NotContains(t, err.Error(), secret)
		} else {
			assert.NotEmpty(t, strings.TrimSpace(config.endpoint))
		}
	})
}
