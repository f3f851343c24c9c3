package adminpb

// TokenExtensionKey is the metadata key for ExtendTokenResponse.Extension.
const TokenExtensionKey = "tailrace-token-extension"
