# 7.5 A token in regular use expired behind the proxy

Status: fixed

## Found by

Independent testers (models) of real applications and of the clients.

## How it showed

Calls through the proxy got `invalid auth token`, with no fault or after a member's restart or crash. Patroni 3.0.2 demoted its primary.

## Cause

Each member extends a token only at the uses that it sees, and the proxy spreads or moves the calls.

## Fix

The proxy calls `ExtendToken` three times per TTL for each token in use, and attaches the signed later expiry to each attempt and resumed stream. The member still verifies the token itself, so revocations are as immediate as before.

Replacing the caller's token with a new one was rejected, because no member would then know the original after a restart of the proxy. The first attempt sent the token in the metadata of `ExtendToken`. Admission then counted it as a use, which doubled an idle token's life, so it is in the request.

## Cost

Three calls per token and TTL, without the store. Each proxied call with a token has one more header and two map lookups.

## Test

`TestTokenInUseIsValidOnEveryMember` in `tests/proxy`, `TestExtensionPostponesOnlyTheExpiryOfItsToken` in `internal/api`, and `TestExtensionsEndForIdleOrInvalidToken` in `internal/proxy`.
